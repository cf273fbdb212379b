"""Commands with `max_lost`, and grades, between the steps of test_drawn_calls.py.

They are drawn apart from those steps, and change no sandbox's state or file, so a seed's steps stay the same.
"""

import random
import time

from forkyard import Interrupted

#: No busy machine takes this long from a command.
AMPLE = 600


class Bounds:
    def __init__(self, play, seed):
        self.play, self.random = play, random.Random(f"bounds {seed}")
        #: By command, its bound and a time at which it had begun. Forks and saves carry the commands along.
        self.started = {}

    async def step(self):
        live = [box for box in self.play.boxes if box.state == "live"]
        if live and self.random.random() < 0.25:
            await self.random.choice([self.grade, self.start_or_end, self.start_or_end])(self.random.choice(live))

    async def grade(self, box):
        if self.play.snapshots:
            task, _ = self.random.choice(self.play.snapshots)
            result = await task.grade(
                "cat /f", container=self.play.container, files={"/f": box.handle}, max_lost=AMPLE, queue=60
            )
            assert (None if result.exit_code else result.stdout) == box.text
            box.saved = box.text

    async def start_or_end(self, box):
        running = [info for info in await box.handle.commands() if info.container != "side"]  # which serves
        for info in running:
            await self.end(box.handle.command(info.command))
        if not running:
            bound = self.random.choice([0.05, 1, AMPLE])
            command = await box.handle.start(["sleep", "1h"], max_lost=bound)
            self.started[command.id] = bound, time.time()

    async def end(self, command):
        """Whatever has happened to it, each second since its start was either run or reported, and the bound held."""
        bound, began = self.started[command.id]
        elapsed = time.time() - began
        await command.kill()
        try:
            result, was_interrupted = await command.wait(), False
        except Interrupted as error:
            result, was_interrupted = error.result, True
        lost = result.stalled_by
        print(f"a command with max_lost={bound} ran {result.seconds:.2f} of {elapsed:.2f} s: {lost}")
        assert result.seconds + lost.since_start >= elapsed - 0.05 and lost.total >= lost.since_start
        assert was_interrupted or lost.since_start <= bound
