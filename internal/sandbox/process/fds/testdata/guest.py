"""Runs one case: guest.py NAME. With no name, lists them.

A case sets something up, yields, and then checks it. At the yield the guest waits for /tmp/go,
and is captured and restored meanwhile.
"""

import os
import sys
import time

import files
import leftovers
import memorydir
import objects
import pipes
import procfiles
import queued
import rare
import reopening
import sockets
import strays
import terminals
import waiting

MODULES = files, leftovers, memorydir, objects, pipes, procfiles, queued, rare, reopening, sockets, strays, terminals, waiting
CASES = {
    f"{module.__name__}.{name}": case
    for module in MODULES
    for name, case in vars(module).items()
    if name.startswith(("keeps_", "refuses_"))
}


def descriptors():
    """What every case must keep: numbers and flags."""
    found = {}
    for name in os.listdir("/proc/self/fd"):
        try:
            with open(f"/proc/self/fdinfo/{name}") as info:
                flags = int(info.read().split("flags:")[1].split()[0], 8)
        except FileNotFoundError:
            continue
        found[name] = oct(flags & ~(0o100000 | os.O_NOFOLLOW | os.O_TMPFILE))  # O_LARGEFILE
    return found


def main(name):
    os.makedirs("/tmp/case")
    os.chdir("/tmp/case")
    case = CASES[name]()
    next(case)
    before = descriptors()
    os.mkdir("/tmp/ready")
    while not os.path.exists("/tmp/go"):
        time.sleep(0.005)
    assert descriptors() == before, (descriptors(), before)
    next(case, None)
    print("passed")


if __name__ == "__main__":
    if len(sys.argv) > 1:
        main(sys.argv[1])
    else:
        print(*CASES)
