"""Prints where the time of `forkyard bench breadth` went, as the tables of journal/runs/fleet-table.md.

Its arguments are the machines' directories from `deploy/fleet.sh DIR collect`. The run need not have ended.
"""

import argparse
import json
import math
import re
import subprocess
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median
from typing import Any

sys.dont_write_bytecode = True

from fleet_samples import BUSY_FIELDS, TICKS_A_SECOND, Host, Machine  # noqa: E402

SHORTEST_PHASE = 2
MIB = 1 << 20
# The histogram of each phase's single requests.
REQUESTS = {
    "ramp": "prepare task",
    "hold": "fork 16 until answered",
    "pause": "pause all until saved",
    "storm-forks": "storm until answered",
    "resume-calls": "resume all until answered",
    "grade": "resident's call: grade",
}
# An idle core waits for the first of these that one of its host's goroutines is in. See stacks in deploy/sample.py.
WAITS = {
    "store": r"^blob\.\S+ .* (cache|pack|save)\b|^(cache|pack)\.|^host\.\(\*Host\)\.witness |^lazyfs\.\(\*Attachment\)",
    "etcd": r"^(ledger|kv)\.(?!sleep).* (host|save)\b(?<!KeepRenewing)",
    "other waits": r" wire mux$|^host\.take ",
}
SHARES = "sandboxes", "Forkyard", "kernel", "sending", "others", "disk", "stolen", *WAITS, "no request", "finished"


@dataclass
class Phase:
    name: str
    began: float
    ended: float
    parts: dict[str, Any]  # by host, where the driver knows when each finished

    def finish(self, host: str) -> float:
        return float(self.parts[host]["last"]) / 1000 if host in self.parts else self.ended

    def when(self, share: float) -> float:
        """The time at which that share of the hosts had finished."""
        times = sorted(map(self.finish, self.parts)) or [self.ended]
        return times[math.ceil(share * len(times)) - 1]


def merged_report(machines: list[Machine], forkyard: str) -> Any:
    """A driver that was stopped has left only its report so far."""
    paths = []
    for so_far in (path for machine in machines for path in machine.logs.glob("driver*/report.json")):
        whole = so_far.parent.with_suffix(".json")
        paths.append(whole if whole.exists() and whole.stat().st_size else so_far)
    merging = subprocess.run([forkyard, "bench", "merge", "--json", *paths], stdout=subprocess.PIPE, check=False)
    return json.loads(merging.stdout)  # it fails if a rollout has


def causes_of_waiting(hosts: list[Host], phase: Phase, end: float) -> dict[str, float]:
    """Each look at a host's goroutines stands for as much time as its core was idle around then."""
    idle: defaultdict[str, float] = defaultdict(float)
    for host in hosts:
        for look in host.machine.stacks[host.name]:
            if phase.began < look.time < min(end, phase.finish(host.name)):
                found = (cause for cause, pattern in WAITS.items() if any(re.search(pattern, s) for s in look.counts))
                idle[next(found, "no request")] += host.core_seconds(
                    ("idle", "iowait"), look.time - 0.5, look.time + 0.5
                )
    total = sum(idle.values())
    return {cause: seconds / total for cause, seconds in idle.items()} if total else {"other waits": 1}


