"""A small reinforcement-learning loop that survives a preemption and a crash of the trainer.

    python examples/train.py CHECKPOINT.json [--steps 8] [--group 8]

The policy is a table of logits that chooses how to write each function of a task. Each step forks every task into a
group of rollouts, grades them in clean forks, and moves the logits toward the rollouts that beat their group's mean.
Stop it with SIGTERM or SIGKILL and run the same command again: it continues each rollout in the sandbox that it had.
docs/preemption.md explains how.
"""

import argparse
import asyncio
import json
import math
import os
import random
import signal
import uuid
from dataclasses import asdict, dataclass, field
from pathlib import Path

import forkyard
from forkyard import AsyncClient, AsyncSandbox, AsyncSnapshot


@dataclass(frozen=True)
class Task:
    #: For each turn, the lines that the policy may append to /repo/solution.py.
    turns: list[list[str]]
    test: str


TASKS = {
    "geometry": Task(
        [
            ["def area(w, h): return w + h", "def area(w, h): return w * h"],
            ["def border(w, h): return 2 * (w + h)", "def border(w, h): return 2 * w + h"],
        ],
        "assert area(3, 4) == 12 and border(3, 4) == 14",
    ),
    "text": Task(
        [
            ["def first(s): return s.split()[0]", "def first(s): return s[0]"],
            ["def shout(s): return s.title()", "def shout(s): return s.upper()"],
        ],
        "assert first('to be') == 'to' and shout('to be') == 'TO BE'",
    ),
}

#: The program passed a limit of its own, which is part of its result. docs/scoring.md has the whole table.
OWN_FAILURES = (forkyard.CommandTimeout, forkyard.OutOfMemory, forkyard.LimitExceeded)
#: The platform failed, so there is no result to score.
FAULTS = (forkyard.Interrupted, forkyard.SandboxLost, forkyard.Unavailable)
ATTEMPTS = 3
#: How many seconds a fork or a resume may wait for capacity.
QUEUE = 600


@dataclass
class Rollout:
    task: str
    name: str
    sandbox: str
    generation: int
    attempt: int = 1
    actions: list[int] = field(default_factory=list)
    observations: list[str] = field(default_factory=list)
    finished: bool = False
    #: None if every attempt met a fault. Such a rollout is left out of the update.
    reward: float | None = None


@dataclass
class Checkpoint:
    run: str = field(default_factory=lambda: uuid.uuid4().hex[:12])
    step: int = 0
    logits: dict[str, list[list[float]]] = field(
        default_factory=lambda: {name: [[0.0] * len(lines) for lines in task.turns] for name, task in TASKS.items()}
    )
    #: Each task's snapshot, by id. A search by label would also find rollouts' snapshots, which inherit the labels.
    snapshots: dict[str, str] = field(default_factory=dict)
    #: The rollouts of the current step, and those of the finished ones.
    rollouts: list[Rollout] = field(default_factory=list)
    history: list[Rollout] = field(default_factory=list)

    @classmethod
    def load(cls, path: Path) -> "Checkpoint":
        saved = json.loads(path.read_text())
        return cls(**saved | {name: [Rollout(**r) for r in saved[name]] for name in ("rollouts", "history")})

    def save(self, path: Path) -> None:
        """Replaces the file in one step, so that a crash leaves either the old checkpoint or the new one."""
        draft = path.with_name(path.name + ".new")
        with draft.open("w") as file:
            json.dump(asdict(self), file, indent=1)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)


def softmax(logits: list[float]) -> list[float]:
    weights = [math.exp(logit - max(logits)) for logit in logits]
    return [weight / sum(weights) for weight in weights]


