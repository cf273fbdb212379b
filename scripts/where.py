#!/usr/bin/env python3
"""Shows where the time of a run of `weight` goes. `performance.sh where` runs it. See docs/performance.md.

where.py watch NAME DIR PID   sample the machine and DIR's disk, until NAME.log says that all are graded
where.py table NAME           print each phase's use of the machine, the tails, and what rollouts waited for
where.py timeline NAME        print the machine and the busier host's memory, every 10 s
where.py profile NAME...      print the mean core-seconds of these runs, by process and by function
where.py tree NAME --role R   print who calls what in one kind of process, in core-seconds, for some --phases
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True

import host_rig  # noqa: E402
import host_timeline  # noqa: E402
import rig  # noqa: E402
from slice_profile import PLUMBING, read_stacks  # noqa: E402

PERF_HZ = 29
MEMORY_EVERY = 40
PLAY = "before", "after"
# The first pattern that matches a process's command line names it. A process that matches none is a sandbox's.
ROLES = {
    "kernel": "^$",
    "ceph": r"^\S*(ceph-|radosgw)",
    "driver": r"^\S*(forkyard bench|perf )|where\.py",
    "lazyfs": "--part lazyfs",
    "images": r"^\S*forkyard-images",
    "daemon": "--part daemon",
    "control": r"^\S*forkyard (gateway|janitor|up|host) ",
}
# The same for the kernel's stack beneath a sandbox's program.
KERNEL_WORK = {
    "reclaim": "try_to_free|shrink_node",
    "copy-up": "ovl_copy_up",
    "exit": "do_exit",
    "exec": "execve",
    "fork": "kernel_clone",
    "fault": "page_fault",
    "overlay": "ovl_|fuse_",
    "kernel": "do_syscall_64",
}
SYSTEM_CALLS = {"linux", "syscall", "unix", "os", "poll"}
Sample = dict[str, Any]


def sample_machine(disk: Path) -> Sample:
    """Counters, in seconds and MiB. Pressure is the time for which some thread waited for the resource."""
    busy, stolen = rig.cpu_seconds(sorted(os.sched_getaffinity(0)))
    sample = {"s": time.monotonic(), "busy_s": busy, "stolen_s": stolen} | host_rig.sample_disk(disk)
    sample["runnable"] = int(rig.rows(Path("/proc/loadavg"))[0][3].partition("/")[0]) - 1
    sample["sent_mib"] = int(Path("/sys/class/net/lo/statistics/tx_bytes").read_text()) / rig.MIB
    for resource in "cpu", "io", "memory":
        sample[resource] = int(rig.rows(Path("/proc/pressure", resource))[0][-1].removeprefix("total=")) / 1e6
    return sample


def own_memory_cgroup() -> Path:
    """On cgroup v2 nothing is found beneath it, and the timeline is empty."""
    found = re.search(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())
    return Path("/sys/fs/cgroup/memory", found[1] if found else "")


def find_roles() -> dict[str, str]:
    roles = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # it has ended
            line = (process / "cmdline").read_text(errors="replace").replace("\0", " ")
            if role := next((role for role, pattern in ROLES.items() if re.search(pattern, line)), None):
                roles[process.name] = role
    return roles


def watch(name: str, disk: Path, driver: int) -> None:
    samples: list[Sample] = []
    roles: dict[str, str] = {}
    memory: list[Sample] = []
    perf, phase = None, "prepare"
    while phase != "graded" and Path(f"/proc/{driver}").exists():
        time.sleep(0.25)
        log = Path(f"{name}.log").read_text(errors="replace")
        phase = ["prepare", *(phase for phase, words in host_rig.PHASES.items() if words in log)][-1]
        if phase != "prepare":
            samples.append(sample_machine(disk) | {"phase": phase})
        if len(samples) % MEMORY_EVERY == 1:
            with contextlib.suppress(OSError):  # the cluster is stopping
                memory.append(samples[-1] | {"memory_mib": host_rig.sample_memory(own_memory_cgroup())})
        if samples and not perf:
            record = "perf", "record", "-qagB", "-ecpu-clock", f"-F{PERF_HZ}", "-kmono", "-o", f"{name}.perf"
            perf, roles = subprocess.Popen(record), find_roles()
    if perf:
        perf.send_signal(signal.SIGINT)
        perf.wait(timeout=120)
    Path(f"{name}.samples").write_text(json.dumps({"samples": samples, "roles": roles, "memory": memory}))


def read_phases(name: str) -> dict[str, list[Sample]]:
    samples = json.loads(Path(f"{name}.samples").read_text())["samples"]
    phases = {phase: list(found) for phase, found in itertools.groupby(samples, lambda sample: sample.pop("phase"))}
    return {phase: found for phase, found in phases.items() if len(found) > 1}


def read_work(name: str) -> Iterator[tuple[str, str, list[str]]]:
    """The phase, the role and the functions of each sample of perf's."""
    roles, phases = json.loads(Path(f"{name}.samples").read_text())["roles"], read_phases(name)
    for at, command, pid, names in read_stacks(Path(f"{name}.perf")):
        if phase := next((phase for phase, found in phases.items() if found[0]["s"] <= at < found[-1]["s"]), None):
            ours = any(name.startswith("runtime.") for name in names)
            other = "kernel" if command.startswith("kworker") else "init" if ours else "programs"
            yield phase, roles.get(str(pid), other), names


