"""Samples a machine of the fleet each second, for scripts/fleet_report.py. It runs in the cluster's directory.

Each line is a JSON object of the values that have changed since the line before. Where they are counters, CPU time
is in ticks of 10 ms, pressure in microseconds, and disks' busy time in milliseconds.
"""

import contextlib
import json
import os
import re
import shutil
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

Values = Iterator[tuple[str, float]]

METRICS_EVERY = 5
# A host's goroutines take it tens of milliseconds to list, so a machine's hosts take turns.
STACKS_EVERY = 3
CORE_FIELDS = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "stolen"
MEMORY_FIELDS = "MemTotal", "MemAvailable", "SUnreclaim", "Cached", "Dirty"
KERNEL_EVENTS = "pgscan_direct", "pgmajfault", "oom_kill"
OURS = "github.com/forkyard/forkyard/internal/"
NO_PROXY = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def rows(path: str | Path) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def machine() -> Values:
    for name, *ticks in rows("/proc/stat"):
        if re.fullmatch(r"cpu\d+", name):
            yield from ((f"{name}.{field}", int(n)) for field, n in zip(CORE_FIELDS, ticks, strict=False))
    for resource in "cpu", "io", "memory":
        for kind, *_, total in rows(f"/proc/pressure/{resource}"):
            yield f"pressure.{resource}.{kind}", int(total.removeprefix("total="))
    yield from ((f"mib.{r[0][:-1]}", int(r[1]) >> 10) for r in rows("/proc/meminfo") if r[0][:-1] in MEMORY_FIELDS)
    yield from ((f"vm.{name}", int(n)) for name, n in rows("/proc/vmstat") if name in KERNEL_EVENTS)
    for name, *counts in (
        line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ):
        if name != "lo":
            yield f"net.{name}.received_kib", int(counts[0]) >> 10
            yield f"net.{name}.sent_kib", int(counts[8]) >> 10
    names, counts = (row for row in rows("/proc/net/snmp") if row[0] == "Tcp:")
    yield "tcp.resent", int(counts[names.index("RetransSegs")])
    yield "threads", int(rows("/proc/loadavg")[0][3].partition("/")[2])
    yield "mib.disk_free", shutil.disk_usage(".").free >> 20


