"""Compares the CPU that a Harbor job of 16 trials takes with its install step run once, and in each trial.

usage: harbor_cost.py [ROUNDS]     against an otherwise idle cluster, which the environment names
"""

import os
import resource
import sys
import tempfile
from pathlib import Path

from harbor_tasks import NATIVE, harbor_run, write_installing_task

from forkyard import Client

INSTALL_SECONDS = 20


def cpu_seconds(yard):
    """Of the hosts with their sandboxes, and of Harbor."""
    ours = resource.getrusage(resource.RUSAGE_CHILDREN)
    return sum(host.load.cpu_us for host in yard.status().hosts) / 1e6 + ours.ru_utime + ours.ru_stime


def main(rounds):
    os.environ["HARBOR_TELEMETRY"] = "off"
    with Client() as yard, tempfile.TemporaryDirectory() as scratch:
        task = write_installing_task(Path(scratch, "task"), INSTALL_SECONDS)
        for round in range(rounds):
            for fork in ("true", "false"):
                before, jobs = cpu_seconds(yard), Path(scratch, f"{round}-{fork}")
                trials = harbor_run(task, jobs, NATIVE, "-a", "oracle", "-k", "16", "--ek", f"fork={fork}")
                rewards = [trial.reward for trial in trials]
                print(f"fork={fork}: {cpu_seconds(yard) - before:.1f} core-seconds, rewards {rewards}", flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 3)
