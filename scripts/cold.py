"""Times ordinary commands in a fork on a cold host, and prints a line of JSON for each.

Its arguments are a directory that has pandas and sympy, and the address of scripts/distant, which counts every
role's reads of the store. It needs a cluster to itself.
"""

import json
import subprocess
import sys
import tempfile
import time
import urllib.request

from forkyard import Client, Sandbox

IMPORT = "cd /root/packages && python3 -c 'import pandas'"
# What the parent has done before its snapshot, and then what its child does first.
CASES = {
    "imported before": (IMPORT, IMPORT),
    "compiled by its first import": (f"find /root/packages -name '*.pyc' -delete; {IMPORT}", IMPORT),
    "never imported": ("true", IMPORT),
    "grep": ("true", "grep -rc zzzz --include='*.py' /root/packages/sympy | wc -l"),
    "one file": (IMPORT, "cat /root/packages/pandas/core/frame.py | wc -l"),
}


def reads(proxy: str) -> tuple[int, int]:
    with urllib.request.urlopen(f"http://{proxy}/_reads") as reply:
        count, size = map(int, reply.read().split())
    return count, size


def timed(box: Sandbox, command: str) -> float:
    began = time.monotonic()
    result = box.exec(command, timeout=120)
    if result.exit_code != 0:
        sys.exit(f"{command}: {result.stderr}")
    return round(time.monotonic() - began, 2)


def main(packages: str, proxy: str) -> None:
    with Client() as yard, tempfile.NamedTemporaryFile() as archive:
        subprocess.run(["tar", "-cf", archive.name, "-C", packages, "."], check=True)
        for case, (before, command) in CASES.items():
            with yard.create("base") as parent:
                parent.upload(archive.name, "/root/packages.tar")
                timed(parent, "cd /root && mkdir packages && tar -xf packages.tar -C packages && rm packages.tar")
                timed(parent, before)
                snapshot = parent.snapshot()
            subprocess.run(["forkyard", "evict"], check=True, stdout=subprocess.DEVNULL)
            with snapshot.fork(1)[0] as child:
                count, size = reads(proxy)
                cold, warm = timed(child, command), timed(child, command)
                after = reads(proxy)
            snapshot.delete()
            gets, mib = after[0] - count, (after[1] - size) >> 20
            print(json.dumps({"case": case, "cold_s": cold, "warm_s": warm, "gets": gets, "mib": mib}), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