def read_lines(name: str, message: str) -> list[dict[str, float]]:
    """The numbers in the driver's lines with this message."""
    lines = re.findall(rf"DEBUG {message} (.*)", Path(f"{name}.log").read_text(errors="replace"))
    return [{key: float(value) for key, value in re.findall(r"(\w+)=([\d.e+]+)(?: |$)", line)} for line in lines]


def tail(values: list[float]) -> str:
    """Where half, 90% and all of these ms had ended, in seconds."""
    ranked = sorted(values) or [0]
    return " ".join(f"{ranked[int((len(ranked) - 1) * share)] / 1000:.1f}" for share in (0.5, 0.9, 1))


def listed(table: dict[str, float], most: int, digits: int = 0) -> str:
    ranked = sorted(table.items(), key=lambda item: -item[1])[:most]
    return ", ".join(f"{name} {value:.{digits}f}" for name, value in ranked)


def print_machine(name: str) -> None:
    """Cores are wanted by the threads that could run. If fewer are busy, the kernel has left some of those waiting."""
    cores = len(os.sched_getaffinity(0))
    work = defaultdict[str, Counter[str]](Counter)
    for phase, role, _ in read_work(name):
        work[phase][role] += 1
    print(
        "phase: s | cores busy (peak), wanted, stolen | MiB/s read, written, sent |",
        "% of time short of cpu, io, memory | core-s",
    )
    for phase, samples in read_phases(name).items():
        rise = host_rig.rise(samples[0], samples[-1])
        rate = {key: value / rise["s"] for key, value in rise.items()}
        print(
            f"{phase}: {rise['s']:.1f} | {rate['busy_s']:.1f} ({host_rig.peak(samples, 'busy_s', 5):.1f})",
            f"{statistics.mean(min(sample['runnable'], cores) for sample in samples):.1f}",
            f"{rate['stolen_s']:.1f} | {rate['read_mib']:.0f} {rate['written_mib']:.0f} {rate['sent_mib']:.0f} |",
            *(f"{100 * rate[resource]:.0f}" for resource in ("cpu", "io", "memory")),
            "|",
            listed({role: count / PERF_HZ for role, count in work[phase].items()}, 8),
        )


def print_waits(name: str) -> None:
    slowest: dict[float, dict[str, float]] = {}
    rollouts = sorted(read_lines(name, "graded"), key=lambda rollout: rollout["waited"])
    for rollout in rollouts:
        slowest[rollout.pop("group")] = rollout
    print("half, 90%, last, s: groups", tail([rollout["waited"] for rollout in slowest.values()]), end="")
    for message in "paused", "answered again":
        print(";", message, tail([line["after"] for line in read_lines(name, message)]), end="")
    print()
    for title, some in ("all rollouts", rollouts), ("the 16 slowest", rollouts[-16:]):
        means = {key: statistics.mean(rollout[key] for rollout in some) for key in some[0]} if some else {}
        print(f"{title}, mean ms:", listed(means, 9))


