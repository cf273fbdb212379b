"""Prints what each kind of machine did in each phase of `forkyard bench breadth`.

Its arguments are the machines' directories from `deploy/fleet.sh DIR collect`.
"""

import argparse
import itertools
import re
from collections import defaultdict
from datetime import UTC, datetime
from pathlib import Path
from statistics import mean

Sample = dict[str, float]

TICKS_A_SECOND = 100
SHORTEST_PHASE = 2
COLUMNS = (
    "Phase",
    "Machines",
    "CPU, %: mean (busiest)",
    "Most stolen, %",
    "Most memory, GiB",
    "Disks, MiB/s in all",
    "Cores in all",
)


def read_samples(path: Path) -> list[Sample]:
    whole_lines = path.read_text().split("\n")[:-1]
    return [
        {name: float(value) for name, value in re.findall(r"(\w+)=(\S+)", line)}
        for line in whole_lines
        if line.startswith("time=")
    ]


def read_phases(log: Path) -> list[tuple[str, float]]:
    return [
        (
            name,
            datetime.strptime(at, "%Y/%m/%d %H:%M:%S").replace(tzinfo=UTC).timestamp(),
        )
        for at, name in re.findall(r"(\S+ \S+) INFO phase name=(\S+)", log.read_text())
    ]


def usage(samples: list[Sample], start: float, end: float) -> Sample:
    """Each counter's rate between those times, and the most memory."""
    within = [sample for sample in samples if start - 1 <= sample["time"] <= end + 1]
    if len(within) < 2:
        return {}
    first, last = within[0], within[-1]
    rates = {
        name: max(0, last[name] - first.get(name, 0)) / (last["time"] - first["time"])
        for name in last
    }
    return rates | {"memory_kib": max(sample["memory_kib"] for sample in within)}


def cells(used: list[Sample]) -> list[str]:
    def shares(name: str) -> list[float]:
        return [100 * u[name] / (u["busy"] + u["idle"] + u["stolen"]) for u in used]

    def total(name: str) -> float:
        return sum(u.get(name, 0) for u in used)

    daemons = sorted({name for u in used for name in u if name.startswith("ticks_")})
    return [
        f"{mean(shares('busy')):.0f} ({max(shares('busy')):.0f})",
        f"{max(shares('stolen')):.0f}",
        f"{max(u['memory_kib'] for u in used) / 2**20:.1f}",
        f"{total('written_kib') / 2**10:.0f}",
        ", ".join(
            f"{name.removeprefix('ticks_')} {total(name) / TICKS_A_SECOND:.1f}"
            for name in daemons
        ),
    ]


def print_row(*row: str) -> None:
    print("|", " | ".join(row), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machines", nargs="+", type=Path)
    machines = parser.parse_args().machines
    logs = [log for machine in machines for log in machine.glob("driver0.log")]
    if not logs:
        parser.error("none of these has driver0.log, which says when phases began")
    kinds = defaultdict(list)
    for machine in machines:
        roles, cores = (machine / "machine").read_text().split()
        kinds[roles, cores].append(read_samples(machine / "samples.log"))

    print_row(*COLUMNS)
    print_row(*["---"] * len(COLUMNS))
    for (phase, start), (_, end) in itertools.pairwise(read_phases(logs[0])):
        for (roles, cores), all_samples in sorted(kinds.items()):
            used = [u for samples in all_samples if (u := usage(samples, start, end))]
            if used and end - start >= SHORTEST_PHASE:
                print_row(
                    f"{phase}, {end - start:.0f} s",
                    f"{roles}: {len(used)} of {cores} cores",
                    *cells(used),
                )


if __name__ == "__main__":
    main()
