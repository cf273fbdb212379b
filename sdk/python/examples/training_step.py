"""One training step: prepare each task once, roll it out 16 ways, and survive a preemption halfway."""

import asyncio
import uuid

from forkyard import AsyncClient, AsyncSandbox, AsyncSnapshot

GROUP = 16

# The environment: a running process that knows a secret, and answers guesses. It is part of the snapshot.
GAME = """
import socket, sys
secret, guesses = int(sys.argv[1]), 0
server = socket.create_server(("127.0.0.1", 7000))
while True:
    with server.accept()[0] as player:
        guess, guesses = int(player.recv(16)), guesses + 1
        player.sendall(f"{(secret > guess) - (secret < guess)} {guesses}".encode())
"""


async def prepare(yard: AsyncClient, secret: int) -> AsyncSnapshot:
    async with await yard.create("base") as box:
        await box.write("/task/game.py", GAME)
        await box.start(f"python3 /task/game.py {secret}")
        await box.exec("until grep -q :1B58 /proc/net/tcp; do sleep 0.02; done", timeout=60)
        return await box.snapshot()


class Rollout:
    """A stand-in for the model: it bisects, from a first guess of its own."""

    def __init__(self, box: AsyncSandbox, first_guess: int) -> None:
        self.box, self.guess = box, first_guess
        self.low, self.high, self.turns, self.solved = 0, 127, 0, False

    async def play(self, turns: int) -> None:
        for _ in range(turns):
            if self.solved:
                return
            result = await self.box.exec(f"exec 3<>/dev/tcp/127.0.0.1/7000; echo {self.guess} >&3; cat <&3", timeout=60)
            hint, guesses = map(int, result.stdout.split())
            self.turns += 1
            assert guesses == self.turns, "each fork has a game of its own, which remembers"
            self.solved = hint == 0
            self.low, self.high = (self.guess + 1, self.high) if hint > 0 else (self.low, self.guess - 1)
            self.guess = (self.low + self.high) // 2


async def main() -> None:
    # All that is made in the run goes when it ends. If this process dies, the cluster sees to that.
    async with AsyncClient() as yard, yard.run(uuid.uuid4().hex[:8], lease=600) as run:
        snapshots = await asyncio.gather(*(prepare(yard, secret) for secret in (42, 101)))
        forks = await asyncio.gather(*(snapshot.fork(GROUP) for snapshot in snapshots))
        groups = [[Rollout(box, 8 * i) for i, box in enumerate(boxes)] for boxes in forks]
        rollouts = [rollout for group in groups for rollout in group]
        await asyncio.gather(*(rollout.play(2) for rollout in rollouts))

        print(f"Preempted: paused {len(await yard.pause(labels=run.labels))} rollouts")
        await yard.resume(labels=run.labels)

        await asyncio.gather(*(rollout.play(8) for rollout in rollouts))
        for task, group in enumerate(groups):
            print(f"Task {task}: {sum(r.solved for r in group)} of {GROUP} solved, in {[r.turns for r in group]} turns")


if __name__ == "__main__":
    asyncio.run(main())