def print_timeline(name: str) -> None:
    print("s,phase cores read written io%|heap bases cache kernel|private cache kernel|all, in tenths of a GiB")
    samples = json.loads(Path(f"{name}.samples").read_text())["memory"]
    for first, last in itertools.pairwise(sample for sample in samples if sample["memory_mib"]):
        busy, read, written, io = (
            (last[key] - first[key]) / (last["s"] - first["s"]) for key in ("busy_s", "read_mib", "written_mib", "io")
        )
        columns = [busy, read, written, 100 * io], *host_timeline.memory(last)
        shown = "|".join(" ".join(f"{value:.0f}" for value in column) for column in columns)
        print(f"{last['s'] - samples[0]['s']:.0f}{last['phase'][0]}", shown)


def print_profile(names: list[str], lines: int) -> None:
    """Core-seconds while rollouts play, which leaves out the pause and the resume."""
    programs, roots, packages = (defaultdict[str, float](float) for _ in range(3))
    each = 1 / PERF_HZ / len(names)
    for phase, role, stack in itertools.chain.from_iterable(map(read_work, names)):
        if phase not in PLAY:
            continue
        of_go = [name for name in stack if "." in name and not PLUMBING.match(name)]
        if role == "programs":
            text = " ".join(stack)
            programs[next((work for work, pattern in KERNEL_WORK.items() if re.search(pattern, text)), "user")] += each
        elif role == "daemon" and of_go:
            roots[re.sub(r"[(*)]|\.func.*", "", of_go[-1])] += each
            for package in {name.partition(".")[0] for name in of_go} - SYSTEM_CALLS:
                packages[package] += each
    print("programs:", listed(programs, 9))
    print("the daemon, by package with all that it calls:", listed(packages, lines))
    print("by goroutine:", listed(roots, lines))


def print_tree(name: str, wanted: str, phases: list[str], least: float) -> None:
    stacks = [
        [re.sub(r"[(*)]", "", function) for function in reversed(stack) if not PLUMBING.match(function)]
        for phase, role, stack in read_work(name)
        if role == wanted and phase in phases
    ]

    def show(some: list[list[str]], depth: int, indent: int) -> None:
        callees = defaultdict[str, list[list[str]]](list)
        for stack in some:
            if len(stack) > depth:
                callees[stack[depth]].append(stack)
        for function, beneath in sorted(callees.items(), key=lambda item: -len(item[1])):
            if len(beneath) < least * PERF_HZ:
                break
            # Of a chain of calls that pass on nearly all of their time, only the last is shown.
            last = depth
            while True:
                onward = Counter(stack[last + 1] for stack in beneath if len(stack) > last + 1).most_common(1)
                if not onward or onward[0][1] < 0.93 * len(beneath):
                    break
                last, function = last + 1, onward[0][0]
            first = beneath[0][depth]
            print(" " * indent + f"{len(beneath) / PERF_HZ:.1f}", first, *([">", function] if last > depth else []))
            show([stack for stack in beneath if stack[last : last + 1] == [function]], last + 1, indent + 1)

    print(f"{wanted}: {len(stacks) / PERF_HZ:.1f}")
    show(stacks, 0, 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=("watch", "table", "timeline", "profile", "tree"))
    parser.add_argument("names", nargs="+")
    parser.add_argument("--lines", type=int, default=36)
    parser.add_argument("--role", default="daemon", choices=(*ROLES, "programs", "init"))
    parser.add_argument("--phases", nargs="+", default=list(PLAY))
    parser.add_argument("--least", type=float, default=3, help="the fewest core-seconds that a tree shows")
    args = parser.parse_args()
    if args.action == "watch":
        name, disk, driver = args.names
        watch(name, Path(disk), int(driver))
    elif args.action == "table":
        print_machine(args.names[0])
        print_waits(args.names[0])
    elif args.action == "timeline":
        print_timeline(args.names[0])
    elif args.action == "tree":
        print_tree(args.names[0], args.role, args.phases, args.least)
    else:
        print_profile(args.names, args.lines)


if __name__ == "__main__":
    main()