def seconds_of(host: Host, phase: Phase, end: float) -> dict[str, float]:
    """Divides the time of a host's cores, from the phase's beginning to end."""
    start, machine, until = phase.began, host.machine, min(end, phase.finish(host.name))
    busy, idle = (host.core_seconds(fields, start, until) for fields in (BUSY_FIELDS, ("idle", "iowait")))

    def own_seconds(of: Host) -> float:
        return sum(of.cpu_seconds(part, start, until) for part in ("sandboxes", "services"))

    # The machine's other programs and its kernel may have run on any core, also on one that no host has.
    span = max(until - start, 0.001)
    rest = machine.busy(start, start + span) * machine.cores * span - sum(map(own_seconds, machine.hosts()))

    def share_of(programs: str) -> float:
        ticks = machine.grown(machine.names(rf"other\.{programs}\.\d+\.ticks"), start, until)
        return max(0, busy - own_seconds(host)) * min(1, ticks / TICKS_A_SECOND / max(rest, 1e-9))

    disks_busy = machine.grown(machine.names(r"disk\..*\.busy_ms"), start, until) / 1000
    spent = {
        "sandboxes": host.cpu_seconds("sandboxes", start, until),
        "Forkyard": host.cpu_seconds("services", start, until),
        "sending": share_of(machine.tunnel),
        "others": share_of(".*") - share_of(machine.tunnel),
        "stolen": host.core_seconds(("stolen",), start, until),
        # The kernel counts a wait for a lazy file or page as one for the disk.
        "disk": min(host.core_seconds(("iowait",), start, until), disks_busy),
        "finished": (end - until) * len(host.cores),
    }
    spent["kernel"] = max(0, busy - sum(spent[name] for name in ("sandboxes", "Forkyard", "sending", "others")))
    return spent | {"waiting": idle - spent["disk"]}


def total_seconds(hosts: list[Host], phase: Phase, end: float) -> dict[str, float]:
    spent: defaultdict[str, float] = defaultdict(float)
    for host in hosts:
        for name, seconds in seconds_of(host, phase, end).items():
            spent[name] += seconds
    waiting = spent.pop("waiting")
    return spent | {cause: share * waiting for cause, share in causes_of_waiting(hosts, phase, end).items()}


def shares(spent: dict[str, float]) -> list[str]:
    return [f"{100 * spent.get(name, 0) / sum(spent.values()):.0f}" for name in SHARES]


def computing(spent: dict[str, float]) -> float:
    return sum(spent[name] for name in SHARES[:3])


def print_table(columns: list[str], rows: list[list[str]]) -> None:
    for row in [columns, ["---"] * len(columns), *rows]:
        print("|", " | ".join(row), "|")
    print()


def time_row(phase: Phase, hosts: list[Host], report: Any) -> list[str]:
    requests = report["times"].get(REQUESTS.get(phase.name))
    until_90 = total_seconds(hosts, phase, phase.when(0.9))
    return [
        phase.name,
        f"{phase.ended - phase.began:.1f}",
        "; ".join(f"{phase.when(share) - phase.began:.1f}" for share in (0.5, 0.9, 1)) if phase.parts else "",
        "; ".join(f"{float(requests[q]) / 1000:.2f}" for q in ("p50_ms", "p99_ms")) if requests else "",
        *shares(until_90),
    ]


def tail_row(phase: Phase, title: str, hosts: list[Host]) -> list[str]:
    spent, count = total_seconds(hosts, phase, phase.ended), sum(phase.parts[h.name]["sandboxes"] for h in hosts)
    spent.pop("finished")
    speeds = [median(h.machine.series["loop_us"].within(phase.began, phase.ended)) for h in hosts]
    return [
        f"{phase.name}, {title}",
        f"{len(hosts)} on {len({h.machine.name for h in hosts})}",
        f"{mean(phase.finish(h.name) for h in hosts) - phase.began:.1f}",
        f"{count / len(hosts):.0f}",
        str(sum(phase.parts[h.name].get("failed", 0) for h in hosts)),
        f"{1000 * computing(spent) / count:.0f}",
        f"{mean(speeds):.0f}",
        *shares(spent)[:-1],
    ]


def tail_rows(phase: Phase, hosts: list[Host]) -> list[list[str]]:
    ranked = sorted((h for h in hosts if h.name in phase.parts), key=lambda h: phase.finish(h.name))
    tail = min(len(ranked) - 1, math.ceil(0.9 * len(ranked)))
    groups = {"first 90%": ranked[:tail], "last 10%": ranked[tail:], "last": ranked[-1:]}
    return [tail_row(phase, title, some) for title, some in groups.items() if some]


