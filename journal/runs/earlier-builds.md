# Figures and checks of earlier builds

The manual gives only the figures of current code. These tables and accounts stood in it until the manual was rewritten, and are kept here as they were. "Now" means the commit that each table names.

## One host
### Since 0.2.0
On a full host, groups wait less than in 0.2.0, and a pause is shorter. A resume is longer, as it now fetches the memory that sandboxes have changed. The CPU for a rollout is about the same.

| Three alternating pairs of runs | 0.2.0 | 338af04a |
|---|---|---|
| Group wait p99, s (3.3 with no sandbox) | 18.2, 22.9, 21.8 | 5.6, 14.5, 7.2 |
| Pause all, s | 16.9, 17.5, 22.4 | 13.6, 15.5, 15.0 |
| Resume all, s | 9.1, 8.7, 10.4 | 10.1, 13.3, 10.6 |
| Fork 16 p99, s | 2.3, 7.2, 3.0 | 0.6, 1.6, 1.2 |
| Correct rollouts per core-hour | 1,022, 974, 949 | 1,064, 935, 1,022 |
| Core-seconds that were stolen from the VM | 23, 82, 373 | 17, 358, 72 |

Each run was `scripts/performance.sh where COMMIT ceph-in-ram 47 2742857622 --hurry`, which also prints where the time went. That one seed also guided the work, and such VMs have disks of over 2 GB/s.
The host has no spare cores at its peak, so stolen CPU hurts it: a run that lost 2,300 core-seconds had a p99 of 71 s. [The journal](host-table.md) has every run. The tables below are of earlier builds.

### Every gate
Each figure is from an AMD EPYC VM of 32 cores and 128 GiB with cgroup v1, which ran nothing else. No run had a wrong answer, a failed rollout or an `Interrupted`.
Commas separate runs. A part's heading names the commit that "Now" was measured on; the three differ only in fixes for overload and faults.

