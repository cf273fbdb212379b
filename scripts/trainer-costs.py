"""Times what the SDK has for trainers, each in turn with its plain form, on the cluster that the environment names."""

import statistics
import time
import uuid
from collections.abc import Callable

from forkyard import Client, Sandbox, Snapshot

MAKE = """mkdir /repo; cd /repo; python3 -c 'import os
for n in range({}):
    os.makedirs(d := f"{{n // 2500}}/{{n // 50}}", exist_ok=True); open(f"{{d}}/{{n}}", "w").write(str(n) * 100)'"""


def compare(rounds: int, **calls: Callable[[int], object]) -> None:
    times: dict[str, list[float]] = {name: [] for name in calls}
    for number in range(rounds):
        for name, call in calls.items():
            began = time.perf_counter()
            call(number)
            times[name].append(1e3 * (time.perf_counter() - began))
    for name, ms in times.items():
        print(f"  {name:16} least {min(ms):7.2f}  median {statistics.median(ms):7.2f}  most {max(ms):7.2f} ms")


def commands(box: Sandbox) -> None:
    shell, data = box.shell(), bytes(50 << 20)
    compare(
        300,
        plain=lambda _: box.exec("true"),
        key=lambda n: box.exec("true", key=str(n)),
        keep=lambda _: box.exec("true", keep=(4096, 4096)),
        shell=lambda _: shell.run("true"),
        update_labels=lambda n: box.update(labels={"reward": str(n)}),
    )
    compare(
        3,
        output_50_mib=lambda _: box.exec("head -c 50M /dev/zero"),
        cut_50_mib=lambda _: box.exec("head -c 50M /dev/zero", keep=(4096, 4096)),
        input_50_mib=lambda _: box.exec("wc -c", stdin=data),
    )
    with box.snapshot().fork(10) as gone:
        pass
    compare(10, live_log=lambda _: box.log(), past_log=lambda n: gone[n].log())


def grafts(box: Sandbox, files: int) -> None:
    box.exec(MAKE.format(files))
    task = box.snapshot()
    (rollout,), rollouts = task.fork(), list[Snapshot]()
    for number in range(15):
        rollout.exec(f"echo {number} >>/repo/0/0/0")
        rollouts.append(rollout.snapshot())
    compare(
        len(rollouts),
        fork=lambda _: task.fork(),
        files=lambda n: task.fork(files={"/repo": rollouts[n]}),
        mounts=lambda n: task.fork(mounts={"/data": rollouts[n]}),
        mounts_again=lambda n: task.fork(mounts={"/data": rollouts[n]}),
    )


with Client() as yard, yard.run(uuid.uuid4().hex):
    commands(yard.create())
    for count in 100, 100_000:
        print(f"{count} files")
        grafts(yard.create(), count)
