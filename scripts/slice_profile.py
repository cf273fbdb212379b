#!/usr/bin/env python3
"""Ranks where the first host's core went in phases of `slice.py --perf`, in ms for each sandbox.

It lists programs, then goroutines' first functions, and then functions with all that they call.
"""

import argparse
import itertools
import json
import re
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

sys.dont_write_bytecode = True

import slice_figures  # noqa: E402

HEAD = re.compile(r"\s*(.*?)\s+(\d+)\s+([\d.]+):")
PLUMBING = re.compile(r"runtime\.goexit|sync\.|panics\.|errgroup|.*gowrap")


def read_stacks(data: Path) -> Iterator[tuple[float, str, int, list[str]]]:
    """Each sample's time, program, pid and functions, the innermost first."""
    command = "perf", "script", "-i", data, "-F", "comm,pid,time,ip,sym", "--no-inline"
    for block in subprocess.check_output(command, text=True, errors="replace").split("\n\n"):
        head, *frames = block.strip("\n").split("\n")
        if (found := HEAD.match(head)) and found[1] != "swapper":
            names = [frame.strip().partition(" ")[2].partition("[go.shape")[0].rpartition("/")[2] for frame in frames]
            yield float(found[3]), found[1], int(found[2]), names


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path, help="the directory with a run's logs")
    parser.add_argument("phases", nargs="+")
    parser.add_argument("--matching", type=re.compile, default="", help="count only the stacks that match")
    parser.add_argument("--lines", type=int, default=40)
    args = parser.parse_args()
    run, stacks = json.loads((args.run / "samples.json").read_text()), list(read_stacks(args.run / "perf.data"))
    for first, last in itertools.pairwise(run["samples"]):
        if first["phase"] not in args.phases:
            continue
        parts = {pid: part for part, pid in first["hosts"][0]["pids"].items()}
        each = 1000 / slice_figures.PERF_HZ / slice_figures.sandboxes_in(run, first["phase"]) * len(first["hosts"])
        programs, roots, functions = (defaultdict[str, float](float) for _ in range(3))
        for at, command, pid, names in stacks:
            program = parts.get(pid, re.sub(r"[\d/:]+", "", command))
            if not (first["at"] <= at < last["at"] and args.matching.search(";".join([program, *names]))):
                continue
            programs[program] += each
            of_go = [name for name in names if "." in name and not PLUMBING.match(name)]
            if pid in parts and of_go:
                roots[of_go[-1]] += each
            for name in set(names):
                functions[name] += each
        print(f"== {first['phase']}: {last['at'] - first['at']:.1f} s, {sum(programs.values()):.1f} ms each")
        for table, most in (programs, 9), (roots, args.lines // 2), (functions, args.lines):
            ranked = sorted(table.items(), key=lambda item: -item[1])[:most]
            print("; ".join(f"{name} {ms:.2f}" for name, ms in ranked), end="\n\n")


if __name__ == "__main__":
    main()
