"""Runs the job of host-rig.sh under a ceiling and on its disk, and adds what the machine did to its line of JSON."""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import rig
from digest import rounded
from rig import MIB, rows

# The words in the driver's log that begin each phase. "graded" is not measured.
PHASES = {
    "before": "INFO forking",
    "pause": "INFO pausing everything",
    "resume": "INFO resuming everything",
    "after": "INFO everything has answered again",
    "graded": "INFO all are graded",
}
MKFS = {
    "ext4": ["mkfs.ext4", "-q", "-m0", "-E", "nodiscard,assume_storage_prezeroed=1"],
    "xfs": ["mkfs.xfs", "-q", "-K"],
}
READS_OVER_WRITES = 4
Sample = dict[str, float]


def sample_disk(directory: Path) -> Sample:
    """All that the device beneath a directory has read and written."""
    device = directory.stat().st_dev
    stat = rows(Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat"))[0]
    return {"read_mib": int(stat[2]) * 512 / MIB, "written_mib": int(stat[6]) * 512 / MIB}


def sample_cpu(cpuacct: Path, cores: list[int]) -> Sample:
    busy, stolen = rig.cpu_seconds(cores)
    sample = {"busy_s": busy, "stolen_s": stolen}
    for part in "services", "sandboxes":
        sample[f"{part}_cpu_s"] = sum(int(path.read_text()) for path in cpuacct.glob(f"*/{part}/cpuacct.usage")) / 1e9
    return sample


def sample_memory(memory: Path) -> dict[str, Sample]:
    """MiB for each host's services and sandboxes."""
    found = {}
    for part in [*memory.glob("*/services"), *memory.glob("*/sandboxes")]:
        stat = {name: int(value) for name, value in rows(part / "memory.stat")}
        stat["total_kernel"] = int((part / "memory.kmem.usage_in_bytes").read_text())
        kinds = "rss", "cache", "shmem", "dirty", "kernel"
        found[str(part.relative_to(memory))] = {kind: stat[f"total_{kind}"] / MIB for kind in kinds}
    return found


def watch(
    job: subprocess.Popen[str], group: rig.Group, disk: Path, slow_down: Callable[[], None], args: argparse.Namespace
) -> tuple[list[Sample], dict[str, int]]:
    """Samples until all are graded. Also returns the sample at which each phase began."""
    samples: list[Sample] = []
    began: dict[str, int] = {}
    with (args.out / "samples.jsonl").open("w") as out:
        while job.poll() is None and "graded" not in began:
            time.sleep(0.25)
            try:
                log = args.log.read_text(errors="replace")
                sample = {"s": time.monotonic()} | sample_disk(disk) | sample_cpu(group.paths["cpuacct"], args.cores)
                memory = sample_memory(group.paths["memory"])
            except OSError:
                continue  # the cluster is starting or stopping
            for phase in ["prepare", *(phase for phase, words in PHASES.items() if words in log)]:
                if phase == "before" and phase not in began:
                    slow_down()
                began.setdefault(phase, len(samples))
            samples.append(sample)
            print(json.dumps(sample | {"phase": list(began)[-1], "memory_mib": rounded(memory)}), file=out, flush=True)
    return samples, began


def rise(first: Sample, last: Sample) -> Sample:
    return {key: last[key] - first[key] for key in first}


def peak(samples: list[Sample], key: str, seconds: float) -> float:
    """The highest rate of a figure over any such time."""
    spans = (rise(first, last) for first, last in zip(samples, samples[int(seconds * 4) :], strict=False))
    return max((span[key] / span["s"] for span in spans), default=0)


def summarize(samples: list[Sample], began: dict[str, int]) -> dict[str, Any]:
    if "before" not in began:
        return {}
    began = began | {"graded": len(samples) - 1}
    names, marks = list(began), [samples[at] for at in began.values()]
    played = samples[began["before"] :]
    return {
        "rollouts": rise(played[0], played[-1]),
        "peak_written_mib_s": peak(played, "written_mib", 10),
        "peak_busy_cores": peak(played, "busy_s", 10),
        "phases": {name: rise(first, last) for name, first, last in zip(names, marks, marks[1:], strict=False)},
    }


def measure(args: argparse.Namespace, stack: contextlib.ExitStack) -> tuple[int, dict[str, Any]]:
    """Returns the job's exit status and figures. The store is not on the slow disk, as a real one lies elsewhere."""
    data = stack.enter_context(rig.scratch(args.out / "data"))
    directory, speed, slow = data, args.out.parent / "disk.json", None

    def slow_down() -> None:
        if slow:
            slow.cap(args.disk_mib, READS_OVER_WRITES * args.disk_mib, args.burst_mib)

    if args.disk_mib:
        spare = sorted(os.sched_getaffinity(0) - set(args.cores)) or args.cores
        slow = stack.enter_context(
            rig.SlowDisk(data / "disk", args.disk_gib, stack.enter_context(rig.Group("disk", "2G")), spare)
        )
        rig.run(*MKFS[args.file_system], slow.device)
        directory, speed = stack.enter_context(rig.mounted(slow.device, data / "slow")), args.out / "disk.json"
    if not speed.exists():
        slow_down()
        rig.measure_disk(directory, speed, args.disk_test or (20 if slow else 40))
    group = stack.enter_context(rig.Group("job", args.ceiling))
    lift = contextlib.ExitStack()
    if slow:
        slow.cap(0, 0)  # tasks are prepared at full speed
        stack.enter_context(lift).callback(slow.cap, 0, 0)

    env = os.environ | {"RUN_DIR": str(directory), "STORE_DIR": str(data / "store"), "DISK_SPEED": str(speed)}
    with (args.out / "digest.json").open("w+") as digest:
        job = group.start(args.command, args.cores, stdout=digest, env=env)
        samples, began = watch(job, group, directory, slow_down, args)
        lift.close()
        status = job.wait()
        digest.seek(0)
        line = json.loads(digest.read() or '{"ok": false}')
    return status, line | {"disk": json.loads(speed.read_text())} | summarize(samples, began)


def headlines(line: dict[str, Any]) -> dict[str, object]:
    played, times = line.get("rollouts", {}), line.get("times", {})
    figures = {name: line.get(name) for name in ("ok", "wrong_answers", "interrupted_commands")}
    figures |= {"disk_mib_s": line["disk"]["sustained_mib_s"], "stolen_s": line.get("stolen_cpu_s")}
    figures |= {"written_mib": played.get("written_mib"), "read_mib": played.get("read_mib")}
    for name in "resume resident", "resume parked", "resume cold", "fork 16 until answered":
        figures[name.replace(" until answered", "").replace(" ", "_") + "_p99_ms"] = times.get(name, [None])[-1]
    rest = "peak_written_mib_s peak_busy_cores correct_rollouts_per_core_hour"
    rest += " pause_all_ms resume_all_ms group_wait_p99_ms times_the_floor"
    return figures | {name: line.get(name) for name in rest.split()}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in "out", "log", "record":
        parser.add_argument(f"--{name}", type=Path, required=True)
    for name in "disk-mib", "burst-mib", "disk-gib", "disk-test":
        parser.add_argument(f"--{name}", type=int, required=True)
    parser.add_argument("--file-system", choices=MKFS, required=True)
    parser.add_argument("--cores", type=lambda text: list(map(int, text.split(","))), required=True)
    parser.add_argument("--ceiling", required=True)
    parser.add_argument("command", nargs="+")
    args = parser.parse_args()

    rig.begin()
    with contextlib.ExitStack() as stack:
        status, line = measure(args, stack)
    if line.get("floor_p99_ms") and line["group_wait_p99_ms"] != "inf":
        line["times_the_floor"] = line["group_wait_p99_ms"] / line["floor_p99_ms"]
    last = headlines(rounded(line))
    for key in "commit", "delay_ms", "times":
        line.pop(key, None)
    text = json.dumps(rounded(line | {"logs": str(args.out), "cores": len(args.cores)}), separators=(",", ":"))
    with args.record.open("a") as record:
        print(text, file=record)
    print(text)
    rig.print_figures(last)
    return status


if __name__ == "__main__":
    sys.exit(main())
