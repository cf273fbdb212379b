"""What save_every costs. As root, with the SDK installed: save_every_cost.py SECONDS GROUPS. Zero is never.

Groups of 16 take ten steps, 2 to 6 s apart. Each changes 4 MiB of a server's 64, checks the rest, and writes 20 files.
"""

import asyncio
import contextlib
import random
import sys
import time
from pathlib import Path

from forkyard import AsyncClient, AsyncSandbox

sys.path.append(str(Path(__file__).parents[1] / "sdk/python/tests"))
from bugs.rig import Cluster

SERVER = """
import os, random, socket, zlib
heap = bytearray(os.urandom(64 << 20)); total = zlib.crc32(heap); steps = 0
server = socket.create_server(("", 7000))
while True:
    with server.accept()[0] as caller:
        assert zlib.crc32(heap) == total
        for at in random.sample(range(0, len(heap), 4096), 1024): heap[at : at + 2048] = os.urandom(2048)
        total, steps = zlib.crc32(heap), steps + 1
        caller.sendall(b"%d" % steps)
"""
STEP = "for i in $(seq 20); do head -c 20K /dev/urandom >/tmp/$RANDOM; done; cat </dev/tcp/127.0.0.1/7000"


def busy_seconds() -> float:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:8]]
    return (sum(ticks) - ticks[3] - ticks[4]) / 100


async def roll_out(box: AsyncSandbox, rng: random.Random, saves: set[str]) -> float:
    waited = 0.0
    for step in range(2, 12):
        await asyncio.sleep(rng.uniform(2, 6))
        began = time.monotonic()
        assert (await box.exec(STEP)).stdout == str(step)
        waited += time.monotonic() - began
        saves.add((await box.info()).saved.digest)
    return waited


async def main(period: float, groups: int) -> None:
    async with AsyncClient() as yard:
        task = await yard.create()
        await task.start(["python3", "-c", SERVER])
        await task.exec("until cat </dev/tcp/127.0.0.1/7000; do sleep 0.1; done")
        boxes = await (await task.snapshot()).fork(16 * groups, save_every=period, queue=60)
        before, saves = busy_seconds(), set[str]()
        waits = await asyncio.gather(*(roll_out(box, random.Random(i), saves) for i, box in enumerate(boxes)))
        wait = sum(max(waits[i : i + 16]) for i in range(0, len(waits), 16)) / groups
        print(f"{len(saves) - 1} saves, {busy_seconds() - before:.0f} core-seconds, group wait {wait:.3f} s")


with contextlib.closing(Cluster()) as cluster:
    cluster.start(memory="16GiB")
    asyncio.run(main(float(sys.argv[1]), int(sys.argv[2])))