def disk(device: Path) -> Values:
    reads, _, read, read_ms, writes, _, written, write_ms, _, busy_ms, *_ = map(int, rows(device / "stat")[0])
    counts = {"read_kib": read // 2, "written_kib": written // 2, "requests": reads + writes}
    for name, n in (counts | {"request_ms": read_ms + write_ms, "busy_ms": busy_ms}).items():
        yield f"disk.{device.name}.{name}", n


def stat(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def ticks(pid: int) -> int:
    return sum(map(int, stat(pid)[11:13]))


def birth(pid: int) -> int:
    return int(stat(pid)[19])


def daemons() -> dict[str, int]:
    return {path.stem: int(path.read_text()) for path in Path().glob("*.pid")}


def host(name: str, warden: int) -> Values:
    """Its cores, and the CPU time of its processes and, by its cgroup, of its sandboxes."""
    yield f"{name}.cores_mask", sum(1 << core for core in os.sched_getaffinity(warden))
    for children in Path(f"/proc/{warden}/task").glob("*/children"):
        for pid in map(int, children.read_text().split()):
            part = Path(f"/proc/{pid}/cmdline").read_text().rstrip("\0").rpartition("\0")[2]
            if part in ("daemon", "lazyfs"):
                yield f"{name}.{part}.pid", pid
                yield f"{name}.{part}.ticks", ticks(pid)
            if part == "daemon":
                yield from groups(name, pid)


def groups(name: str, daemon: int) -> Values:
    joined = dict(line.split(":")[1:3] for line in Path(f"/proc/{daemon}/cgroup").read_text().splitlines())
    old = next((controllers for controllers in joined if "cpuacct" in controllers.split(",")), "")
    whole = Path(f"/sys/fs/cgroup/{old}/{joined[old].partition('/services')[0]}")
    for group in "services", "sandboxes":
        if old:
            yield f"{name}.{group}.ticks", int((whole / group / "cpuacct.usage").read_text()) // 10**7
        else:
            yield f"{name}.{group}.ticks", int(rows(whole / group / "cpu.stat")[0][1]) // 10**4


def others() -> dict[int, str]:
    """The machine's own programs, such as its network's tunnel, which run before the cluster does."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "cmdline").read_bytes() and birth(int(process.name)) < birth(os.getpid()):
                found[int(process.name)] = (process / "comm").read_text().strip()
    return found


def speed() -> Values:
    """Processors differ, and so does what their neighbours leave of them."""
    began = time.thread_time_ns()
    sum(n * n for n in range(20_000))
    yield "loop_us", (time.thread_time_ns() - began) // 1000


def monitors() -> dict[str, str]:
    running = daemons()
    return {
        name: f"http://{at if at.startswith('127.') else '127.0.0.1'}:{int(port) + 10}"
        for name, at, port in rows("layout")
        if name in running and re.match("gateway|janitor|host", name)
    }


def get(url: str) -> str:
    with NO_PROXY.open(url, timeout=METRICS_EVERY) as answer:
        return str(answer.read().decode())


def metrics(name: str, url: str) -> Values:
    pattern = r"^(?:forkyard_|(?=go_goroutines|process_resident))(\S+) (\S+)$"
    for metric, value in re.findall(pattern, get(f"{url}/metrics"), re.MULTILINE):
        if "_bucket" not in metric:
            yield f"{name}.{metric}".replace('"', ""), round(float(value), 3)


def stacks(url: str) -> Counter[str]:
    """Counts goroutines by the innermost of our functions that they are in, and the packages that called it."""
    counts: Counter[str] = Counter()
    for stack in get(f"{url}/debug/pprof/goroutine?debug=1").partition("\n")[2].split("\n\n"):
        if ours := re.findall(rf"\t{OURS}(?:\w+/)*(\S+)\+0x", stack):
            callers = dict.fromkeys(function.partition(".")[0] for function in ours)
            counts[" ".join([*ours[:2], *callers])] += int(stack.split()[0])
    return counts


class Sampler:
    def __init__(self) -> None:
        self._last: dict[str, float] = {}
        self._printing = threading.Lock()
        self._others = others()
        self._disks = [d for d in Path("/sys/block").iterdir() if re.fullmatch(r"(x?v|s)d[a-z]+|nvme\d+n\d+", d.name)]
        self._turn = 0

    def _print(self, line: dict[str, object]) -> None:
        with self._printing:
            print(json.dumps({"time": round(time.time(), 2)} | line, separators=(",", ":")), flush=True)

    def _print_changes(self, *sources: Values) -> None:
        now: dict[str, float] = {}
        for source in sources:
            with contextlib.suppress(OSError):  # a process has gone, or does not answer
                now.update(source)
        changed: dict[str, object] = {name: n for name, n in now.items() if self._last.get(name) != n}
        self._last.update(now)
        self._print(changed)

    def counters(self) -> None:
        def process(name: str, pid: int) -> Values:
            yield name, ticks(pid)

        running = daemons()
        self._print_changes(
            machine(),
            speed(),
            *map(disk, self._disks),
            *(process(f"{name}.ticks", pid) for name, pid in running.items()),
            *(process(f"other.{name}.{pid}.ticks", pid) for pid, name in self._others.items()),
            *(host(name, pid) for name, pid in running.items() if name.startswith("host")),
        )

    def metrics(self) -> None:
        for name, url in monitors().items():
            self._print_changes(metrics(name, url))

    def stacks(self) -> None:
        if hosts := [(name, url) for name, url in sorted(monitors().items()) if name.startswith("host")]:
            self._turn += 1
            name, url = hosts[self._turn % len(hosts)]
            with contextlib.suppress(OSError):
                self._print({"host": name, "stacks": stacks(url)})


def repeat(do: Callable[[], None], seconds: int) -> None:
    while True:
        time.sleep(seconds - time.time() % seconds)
        with contextlib.suppress(OSError):  # a daemon's pid file has just been removed
            do()


def main() -> None:
    sampler = Sampler()
    for do, seconds in (sampler.metrics, METRICS_EVERY), (sampler.stacks, STACKS_EVERY):
        threading.Thread(target=repeat, args=(do, seconds), daemon=True).start()
    repeat(sampler.counters, 1)


if __name__ == "__main__":
    main()