| | Bar | 4cffd5c6 | Now | |
|---|---|---|---|---|
| **A full host** (0fe06602) | | | | |
| Group wait p50, s | | 15.2, 35.2, 26.8 | 8.7, 22.0, 12.4 | |
| p99, s | | 22.9, 43.9, 37.1 | 12.1, 27.6, 18.0 | |
| p99 over the floor's | 1.5 | 6.2, 12.8, 8.9 | 3.3, 8.1, 4.3 | missed |
| Pause all, s | 10 | 25.0, 20.9, 23.3 | 18.5, 19.0, 16.1 | missed |
| Resume all, s | 6 | 11.4, 11.1, 13.4 | 9.0, 8.9, 9.0 | missed |
| Correct rollouts per core-hour | 1.5x the old | 920, 855, 869 | 973, 923, 981 | missed |
| The whole run's disk reads, MiB a rollout | 70 | 97, 97, 96 | 90, 84, 90 | missed |
| its writes | 45 | 80, 78, 73 | 72, 75, 68 | missed |
| Resume resident p99, ms | 50 | 251, 2124, 3102 | 188, 1483, 510 | missed |
| parked | 50 | 1739, 3041, 2937 | 1309, 1369, 1614 | missed |
| cold | 50 | 6754, 8711, 8003 | 3479, 6299, 2725 | missed |
| Fork 16 p99, ms | 100 | 5451, 23976, 8287 | 3277, 17337, 2908 | missed |
| Snapshot stopped p99, ms | 10 | 119, 98, 136 | 91, 90, 190 | missed |
| acknowledged p50, ms | 50 | 172, 169, 178 | 137, 156, 126 | missed |
| RAM of an idle fork, MiB | 2; 1.5 | 1.88, 2.09, 2.19 | 1.96, 1.87, 1.86 | **met**; missed |
| Stored over live bytes | 1.3 | 1.01, 1.02, 1.01 | 1.01, 1.02, 1.01 | **met** |
| The VM's wait for its host's CPUs, s | | 109, 76, 85 | 33, 21, 9 | |
| Group wait p99 over the floor's, with 40 GiB (a86d50cf) | 1.25 | | 2.9 | missed |
| **`chain`** (d447abb7) | | | | |
| Resume at depth 200; 1,000, over depth 1 | 1.2 | 1.03; 1.04 | 1.04; 1.00 | **met** |
| 4 KiB into 1 GiB: fetched; stored, MiB | 3 | 669; 0.02 | 669; 0.02 | missed then, and [met with clones](../cloned-files.md#the-gate); **met** |
| **An idle host** (a86d50cf), ms until answered | | | | |
| CPU of a start, over that of `bash -c :` | 13 | 29 | 26 | missed |
| Fork 1; fork 16, p50 | 15; 45 | 31; 113 | 32; 102 | missed |
| Resume resident; parked, p99 | 10; 22 | 16; 40 | 14; 45 | missed |
| Resume cold, p99 | 50 | 111 | 89 | missed |
| Snapshot stopped, p99; acknowledged, p50 | 8; 40 | 23; 86 | 18; 67 | missed |
| Command `:`, p50 | 2.5 | 5.3 | 6.3 | missed |
| `git status` of 4,000 directories: branch; resume, over a fork | 1.3 | 7.4; 7.4 | 1.0; 1.0 | **met** |
| GETs for each light sandbox of a cold batch | 1.5 | 3.2 | 0.21 | **met** |
| A browser and a database: start; second snapshot | 150; 250 | | 199; 496 | missed |
| Cold `import pandas`, if the parent had imported it: s; GETs | 1.5; 60 | | 0.8; 23 | **met** |
| if it had not | 1.5; 60 | | 1.6; 57 | missed; **met** |
| **Real projects** (d447abb7), over a container | | | | |
| `zod` | 1.2 | 1.08 | 1.18 | **met** |
| `django`; `ripgrep` | 1.2 | 3.6; 1.7 | 1.8; 1.8 | missed |
| `database`; `browser` | 1.2 | 2.7; 5.4 | 2.7; 4.2 | missed |
| **Clients** (d447abb7) | | | | |
| Calls a second from one Python process | 10,000 | | 9418, 9475, 10030 | missed |
| A gateway's CPU for a call, ms | 0.1 | | 0.29, 0.27, 0.27 | missed |
| What docker-py adds to a command, ms | 2 | | 8.0, 7.5, 7.5 | missed |
| `fork(files=)` of 100; 100,000 files, ms | No growth | | 26; 31 | nearly |

No store is near enough for a cold resume in 50 ms: seven of its GETs come one after another, and the rest takes about 50 ms.

### Methods
- **A full host:** `scripts/performance.sh run COMMIT ceph-in-ram weight 47 SEED`, with the commits in turn, on seeds 3132667432, 2866798921 and 1509038748. There are two hosts of 16 GiB. Ceph keeps three copies on tmpfs, and shares the cores.
  p99 of group wait is the worst group, and a probe has 170 samples a run. The floors, 3.7, 3.4 and 4.1 s, each ran alone on another VM of the same kind. Earlier builds were measured on these seeds too.
  The disk wrote 0.7 GB/s and read 2.2. The host [collapses for some seconds](../full-host-again.md#where-the-time-goes-now) when that is spent, so runs vary widely. The one run with `MEMORY=40GiB` was disturbed by other tenants.
- **`chain`:** `scripts/performance.sh run COMMIT directory chain 1 SEED`, once, on 8 cores.
- **An idle host:** `taskset -c 0-4 go test ./test/cost -bench Idle -benchtime 40x` runs the client, gateway, etcd and one host on 5 cores. Its store takes 2 ms for a GET and 6 for a PUT.
  Figures are the middle of three runs in turn, and p99 is the slowest of 40. `git status` and the batch had one run of five rounds. The browser is `go test ./internal/sandbox -run none -bench Start/browser`, with no cluster.
- **`pandas`:** `scripts/performance.sh cold COMMIT`, once, on 8 cores, with 30 ms added to each request. Warm it takes 0.35 s.
  From a store that is over 10 ms away a host reads whole packs where that saves requests, and so up to 1.7 times the bytes ([how](../distant-store.md)).
- **Real projects:** `forkyard bench real`, once, on a host of 64 GiB with a directory as the store.
- **Clients:** `go run ./scripts/calls`, and `scripts/trainer-costs.py` on 8 cores. docker-py's `exec_run` alternated with the SDK's `exec`.

`scripts/performance.sh steps 4cffd5c6 0fe06602` lists a whole comparison's commands, which follow its `prepare`. The journal has [every run](every-gate.md), and [those of `weight`](main-job-runs.md).

### Beside the baseline
The baseline, 87116c2, cannot start a sandbox on these kernels. 6b8de5c, 15 commits later, can, but does not finish 47 tasks. These are single runs of `weight` with 12.

| | 6b8de5c | d447abb7 |
|---|---|---|
| Group wait p99, s | 32.3 | 6.4 |
| Pause all; resume all, s | 7.2; 1.8 | 5.4; 3.3 |
| Correct rollouts per core-hour | 527 | 752 |
| Resume p99, ms: resident; parked; cold | 47; 122; 480 | 93; 720; 1099 |
| Fork 16 p99, ms | 351 | 1122 |

### Beside runc
A Python process with a heap of 128 MiB, on 5 cores; medians of five rounds in turn, at a86d50cf. A start takes 17 ms, where runc 1.4.1 takes 52, and a command 6.9 against 25.

CRIU has not run beside this code. Beside [an earlier build](every-gate.md#runc-and-criu), on a busy machine, it took five to seven times as long for a first restore, and three times as long for a second snapshot. Its first snapshot was 40% quicker.

### What safety costs
Unless its host knows its [shape](../../docs/process-state.md), each snapshot, pause and park includes a [trial restore](../trial-restore.md#cost): 15 ms for a Python, and 120 to 160 ms for 50 processes.
[Stubs](../stubs-at-exec.md#cost) add 0.66 ms and 96 KiB to each `exec`. Only a third of etcd's quota is usable, and a sandbox can take a quarter more of its host's disk.
[The journal](what-fixes-cost.md) lists the rest.

### Not measured on this code
The rig's slow disk, Ceph on real disks, real programs on a full host, neighbours beside offenders, and [gVisor](performance-before-the-pager.md).

Nor were more tasks. At a quarter of the size (95cd327; 8 cores, 4.5 GiB, a disk of 375 MiB/s, no probes), group wait p99 was 3 s at the profile's load, 21 s at 1.5 times that, and 237 s at three times.
Correct rollouts a minute were 54, 71 and 73, and none failed.

## Many hosts
### Real sandboxes
These are single runs of `forkyard bench breadth` on AMD EPYC virtual machines, with Ceph at three copies and three etcd members. Four hosts share each machine of 4 cores and 16 GiB, and the network is a tunnel that uses those cores.
[deploy/fleet](../../deploy/fleet/README.md) starts such a cluster. [reports/](reports) has the raw figures, and [the journal](breadth-runs.md) every run.

| | Gate | 40 hosts, two runs at 74d62f3 | 400 hosts, at 6a211ed |
|---|---|---|---|
| Rollouts; failed; wrong answers | | 44,634; 0; 0 | 446,178; 0; 0 |
| Group wait p99 | | 1.04; 0.92 s | 3.94 s |
| Resume p99, resident | 50 ms | 68; 53 ms | 193 ms |
| Resume p99, parked | 50 ms | 117; 93 ms | 221 ms |
| Resume p99, cold | 50 ms | 254; 268 ms | 783 ms |
| Storm | 3 s | 3.6; 3.2 s | 8.2 s |
| Storm's reads over need | 1.5x | 1.21x; 1.10x | 1.11x |
| Pause everything | 60 s | 44; 35 s | 264 s |
| Resume everything | 60 s | 67; 54 s | 130 s |
| Stored over live | 1.3x | 1.07x; 1.07x | 1.11x |
| Group wait p99 with a host's machine and a twelfth of the store cut off | 2x | 1.40x, in one run | Not run |

The pause at 400 hosts went at the pace of Ceph's slowest disk. The storm and the resume were held by the hosts' CPU, at 830 sandboxes a core.

The run on 200 hosts was slower than both columns. Its hosts were pinned to one core each, and the machines' own agent took 10 to 20% of those. It had 223,092 rollouts, and 10,830 interrupted commands.
Its group wait was 8.6 s at p99, and the storm, the pause and the resume took 9.7, 105 and 198 s.

### The control plane
A [paper host](../paper-hosts.md) is the host's own code, with sandboxes that run nothing, save a few bytes and answer each command with 1 KiB. Gateways, the janitor and etcd are real.
The driver checks every answer, and lists all sandboxes after each batch. Run it before a change to the ledger or the gateway:

    make scale                                                             # 300,000 on 400 hosts
    make scale SCALE='-hosts 1000 -live 1000000 storm fill pause resume'   # needs about 16 GiB
    make scale SCALE='-rate 5000 -rollouts 500 storm calls+churn'          # commands beside rollouts

[test/scale](../../test/scale/main.go) says how to spread it over machines.

#### On five cores
Every role, with one etcd member, shares five idle cores. These are [three runs](every-gate.md#the-control-plane) at d447abb7, of 300,000 sandboxes on 400 hosts. The hosts take most of the CPU, which on real machines is their own.

| | Seconds | Aim | Median seconds of CPU: etcd; gateway; all hosts |
|---|---|---|---|
| 2,000 forks of 16 | 1.3 to 1.6 | 1.2 | 1.4; 2.5; 2.2 |
| Pause by label | 19.9 to 26.4 | 12 | 21; 9; 63 |
| Resume by label | 9.1 to 14.0 | 10 | 12; 9; 23 |

The slowest renewal took 4.2 s, and no term ran out. In one run of a million on 1,000 hosts, the pause took 98 s and the resume 50, where the aims are 40 and 35.
There 292 renewals were late, and the slowest took 11.4 s, where the aim is 1.

A child of a fork of 16 takes 85 bytes of etcd, and about 400 at a depth of 200, until it [splits from its group](../group-records.md). A pause and a resume each add 260 bytes of history.
etcd's quota must still have room for a record each.

#### On nine machines
These are single runs at about 592d31d1, with a million sandboxes on 1,000 paper hosts and TLS between all roles. etcd has three members of 6 cores, and gateways and hosts 16 cores each.
[The journal](three-members.md) has each run, and those that failed.

| | Result | Slowest renewal, of a term of 5 s |
|---|---|---|
| 2,000 forks of 16; all the million | 0.5 s; 16 to 18 s | 1.0 s |
| 30,000 commands a second | Kept up, with a p99 of 2.3 s | 2.6 s |
| The same, beside 3,000 rollouts a second | 25,100 a second, with the gateways' cores full | 1.9 s |
| The same, and etcd's leader killed | 23,700 a second; the slowest took 9.6 s | 3.3 s |
| Pause by label | 71 to 82 s | 4.5 s |
| Resume by label | 40 s; 43 s with the leader frozen for 15 s | 4.4 s |

No term ran out in these. The one pause across a killed leader was stopped unfinished after 180 s, with the rig's store saturated. etcd held 660 MB after a preemption.

## Process state
These were last run in full before the restore was rewritten for speed.

| Check | Result |
|---|---|
| [`make torture`](../programs.md): 31 real programs | No difference, refusal or retry in 13,950 captures and restores |
| [`make zdtm`](../zdtm.md): 250 of CRIU's tests | Across a fork, 248 passed and one was refused. One was wrong, and [has since passed alone](../bugs/fdinfo-numbers.md). |
| [`make parity`](../parity.md): about 15,800 tests of ten projects | 8 differ from a container, and 2 more under captures |

## The promises
A promise "holds" only in that no recorded call broke it. [The journal](promise-runs.md) has every run.
**No full run of `make promises` has been clean:** each has met known issues.

[The last independent check](check-of-fa0a53cc.md#the-final-code) was of this release's programs, on one machine, with a checker of its own. In 35,328 calls under 337 faults it found no wrong byte, lost save or second copy.
Of 219 promises, 175 held, 39 held in part, and **five were broken,** by the known FN-1 to FN-3, KN-4 and CHK-21. Six of its 69 failovers took over 20 s, five of them beside an outage.
**`make promises`, `faults-slow`, `torture`, `random` and `parity` have not run whole on this release.** In [an earlier check](check-of-0fe06602.md) the last two failed.

The largest on many machines (16, with 156 faults and 226,716 calls) was of older code. It found no wrong byte, lost save or second copy, but **12 of its 41 failovers took over 20 s.**
[The latest](forty-hosts.md#the-promises), on 40 hosts under a light load, found no violation in 68,104 calls. Its eight failovers took 13 to 16 s. It was not an independent check, and its record was not kept.

## Neighbours
`go test ./test/attack -run '^$' -bench Neighbours -benchtime 1x` runs the smoke profile beside hogs of memory, disk, processes, CPU and output. The bar is a p99 at most doubled; [every answer was right](neighbour-runs.md).
These figures are of an early build. On 32 idle cores, [group wait](../../docs/bench.md) meets it (1.5 to 1.7 times), but **five of 17 kinds of call do not:** resident resumes (6.3 times, to 139 ms), parked (2.6) and cold ones (2.4), git (2.5) and a fork's first answer (2.2).
On 8 saturated cores group wait misses too (1.8 to 2.7), and a trivial call takes 130 to 330 ms.

## Listings and collection
A listing of a million sandboxes took 28 s on the nine machines, and 73 s in the clients' pages of 1,000. At 400 hosts, `gc` and a quick `fsck` took 161 s together on four janitors.
