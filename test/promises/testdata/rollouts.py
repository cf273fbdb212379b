"""rollouts.py COUNT HOST: the Python SDK's half of small.go. It steps sandboxes until its input ends, and prints what that cost."""

import asyncio
import json
import sys
import time

from forkyard import AsyncClient, ForkyardError, Interrupted, SandboxLost

cost = {"Interrupted": 0, "Lost": 0, "Salvaged": 0, "Wrong": [], "Steps": 0, "Wait": 0.0}


async def step(box, over):
    last, n = False, 0
    while not last:
        last, began, n = over.is_set(), time.monotonic(), n + 1
        try:
            if (got := (await box.exec("echo >>/steps; sleep 0.2; wc -l </steps")).stdout) != f"{n}\n":
                cost["Wrong"].append(f"step {n} gave {got}")
            cost["Steps"] += 1
        except Interrupted:
            cost["Interrupted"] += 1
        except SandboxLost as error:
            cost["Lost"] += 1
            return n if error.salvaged else None
        except ForkyardError as error:
            cost["Wrong"].append(repr(error))
            return
        finally:
            cost["Wait"] = max(cost["Wait"], time.monotonic() - began)
        await asyncio.sleep(0.3)


async def main(count, host):
    async with AsyncClient() as yard:
        boxes = [await yard.create("base", host=host or None, queue=60, memory_mb=64) for _ in range(count)]
        for box in boxes:
            await box.exec("while sleep 1; do :; done >&- 2>&- &")
        print("ready", flush=True)
        over = asyncio.Event()
        stepping = asyncio.gather(*(step(box, over) for box in boxes))
        await asyncio.to_thread(sys.stdin.read)
        over.set()
        for box, n in zip(boxes, await stepping):
            if n:
                await box.resume(salvaged=True, queue=60)
                if (steps := len(await box.read("/steps"))) not in (n - 1, n):
                    cost["Wrong"].append(f"of {n} steps, {steps} were salvaged")
                cost["Salvaged"] += 1
        await yard.destroy([box.id for box in boxes])
    print(json.dumps(cost))


asyncio.run(main(int(sys.argv[1]), sys.argv[2]))
