"""examples/train.py, stopped at the worst moments and started again."""

import json
import signal
import subprocess
import sys
from pathlib import Path

from forkyard import Client

EXAMPLES = Path(__file__).parents[3] / "examples"
STEPS, GROUP = 2, 4
RIGHT_ACTIONS = {"geometry": [1, 0], "text": [0, 1]}

# The trainer signals itself once the cluster has answered a call, and before it has noted that in its checkpoint.
STOPPED = """
import asyncio, os, runpy, sys, forkyard
owner, method, count, signal, *sys.argv = sys.argv[1:]
call, answers = getattr(getattr(forkyard, owner), method), []
async def stopping(*args, **options):
    answer = await call(*args, **options)
    answers.append(answer)
    if len(answers) == int(count):
        os.kill(os.getpid(), int(signal))
        await asyncio.Event().wait()
    return answer
setattr(getattr(forkyard, owner), method, stopping)
runpy.run_path(sys.argv[0], run_name="__main__")
"""


def test_the_training_loop_survives_a_preemption_and_kills(tmp_path):
    path = tmp_path / "checkpoint.json"

    def train(*stop):
        wrapper = ["-c", STOPPED, *map(str, stop)] if stop else []
        argv = [sys.executable, *wrapper, EXAMPLES / "train.py", path, f"--steps={STEPS}", f"--group={GROUP}"]
        return subprocess.run(argv).returncode, json.loads(path.read_text())

    with Client() as yard:
        status, state = train("AsyncSnapshot", "fork", 2, int(signal.SIGKILL))
        labels = {"run": state["run"]}
        forked = {box.id for box in yard.sandboxes(labels=labels)}
        assert (status, len(state["rollouts"]), len(forked)) == (-signal.SIGKILL, GROUP, 2 * GROUP)

        status, state = train("AsyncSandbox", "exec", 5, int(signal.SIGTERM))
        assert status == 128 + signal.SIGTERM
        assert any(len(r["actions"]) > len(r["observations"]) for r in state["rollouts"])
        left = {box.id: box.state for box in yard.sandboxes(labels=labels)}
        assert {left[id] for id in forked} == {"paused"}

        status, state = train("AsyncSandbox", "exec", 3, int(signal.SIGKILL))
        assert status == -signal.SIGKILL

        status, state = train()
        assert status == 0
        assert not yard.sandboxes(labels=labels) and not yard.snapshots(labels=labels)

    rollouts = state["history"]
    assert len({r["name"] for r in rollouts}) == len(rollouts) == STEPS * GROUP * len(RIGHT_ACTIONS)
    # On a busy machine a rollout may meet a fault, and start again in another sandbox or go unscored.
    first = [r for r in rollouts if r["name"].startswith("0/") and r["attempt"] == 1]
    assert first and {r["sandbox"] for r in first} <= forked
    scored = [r for r in rollouts if r["reward"] is not None]
    for rollout in scored:
        assert [text.count("\n") for text in rollout["observations"]] == [1, 2], "each turn appends its line once"
        assert rollout["reward"] == (rollout["actions"] == RIGHT_ACTIONS[rollout["task"]])
    assert {r["reward"] for r in scored} == {0, 1}
    gains = [row[i] for task, rows in state["logits"].items() for row, i in zip(rows, RIGHT_ACTIONS[task], strict=True)]
    assert min(gains) >= 0 and max(gains) > 0