class Trainer:
    def __init__(self, yard: AsyncClient, state: Checkpoint, path: Path, group: int) -> None:
        self.yard, self.state, self.path, self.group = yard, state, path, group

    def save(self) -> None:
        self.state.save(self.path)

    def snapshot(self, task: str) -> AsyncSnapshot:
        return self.yard.snapshot(self.state.snapshots[task])

    def labels(self) -> dict[str, str]:
        """Names everything that the current step makes, and not the tasks' snapshots."""
        return {"run": self.state.run, "step": str(self.state.step)}

    async def train(self, steps: int) -> None:
        while self.state.step < steps:
            for task in TASKS:
                await self.prepare(task)
                await self.fork_group(task)
            await asyncio.gather(*(self.finish(rollout) for rollout in self.state.rollouts))
            self.update()
            labels, rewards = self.labels(), [r.reward for r in self.state.rollouts if r.reward is not None]
            self.state.history += self.state.rollouts
            self.state.step, self.state.rollouts = self.state.step + 1, []
            self.save()
            print(f"Step {self.state.step}: {sum(rewards):.0f} of {len(rewards)} rollouts passed", flush=True)
            await self.yard.destroy(labels=labels, snapshots=True)
        self.state.snapshots = {}  # leaving the run deletes them
        self.save()

    async def prepare(self, task: str) -> None:
        if task not in self.state.snapshots:
            async with await self.yard.create("base", queue=QUEUE) as box:
                await box.write("/repo/solution.py", "")
                await box.write("/tests/check.py", f"from solution import *\n{TASKS[task].test}\n")
                self.state.snapshots[task] = (await box.snapshot()).id
            self.save()

    async def fork(self, task: str, count: int, key: str) -> list[AsyncSandbox]:
        """If the trainer dies before it has saved the ids, the same key gives it the same sandboxes again."""
        return await self.snapshot(task).fork(count, key=key, labels=self.labels(), queue=QUEUE)

    async def fork_group(self, task: str) -> None:
        if not any(rollout.task == task for rollout in self.state.rollouts):
            for i, box in enumerate(await self.fork(task, self.group, "group")):
                self.state.rollouts.append(Rollout(task, f"{self.state.step}/{task}/{i}", box.id, box.generation))
            self.save()

    async def finish(self, rollout: Rollout) -> None:
        """Plays and grades a rollout. After a fault it starts again in a new fork, and never scores the fault."""
        while not rollout.finished:
            # With its generation, the handle raises SandboxLost if the sandbox has gone back to an earlier state.
            box = self.yard.sandbox(rollout.sandbox, generation=rollout.generation)
            try:
                await self.play(rollout, box)
                rollout.reward, rollout.finished = await self.grade(rollout, box), True
            except FAULTS as error:
                print(f"Attempt {rollout.attempt} of {rollout.name} is not scored: {error!r}", flush=True)
                rollout.finished = rollout.attempt == ATTEMPTS
                if not rollout.finished:
                    (box,) = await self.fork(rollout.task, 1, f"{rollout.name}/{rollout.attempt}")
                    rollout.sandbox, rollout.generation, rollout.attempt = box.id, box.generation, rollout.attempt + 1
                    rollout.actions, rollout.observations = [], []
            self.save()

    async def play(self, rollout: Rollout, box: AsyncSandbox) -> None:
        turns = TASKS[rollout.task].turns
        while (turn := len(rollout.observations)) < len(turns):
            if len(rollout.actions) == turn:
                # The action is saved before it runs, because a repeat with its key must be the same command.
                rollout.actions.append(self.sample(rollout, turn))
                self.save()
            line = turns[turn][rollout.actions[turn]]
            try:
                # If this turn ran before the trainer died, the key returns that result and runs nothing.
                result = await box.exec(
                    "cat >>solution.py; cat solution.py", stdin=line + "\n", cwd="/repo", key=f"turn-{turn}", timeout=60
                )
                rollout.observations.append(result.stdout)
            except OWN_FAILURES as error:
                rollout.observations.append(f"{error.stdout}\n{error}")
            self.save()

    def sample(self, rollout: Rollout, turn: int) -> int:
        """This is where a real trainer calls its model. The seed makes a run repeatable."""
        weights = softmax(self.state.logits[rollout.task][turn])
        return random.Random(f"{rollout.name}/{turn}").choices(range(len(weights)), weights)[0]

    async def grade(self, rollout: Rollout, box: AsyncSandbox) -> float:
        """Runs the tests in a clean fork of the task that takes only /repo, so a rollout cannot rewrite them."""
        try:
            result = await self.snapshot(rollout.task).grade(
                "PYTHONPATH=/repo python3 /tests/check.py",
                files={"/repo": await box.snapshot()},
                timeout=60,
                labels=self.labels(),
                queue=QUEUE,
            )
        except OWN_FAILURES:
            return 0.0
        return float(result.exit_code == 0)

    def update(self) -> None:
        """Takes one policy-gradient step for each group, with its mean reward as the baseline."""
        for task, logits in self.state.logits.items():
            group = [(r.actions, r.reward) for r in self.state.rollouts if r.task == task and r.reward is not None]
            before = [softmax(row) for row in logits]
            for actions, reward in group:
                advantage = reward - sum(other for _, other in group) / len(group)
                for row, chances, action in zip(logits, before, actions, strict=True):
                    for choice, chance in enumerate(chances):
                        row[choice] += 4 * advantage * ((choice == action) - chance) / len(group)


async def main(path: Path, steps: int, group: int) -> None:
    state = Checkpoint.load(path) if path.exists() else Checkpoint()
    state.save(path)
    # If this process is killed, the cluster pauses the run's sandboxes once the lease expires, and keeps them a week.
    async with AsyncClient() as yard, yard.run(state.run, lease=60) as run:
        resumed = await yard.resume(labels=run.labels, queue=QUEUE)
        print(f"Run {state.run}: starting at step {state.step}, with {len(resumed)} sandboxes", flush=True)
        training = asyncio.create_task(Trainer(yard, state, path, group).train(steps))
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, training.cancel)
        await asyncio.wait([training])
        if training.cancelled():
            paused = await yard.pause(labels=run.labels, hold=True)
            print(f"Preempted: paused {len(paused)} sandboxes", flush=True)
            raise SystemExit(128 + signal.SIGTERM)  # an exception keeps the run's sandboxes and snapshots
        training.result()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description="Trains a toy policy on Forkyard, and continues from its checkpoint.")
    parser.add_argument("checkpoint", type=Path)
    parser.add_argument("--steps", type=int, default=8)
    parser.add_argument("--group", type=int, default=8, help="rollouts for each task in a step")
    args = parser.parse_args()
    asyncio.run(main(args.checkpoint, args.steps, args.group))
