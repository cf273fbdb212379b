"""Samples the hosts of slice.py, and works out what each phase cost."""

import itertools
import os
from pathlib import Path
from typing import Any, TypedDict

import rig
from rig import MIB, rows

PERF_HZ = 199
PARTS = "daemon", "lazyfs", "backstop"
Sample = dict[str, Any]


class Run(TypedDict):
    counts: dict[str, int]  # of the sandboxes, as the driver was "pausing" them and "forking" the storm
    samples: list[Sample]  # one at the beginning of each phase
    report: dict[str, Any]  # the driver's, if it finished
    disk: dict[str, Any]


class Host:
    """A host in its cgroup."""

    def __init__(self, group: rig.Group, warden: int) -> None:
        self._group, self._warden = group, warden

    def _own_processes(self) -> dict[str, int]:
        found = {"warden": self._warden}
        for children in Path(f"/proc/{self._warden}/task").glob("*/children"):
            for pid in children.read_text().split():
                found[Path(f"/proc/{pid}/cmdline").read_text().rstrip("\0").rpartition("\0")[2]] = int(pid)
        return {part: pid for part, pid in found.items() if part in ("warden", *PARTS)}

    def sample(self) -> Sample:
        """CPU time is in seconds, and memory in bytes."""
        file, own = self._group.file, {}
        for part, pid in self._own_processes().items():
            stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            anonymous = next(int(row[1]) << 10 for row in rows(Path(f"/proc/{pid}/status")) if row[0] == "RssAnon:")
            own[part] = {
                "pid": pid,
                "cpu": (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK"),
                "anon": anonymous,
            }
        memory = {name: int(value) for name, value in rows(file("memory.stat"))}
        return {
            "cpu": int(file("cpuacct.usage").read_text()) / 1e9,
            "ours_cpu": sum(process["cpu"] for process in own.values()),
            "daemon_cpu": own["daemon"]["cpu"] if "daemon" in own else 0,
            "kernel": int(file("memory.kmem.usage_in_bytes").read_text()),
            "anon": memory["total_rss"],
            "ours_anon": sum(process["anon"] for process in own.values()),
            "cache": memory["total_cache"],
            "threads": int(file("pids.current").read_text()),
            "pids": {part: process["pid"] for part, process in own.items()},
        }


def sandboxes_in(run: Run, phase: str) -> int:
    return run["counts"].get("forking" if phase.startswith("storm") else "pausing", 0)


def cost(first: Sample, last: Sample, sandboxes: int) -> dict[str, float]:
    """A row of the table. Until the driver has counted the sandboxes, the figures for each are unknown."""
    seconds, hosts, each = last["at"] - first["at"], len(last["hosts"]), 1 / sandboxes if sandboxes else float("nan")

    def used(key: str) -> float:
        return float(sum(b[key] - a[key] for a, b in zip(first["hosts"], last["hosts"], strict=True)))

    def asked(key: str) -> float:
        return float(last["store"].get(f"hosts {key}", 0) - first["store"].get(f"hosts {key}", 0))

    row = {"s": seconds, "busy%": 100 * used("cpu") / seconds / hosts}
    row |= {
        title: 1000 * used(key) * each
        for title, key in (("cpu ms", "cpu"), ("ours", "ours_cpu"), ("daemon", "daemon_cpu"))
    }
    for method in "GET", "PUT":
        row |= {f"{method}s": asked(method) * each, f"{method} KiB": asked(f"{method} bytes") / 1024 * each}
    for title, key in ("kernel", "kernel"), ("anon", "anon"), ("heaps", "ours_anon"), ("cache", "cache"):
        row[title] = sum(host[key] for host in last["hosts"]) / hosts / MIB
    return row


def show(run: Run) -> None:
    """Prints a table of the phases, and then the main figures."""
    samples = run["samples"]
    if len(samples) < 2:
        return
    costs = {a["phase"]: cost(a, b, sandboxes_in(run, a["phase"])) for a, b in itertools.pairwise(samples)}
    live, hosts = sandboxes_in(run, "pause"), len(samples[0]["hosts"])
    print(f"{live / hosts:.0f} sandboxes a host. CPU and traffic are for each sandbox; memory is a host's MiB.")
    print(f"{'phase':13}", *(f"{title:>7}" for title in costs[samples[0]["phase"]]))
    for phase, row in costs.items():
        if row["s"] >= 1 or phase == "storm-forks":
            print(
                f"{phase:13}",
                *(f"{value:7.{0 if value >= 100 else 1 if value >= 10 else 2}f}" for value in row.values()),
            )

    def of(phase: str, title: str) -> float | None:
        return costs.get(phase, {}).get(title)

    def seconds(figure: str) -> object:
        ms = run["report"].get("figures", {}).get(figure)
        return ms / 1000 if isinstance(ms, int | float) else ms  # it may be "inf"

    counts = run["report"].get("counts", {})
    figures: dict[str, object] = {"ok": run["report"].get("ok", "unfinished")}
    figures |= {
        name: counts.get(name) for name in ("wrong_answers", "failed_rollouts", "interrupted_commands", "retries")
    }
    figures |= {"disk_mib_s": run["disk"]["sustained_mib_s"], "stolen_s": samples[-1]["stolen"] - samples[0]["stolen"]}
    figures |= {
        "idle_percent": of("idle", "busy%"),
        "call_ms": of("calls", "cpu ms"),
        "fork_ms": of("storm-forks", "cpu ms"),
    }
    for name, phase, title in ("pause_sent_mib", "pause", "PUT KiB"), ("resume_read_mib", "resume", "GET KiB"):
        figures[name] = costs[phase][title] * live / 1024 if phase in costs else None
    figures |= {
        "storm_s": seconds("storm_ms"),
        "pause_s": seconds("pause_all_ms"),
        "resume_s": seconds("resume_all_ms"),
    }
    rig.print_figures(figures)
