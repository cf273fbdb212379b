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

**What the first cap missed.** Cgroup v1 does not charge background write-back. During the rollouts that was 12 MiB on the fast disk, and 1.1 GiB of 18.9 on the slow one.
While tasks were prepared it was over 5 GiB. A change that moves writes into the page cache would seem to gain, so read `device_written_mib` beside `written_mib`.
Reads and writes are also capped apart, where a real disk may share one budget.

## A disk like the real one
The full-size machine's disk takes 1,300 MiB/s for about 8 GiB, and then 320. A fixed cap of 160 MiB/s had no burst, and was twice too generous for a quarter of the job.
The rig's disk now takes a burst of 2 GiB and then 80 MiB/s, and the burst refills at that speed. Reads have a budget of their own, four times as large.

| Option | Outcome |
|---|---|
| Change the cgroup's cap as the burst is used up | Rejected. Write-back and the journal would still escape it, so a change that only moves writes into the page cache would seem to gain. |
| Cap a loop device in the root cgroup, which write-back belongs to | Rejected. The rig would change a cgroup that is not its own. |
| A loop device on a file that a small FUSE server slows down | **Used** (`scripts/slowdisk`). All that reaches the device is slowed and counted, and the slice's OSDs use it too. |

Set to a burst of 128 MiB, 20 MiB/s of writes and 80 of reads, it sustained 20.0 of direct writes, 18.7 of buffered ones with their `fsync`, and 81.9 of reads. Without a cap it read 1,040 MiB/s.
A read of 4 KiB took 92 µs on a busy machine. Its server takes CPU time, so it runs on the cores that the job does not have.

The store is no longer on the slow disk, as the full-size runs keep Ceph in memory. etcd is on it, as it is in those. So the figures above do not compare with new ones.
Each slow run measures its disk for 20 s first, and the report states the result.

## Using it
`scripts/host-rig.sh` runs a quarter of `weight`, at the full load for each core: 12 tasks, 8 cores, hosts of 4.5 GiB, a directory as the store, and no probes.
It needs root and cgroup v1, and compares builds; it meets no gate. The first run of a seed also measures its floor.

    scripts/host-rig.sh slow 7                      # or `fast`
    BINARY=old/forkyard scripts/host-rig.sh slow 7
    DISK_MIB=40 scripts/host-rig.sh slow 7          # a disk that has slowed to half
    FILE_SYSTEM=xfs SAMPLES=40 scripts/host-rig.sh slow 7
    python3 scripts/host_timeline.py LOGS

On 32 cores, `CORES=0-31 TASKS=24 INTERVAL=1s FASTER=2 MEMORY=8704MiB` gives the full load for half as long.
A run prints JSON, and then its main figures. `times_the_floor` is the worst group's wait over the floor's, and `rollouts` and `phases` have disk and CPU use. A `fast` run counts all that its disk does, so use an idle machine.
