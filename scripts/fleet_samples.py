"""Reads what `deploy/fleet.sh DIR collect` has gathered: the drivers' reports, and the samples of deploy/sample.py."""

import bisect
import json
import re
import subprocess
from array import array
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

TICKS_A_SECOND = 100
BUSY_FIELDS = "user", "nice", "system", "irq", "softirq"


@dataclass
class Series:
    """A value at each time that it changed."""

    times: "array[float]" = field(default_factory=lambda: array("d"))
    values: "array[float]" = field(default_factory=lambda: array("d"))

    def at(self, time: float) -> float:
        return self.values[max(0, bisect.bisect(self.times, time) - 1)] if self.values else 0

    def within(self, start: float, end: float) -> list[float]:
        return [self.at(start), *self.values[bisect.bisect(self.times, start) : bisect.bisect(self.times, end)]]


@dataclass
class Stacks:
    """What a host's goroutines were in, at one moment."""

    time: float
    counts: dict[str, int]


class Machine:
    def __init__(self, directory: Path, tunnel: str) -> None:
        self.name, self.logs, self.tunnel = directory.name, directory / "log", re.escape(tunnel)
        self.roles, cores, self.kernel, self.processor = (directory / "machine").read_text().split()
        self.cores = int(cores)
        if not self.logs.exists():
            subprocess.run(["tar", "-C", directory, "-xf", directory / "log.tar.zst"], check=True)
        self.series: defaultdict[str, Series] = defaultdict(Series)
        self.stacks: defaultdict[str, list[Stacks]] = defaultdict(list)
        self._seconds: list[float] = []
        for line in (self.logs / "samples.log").read_text().split("\n")[:-1]:
            if line.startswith("{"):
                self._add(json.loads(line))

    def _add(self, line: dict[str, object]) -> None:
        time = line.pop("time")
        assert isinstance(time, float)
        if isinstance(counts := line.get("stacks"), dict):
            self.stacks[str(line["host"])].append(Stacks(time, counts))
            return
        if any(name.startswith("cpu") for name in line):
            self._seconds.append(time)
        for name, value in line.items():
            assert isinstance(value, int | float)
            self.series[name].times.append(time)
            self.series[name].values.append(value)

    def names(self, pattern: str) -> list[str]:
        return [name for name in self.series if re.fullmatch(pattern, name)]

    def _counter_at(self, name: str, time: float) -> float:
        """It lies on the line between the samples on either side."""
        after = min(max(1, bisect.bisect(self._seconds, time)), len(self._seconds) - 1)
        (t0, t1), series = self._seconds[after - 1 : after + 1], self.series.get(name, Series())
        return series.at(t0) + (series.at(t1) - series.at(t0)) * min(max((time - t0) / (t1 - t0), 0), 1)

    def grown(self, names: list[str], start: float, end: float) -> float:
        """By how much some counters grew in all. One whose process began afresh counts for nothing."""
        return sum(max(0, self._counter_at(name, end) - self._counter_at(name, start)) for name in names)

    def busy(self, start: float, end: float) -> float:
        """The share of its cores' time."""
        ticks = self.grown(self.names(rf"cpu\d+\.({'|'.join(BUSY_FIELDS)})"), start, end)
        return ticks / TICKS_A_SECOND / self.cores / (end - start)

    def hosts(self) -> "list[Host]":
        return [Host(name.partition(".")[0], self) for name in self.names(r"host\d+\.cores_mask")]


class Host:
    def __init__(self, name: str, machine: Machine) -> None:
        self.name, self.machine = name, machine
        mask = int(machine.series[f"{name}.cores_mask"].values[-1])
        self.cores = [core for core in range(mask.bit_length()) if mask >> core & 1]

    def core_seconds(self, fields: tuple[str, ...], start: float, end: float) -> float:
        names = [f"cpu{core}.{field}" for core in self.cores for field in fields]
        return self.machine.grown(names, start, end) / TICKS_A_SECOND

    def cpu_seconds(self, part: str, start: float, end: float) -> float:
        return self.machine.grown([f"{self.name}.{part}.ticks"], start, end) / TICKS_A_SECOND
