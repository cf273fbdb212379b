# A rig for the full host

**The problem.** A full `weight` run takes 32 cores for 8 minutes, and its floor as long again. Its group wait went from 5 to 10 times the floor between seeds,
and no report said how fast the disk was. A prototype showed that a quarter of the job on 8 cores collapses in the same way once the disk is capped.
It needed a patched driver, so it could not be run on a new commit.

**The choice.** `scripts/host-rig.sh` puts `performance.sh run` into cgroups of its own, so starting and stopping a cluster is written once.
The patch became two flags of the driver, `--interval` and `--hurry`, which the report notes. Patching the driver at build time would have broken at its next change.

**First results,** at b829c30a, on 8 cores of an idle EPYC VM. One run each, of the prototype's seed 731502846, whose floor's p99 was 2.32 s.
Both had 248 correct rollouts, no wrong answer and no `Interrupted`. The prototype's figures, of 4cffd5c6 on a shared machine, are in brackets.

| | Fast disk | Slow disk |
|---|---|---|
| The disk's speed: write; read, MiB/s | 2,097; 2,640 | 165; 164 |
| Worst group, s | 4.5 (4.1) | 25.1 (25.8) |
| **Over the floor** | **1.94** (1.67) | **10.8** (10.5) |
| Read; written, GiB | 27.6; 17.5 (27; 17) | 29.9; 17.8 (29; 18) |
| Pause; resume, s | 8.1; 4.1 (10.5; 4.7) | 51.5; 9.7 (48; 10) |
| Hosts' CPU, s | 731 (711) | 786 (763) |
| Stolen, s | 0.3 | 0.3 |

**What differs from the prototype.**
- The ratio is not scaled by the programs' user time. That allowed for a shared machine's drift, and needed the floor to log every call. Use an idle machine.
  One run cannot say whether 1.94 against 1.67 comes from that, from the code or from chance.
- There is no table of each call beside the floor's, and no profile.
- The driver is in the cgroups too, so the ceiling is 24 GiB in place of 23.

**What the cap misses.** Cgroup v1 does not charge background write-back. During the rollouts that was 12 MiB on the fast disk, and 1.1 GiB of 18.9 on the slow one.
While tasks were prepared it was over 5 GiB. A change that moves writes into the page cache would seem to gain, so read `device_written_mib` beside `written_mib`.
Reads and writes are also capped apart, where a real disk may share one budget.

## Using it
`scripts/host-rig.sh` runs a quarter of `weight` in five minutes, at the full load for each core: 12 tasks, 8 cores, hosts of 4.5 GiB, a directory as the store, and no probes.
It needs root and cgroup v1, and compares builds; it meets no gate.

    scripts/host-rig.sh prepare
    scripts/host-rig.sh floor 7                     # once for each seed and machine
    BINARY=old/forkyard scripts/host-rig.sh slow 7  # a disk of 160 MiB/s each way; or `fast`
    python3 scripts/host_timeline.py LOGS

On 32 cores, `CORES=0-31 TASKS=24 INTERVAL=1s FASTER=2 MEMORY=8704MiB` gives the full load for half as long.
A run prints JSON. `times_the_floor` is the worst group's wait over the floor's, and `rollouts` and `phases` have disk and CPU use. Cgroup v1 neither counts nor caps background write-back.
