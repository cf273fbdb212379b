"""Makes calls from one process, checks each answer, and prints a line of JSON. main.go runs it."""

import asyncio
import json
import os
import random
import sys
import time
from pathlib import Path

from forkyard import AsyncClient, AsyncSandbox


def cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")


async def rollout(box: AsyncSandbox, think: float, end: float, took: list[float]) -> None:
    await asyncio.sleep(random.uniform(0, think))
    think *= random.lognormvariate(-0.5, 1)
    while (began := time.monotonic()) < end:
        script = f"{box.id}{len(took):12}"
        if (result := await box.exec(script)).stdout != script * 32:
            sys.exit(f"{script!r} got the wrong answer: {result}")
        took.append(time.monotonic() - began)
        if think:
            await asyncio.sleep(min(random.expovariate(1 / think), end - began))


async def main(hosts: int, sandboxes: int, seconds: float, think: float, gateway: int) -> None:
    roles = {"python": os.getpid(), "gateway": gateway, "hosts": os.getppid()}
    async with AsyncClient() as yard:
        boxes = [yard.sandbox(f"{i:020}") for i in range(sandboxes)]
        for box in boxes:
            box.host = f"host{random.randrange(hosts)}"
        await boxes[0].exec("true")  # as a trainer forks first
        for length in max(3, think), seconds:  # the first round opens the connections
            took: list[float] = []
            began, before = time.monotonic(), {role: cpu_seconds(pid) for role, pid in roles.items()}
            await asyncio.gather(*(rollout(box, think, began + length, took) for box in boxes))
        figures = {"calls_per_s": round(len(took) / (time.monotonic() - began))}
        for role, pid in roles.items():
            figures[f"{role}_cpu_us"] = round((cpu_seconds(pid) - before[role]) * 1e6 / len(took))
        took.sort()
        for percent in 50, 99:
            figures[f"p{percent}_us"] = round(took[len(took) * percent // 100] * 1e6)
        print(json.dumps(figures | {"descriptors": len(os.listdir("/proc/self/fd"))}))


asyncio.run(main(*map(json.loads, sys.argv[1:])))