def machines_row(phase: Phase, machines: list[Machine]) -> list[str]:
    start, end = phase.began, phase.ended

    def rates(pattern: str) -> list[float]:
        return [m.grown(m.names(pattern), start, end) / (end - start) for m in machines]

    def spread(percents: list[float]) -> str:
        return f"{mean(percents):.0f} ({max(percents):.0f})"

    # A tunnel's packets pass several devices.
    sent = sum(max(m.grown([name], start, end) for name in m.names(r"net\..*\.sent_kib")) for m in machines)
    return [
        phase.name,
        f"{machines[0].roles}: {len(machines)} of {machines[0].cores} cores",
        spread([100 * m.busy(start, end) for m in machines]),
        spread([rate / m.cores for rate, m in zip(rates(r"cpu\d+\.stolen"), machines, strict=True)]),
        spread([rate / 10 for rate in rates(r"disk\..*\.busy_ms")]),
        "; ".join(f"{sum(rates(rf'disk.*{way}_kib')) / 1024:.0f}" for way in ("read", "written")),
        f"{sent / 1024 / (end - start):.0f}",
        f"{min(min(m.series['mib.MemAvailable'].within(start, end)) for m in machines) / 1024:.1f}",
    ]


def store_row(phase: Phase, gateway: Machine) -> list[str]:
    """Hosts report these with their renewals, and are sampled every few seconds."""

    def grown(metric: str) -> float:
        names = gateway.names(rf"gateway\d+\.host_{metric}_total.*")
        return sum(max(0, (s := gateway.series[name]).at(phase.ended + 5) - s.at(phase.began)) for name in names)

    read, written = (f"{grown(f'store_{way}_bytes') / MIB:.0f}" for way in ("read", "written"))
    return [phase.name, f"{grown('store_reads'):.0f}", read, written]


def print_troubles(machines: list[Machine]) -> None:
    """Counts the lines that warn, without their names and numbers."""
    kinds: Counter[str] = Counter()
    for machine in machines:
        for log in (*machine.logs.glob("[hgj]*[0-9].log"), *machine.logs.glob("driver*/troubles.log")):
            role = re.sub(r"[\d.].*", "", str(log.relative_to(machine.logs)))
            for line in re.findall(r"level=((?:WARN|ERROR).*)", log.read_text(errors="replace")):
                kinds[f"{role} " + re.sub(r"\b[a-z0-9]{16,}\b|[\d.]*\d", "N", line)[:240]] += 1
    for kind, count in kinds.most_common(20):
        print(f"    {count} {kind}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machines", nargs="+", type=Path)
    parser.add_argument("--forkyard", default="forkyard", help="the program, which merges the drivers' reports")
    parser.add_argument("--tunnel", default="", help="the machines' program that carries their network, if one does")
    args = parser.parse_args()
    machines = [Machine(directory, args.tunnel) for directory in args.machines]
    hosts, report = [host for m in machines for host in m.hosts()], merged_report(machines, args.forkyard)
    spans = (
        Phase(name, p["began"] / 1000, p["ended"] / 1000, p.get("hosts", {})) for name, p in report["phases"].items()
    )
    phases = sorted((p for p in spans if p.ended - p.began >= SHORTEST_PHASE), key=lambda p: p.began)
    kinds = defaultdict(list)
    for machine in machines:
        kinds[machine.roles, machine.cores].append(machine)
    gateway = next(m for m in machines if "gateway" in m.roles)

    percents = [f"{name}, %" for name in SHARES]
    print_table(
        ["Phase", "Seconds", "Half; 90%; all hosts, s", "A request, p50; p99, s", *percents],
        [time_row(phase, hosts, report) for phase in phases],
    )
    print_table(
        [
            "Hosts",
            "How many, on machines",
            "Finished, s",
            "Sandboxes",
            "Failed",
            "CPU each, ms",
            "A loop, µs",
            *percents[:-1],
        ],
        [row for phase in phases if phase.parts for row in tail_rows(phase, hosts)],
    )
    print_table(
        [
            "Phase",
            "Machines",
            "CPU, %: mean (most)",
            "Stolen",
            "Disk busy",
            "Read; written, MiB/s",
            "Sent",
            "Least free, GiB",
        ],
        [machines_row(phase, some) for phase in phases for _, some in sorted(kinds.items())],
    )
    print_table(
        ["Phase", "Hosts' reads of the store", "MiB read", "MiB written"], [store_row(p, gateway) for p in phases]
    )
    print_troubles(machines)


if __name__ == "__main__":
    main()
