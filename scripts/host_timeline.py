"""Prints a run of host-rig.sh as a table of the disk, the cores, the busier host's memory, and the calls."""

import argparse
import json
import re
import statistics
from datetime import datetime
from pathlib import Path
from typing import Any

HEADER = (
    "s,phase read written|services sandboxes busy|heap bases cache kernel|private cache kernel|all|calls read ask grade"
)
CALL = re.compile(r"^(.{19}) DEBUG call .* kind=(\w+) took=([\d.]+)", re.MULTILINE)


def seconds(stamp: str) -> float:
    return datetime.strptime(stamp + "Z", "%Y/%m/%d %H:%M:%S%z").timestamp()


def read_calls(run: Path) -> list[tuple[float, str, float]]:
    """When each ended, counted from the first fork, its kind, and its ms."""
    log = next(run.glob("rig/*[0-9].log")).read_text()
    began = seconds(next(line for line in log.splitlines() if "INFO forking" in line)[:19])
    return [(seconds(stamp) - began, kind, float(took)) for stamp, kind, took in CALL.findall(log)]


def memory(sample: dict[str, Any]) -> list[list[float]]:
    parts = sample["memory_mib"]
    host = max((name.split("/")[0] for name in parts), key=lambda host: parts[host + "/sandboxes"]["rss"])
    ours, theirs = parts[host + "/services"], parts[host + "/sandboxes"]
    columns = [
        [ours["rss"], ours["shmem"], ours["cache"] - ours["shmem"], ours["kernel"]],
        [theirs["rss"], theirs["cache"], theirs["kernel"]],
    ]
    return [[mib / 102.4 for mib in column] for column in [*columns, [sum(map(sum, columns))]]]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="The units are MiB/s, cores, tenths of a GiB, and median ms."
    )
    parser.add_argument("run", type=Path, help="the directory that the run's line names as its logs")
    parser.add_argument("--every", type=float, default=5, help="seconds")
    args = parser.parse_args()
    lines = (args.run / "samples.jsonl").read_text().splitlines()
    samples = [sample for sample in map(json.loads, lines) if sample["phase"] != "prepare"]
    calls, began, last = read_calls(args.run), samples[0]["s"], samples[0]
    print(HEADER)
    for sample in samples:
        if (span := sample["s"] - last["s"]) < args.every:
            continue
        ended = [call for call in calls if last["s"] <= began + call[0] < sample["s"]]
        medians = [
            statistics.median([ms for _, k, ms in ended if k == kind] or [0]) for kind in ("read", "ask", "grade")
        ]
        groups = ("read_mib", "written_mib"), ("services_cpu_s", "sandboxes_cpu_s", "busy_s")
        columns = [[(sample[key] - last[key]) / span for key in keys] for keys in groups]
        columns += [*memory(sample), [len(ended) / span, *medians]]
        print(
            f"{sample['s'] - began:.0f}{sample['phase'][0]}", "|".join(" ".join(f"{n:.0f}" for n in c) for c in columns)
        )
        last = sample


if __name__ == "__main__":
    main()
