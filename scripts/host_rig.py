"""Runs the job of host-rig.sh in its cgroups, caps its disk, and adds what the machine did to its line of JSON."""

import argparse
import json
import mmap
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from digest import rounded

MIB = 1 << 20
# The words in the driver's log that begin each phase. "graded" is not measured.
PHASES = {
    "before": "INFO forking",
    "pause": "INFO pausing everything",
    "resume": "INFO resuming everything",
    "after": "INFO everything has answered again",
    "graded": "INFO all are graded",
}
Sample = dict[str, float]


def join(groups: list[Path]) -> None:
    for group in groups:
        (group / "cgroup.procs").write_text("0")


def rows(path: Path) -> list[list[str]]:
    return [line.split() for line in path.read_text().splitlines()]


class Disk:
    """The disk beneath a directory, as one cgroup sees it."""

    def __init__(self, directory: Path, blkio: Path) -> None:
        device = directory.stat().st_dev
        self.directory, self.blkio = directory, blkio
        self.block = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()
        if not self.block.exists():
            sys.exit(f"{directory} is not on a block device: set WORK to a directory that is")
        if (self.block / "partition").exists():
            self.block = self.block.parent
        self.number = (self.block / "dev").read_text().strip()

    def cap(self, mib: int) -> None:
        """Zero lifts the cap."""
        for way in "read", "write":
            (self.blkio / f"blkio.throttle.{way}_bps_device").write_text(f"{self.number} {mib * MIB}")

    def speed(self) -> Sample:
        """Writes and reads 512 MiB in the cgroup, past the page cache, 4 MiB at a time on 8 threads."""
        size, step = 512 * MIB, 4 * MIB
        data = mmap.mmap(-1, step)
        data.write(os.urandom(step))
        speeds = {}
        file = os.open(self.directory, os.O_RDWR | os.O_DIRECT | os.O_TMPFILE)
        os.posix_fallocate(file, 0, size)
        # In cgroup v1 a thread can join by itself.
        with ThreadPoolExecutor(8, initializer=(self.blkio / "tasks").write_text, initargs=("0",)) as pool:
            for way, move in ("write", os.pwritev), ("read", os.preadv):
                began = time.monotonic()
                moved = sum(pool.map(lambda at, move=move: move(file, [data], at), range(0, size, step)))
                os.fdatasync(file)
                speeds[f"{way}_mib_s"] = moved / MIB / (time.monotonic() - began)
        os.close(file)
        return speeds

    def sample(self) -> Sample:
        served = rows(self.blkio / "blkio.throttle.io_service_bytes_recursive")
        own = {row[1]: int(row[2]) for row in served if row[0] == self.number}
        whole = rows(self.block / "stat")[0]
        return {
            "read_mib": own.get("Read", 0) / MIB,
            "written_mib": own.get("Write", 0) / MIB,
            "device_read_mib": int(whole[2]) * 512 / MIB,
            "device_written_mib": int(whole[6]) * 512 / MIB,
        }


def sample_cpu(cpuacct: Path) -> Sample:
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    cores = [row[1:9] for row in rows(Path("/proc/stat")) if row[0] in names]
    user, nice, system, _, _, irq, softirq, steal = (
        sum(map(int, column)) / os.sysconf("SC_CLK_TCK") for column in zip(*cores, strict=True)
    )
    sample = {"busy_s": user + nice + system + irq + softirq, "stolen_s": steal}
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


def watch(job: subprocess.Popen[str], disk: Disk, args: argparse.Namespace) -> tuple[list[Sample], dict[str, int]]:
    """Samples until all are graded. Also returns the sample at which each phase began."""
    samples: list[Sample] = []
    began: dict[str, int] = {}
    with (args.out / "samples.jsonl").open("w") as out:
        while job.poll() is None and "graded" not in began:
            time.sleep(0.25)
            try:
                log = args.log.read_text(errors="replace")
                sample = {"s": time.monotonic()} | disk.sample() | sample_cpu(args.cpuacct)
                memory = sample_memory(args.memory)
            except OSError:
                continue  # the cluster is starting or stopping
            for phase in ["prepare", *(phase for phase, words in PHASES.items() if words in log)]:
                if phase == "before" and phase not in began:
                    disk.cap(args.cap_mib)
                began.setdefault(phase, len(samples))
            samples.append(sample)
            print(json.dumps(sample | {"phase": list(began)[-1], "memory_mib": rounded(memory)}), file=out, flush=True)
    disk.cap(0)
    return samples, began


def rise(first: Sample, last: Sample) -> Sample:
    return {key: last[key] - first[key] for key in first}


def summarize(samples: list[Sample], began: dict[str, int]) -> dict[str, object]:
    if "before" not in began:
        return {}
    began = began | {"graded": len(samples) - 1}
    names, marks = list(began), [samples[at] for at in began.values()]
    played = samples[began["before"] :]
    spans = [rise(first, last) for first, last in zip(played, played[20:], strict=False)]
    return {
        "rollouts": rise(played[0], played[-1]),
        "peak_mib_s": max(((span["read_mib"] + span["written_mib"]) / span["s"] for span in spans), default=0),
        "phases": {name: rise(first, last) for name, first, last in zip(names, marks, marks[1:], strict=False)},
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in "out", "log", "record", "blkio", "cpuacct", "memory":
        parser.add_argument(f"--{name}", type=Path, required=True)
    parser.add_argument("--cap-mib", type=int, required=True)
    parser.add_argument("--join", type=Path, nargs="+", required=True)
    parser.add_argument("command", nargs="+")
    args = parser.parse_args()

    disk = Disk(args.out, args.blkio)
    disk.cap(args.cap_mib)
    speed = disk.speed()
    disk.cap(0)  # tasks are prepared at full speed
    with (args.out / "digest.json").open("w+") as digest:
        job = subprocess.Popen(args.command, stdout=digest, text=True, preexec_fn=lambda: join(args.join))
        samples, began = watch(job, disk, args)
        status = job.wait()
        digest.seek(0)
        line = json.loads(digest.read() or '{"ok": false}')
    for key in "commit", "delay_ms", "times":
        line.pop(key, None)
    if line.get("ok") and line.get("floor_p99_ms"):
        line["times_the_floor"] = line["group_wait_p99_ms"] / line["floor_p99_ms"]
    line |= {"logs": str(args.out), "cores": len(os.sched_getaffinity(0)), "disk": {"cap_mib_s": args.cap_mib} | speed}
    text = json.dumps(rounded(line | summarize(samples, began)), separators=(",", ":"))
    with args.record.open("a") as record:
        print(text, file=record)
    print(text)
    return status


if __name__ == "__main__":
    sys.exit(main())
