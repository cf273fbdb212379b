# Every gate, beside 4cffd5c6, the baseline and runc

Three AMD EPYC VMs of 32 cores and 128 GiB, one after another, each of which ran nothing else. *Stolen* is how long a VM's cores waited for its machine's. Every run is here.
The first VM had d447abb7, and the second a86d50cf, with Linux 6.18. The third had 0fe06602, for [the full `weight`](main-job-runs.md).
Between these commits the product changed only in turns on an overfull host, tries at etcd, `doctor`'s patience, and a witness's deletion.
No run gave a wrong answer or an `Interrupted`.

## An idle host
`FORKYARD_BINARY=... taskset -c 0-4 go test ./test/cost -bench Idle -benchtime 40x`, alone and in turn, with under 0.5 s stolen. The slowest of 40 stands in for p99.

| ms | 4cffd5c6: p50 | slowest | a86d50cf: p50 | slowest |
|---|---|---|---|---|
| B, the CPU of `bash -c :` | 1.38, 1.42, 1.31 | | 1.22, 1.23, 1.53 | |
| CPU of a start, in a fork of 16 | 41, 38, 38 | | 32, 36, 40 | |
| Command `:` | 5.3, 5.6, 5.3 | 7.3, 8.1, 7.6 | 4.8, 6.3, 7.3 | 6.8, 8.3, 9.7 |
| Fork 1 | 34, 31, 31 | 42, 37, 38 | 30, 32, 39 | 36, 40, 47 |
| Fork 16 | 120, 111, 113 | 144, 128, 140 | 91, 102, 114 | 110, 130, 154 |
| Destroy 16 | 21, 20, 20 | 114, 27, 27 | 9, 10, 12 | 15, 16, 21 |
| Resume resident | 11.9, 13.3, 13.0 | 16, 17, 16 | 9.7, 12.1, 13.0 | 11, 14, 18 |
| parked | 37, 31, 33 | 46, 39, 40 | 37, 31, 36 | 45, 41, 46 |
| cold, the first time | 85, 87, 101 | 111, 105, 118 | 68, 67, 76 | 86, 89, 96 |
| cold, again and again | 89, 86, 84 | 103, 101, 101 | 75, 76, 70 | 88, 87, 105 |
| Snapshot stopped | 13.5, 16.5, 15.1 | 23, 25, 22 | 15.3, 11.7, 15.1 | 18, 16, 22 |
| acknowledged | 78, 88, 86 | 94, 117, 98 | 67, 56, 70 | 87, 69, 91 |

At p50 only cold resumes, acknowledged snapshots and destroys are better in every run. A command is slower in two runs of three.

The next four ran once, side by side, on five cores each (eight for `pandas`).

| | 4cffd5c6 | a86d50cf |
|---|---|---|
| `Idle/repository`, ms, p50 (slowest of 5): fork; branch; resume | 143 (762); 1,057 (1,162); 1,058 (1,121) | 149 (158); 142 (755); 143 (169) |
| `Idle/batch`: GETs for each; pause; resume of 32, ms | 3.2; 450; 223 | 0.21; 397; 257 |
| `Start/browser` in internal/sandbox, three means of 10, ms: fork; until answered; second snapshot | Has no such benchmark | 199, 196, 201; 403, 399, 431; 531, 493, 496 |
| `performance.sh cold`, s and GETs: imported before; compiled by that import; never imported | Not run | 0.79, 23; 1.43, 40; 1.60, 57 |

## Real projects
`forkyard bench real --seed 1482127249`, once each, with d447abb7's driver: groups of 16, 32 cores, a host of 64 GiB, and a directory as the store. All 1,152 answers of each were right. Stolen: 4 and 19 s.

| Over the container (the calls alone) | 4cffd5c6 | d447abb7 | Snapshot; pause; resume, ms: 4cffd5c6 | d447abb7 |
|---|---|---|---|---|
| `django` | 3.60 (3.53) | 1.77 (1.66) | 192; 305; 41 | 259; 320; 106 |
| `zod` | 1.08 (1.08) | 1.18 (1.16) | 80; 144; 38 | 251; 330; 77 |
| `ripgrep` | 1.70 (1.59) | 1.77 (1.66) | 719; 1,110; 43 | 884; 1,148; 58 |
| `database` | 2.66 (1.82) | 2.71 (1.92) | 621; 3,092; 641 | 671; 2,270; 575 |
| `browser` | 5.40 (3.11) | 4.16 (2.47) | 1,712; 9,319; 1,461 | 1,354; 3,841; 1,079 |

Django's `git status` after the fork, the branch and the resume fell from 1,561, 4,270 and 4,098 ms to 353, 813 and 563; the container's takes 95.
**Worse:** its first `git add` and `diff` took 432 ms and not 110, `zod`'s snapshot three times as long, and the resume of both twice as long or more. One run cannot say how much of that is noise.

## The baseline
87116c2 cannot start a sandbox on these VMs: `start a jail: idmap the disk: invalid argument`, in `smoke`. 6b8de5c is the first commit after it that can.
These are single runs of `ceph-in-ram weight 12 1482127249`, each with its own driver and 246 correct rollouts. 4cffd5c6's was left out for lack of time.

| | 6b8de5c | d447abb7 |
|---|---|---|
| Group wait p50; p99, s | 20.9; 32.3 | 4.6; 6.4 |
| Pause all; resume all, s | 7.2; 1.8 | 5.4; 3.3 |
| Rollouts a core-hour | 527 | 752 |
| Resume resident, p50; p99, ms | 13; 47 | 32; 93 |
| parked | 39; 122 | 89; 720 |
| cold | 239; 480 | 137; 1,099 |
| Fork 16 | 68; 351 | 145; 1,122 |
| Snapshot stopped; acknowledged | 20; 43 and 170; 430 | 27; 70 and 142; 321 |
| RAM of an idle fork, MiB | 1.66 | 1.68 |
| Stolen, s | 37 | 176 |

**The baseline has the better p99 in every resume and in forks.** The second run was disturbed more, and the cause was not looked for.

## Hosts of 40 GiB
One run of a86d50cf, `MEMORY=40GiB ... weight 47 3132667432`, with 914 correct rollouts and **368 s stolen.** 4cffd5c6 did not run beside it; on other VMs it had a p99 of 4.4 to 5.1 s. A regression is not ruled out.

Group wait was 7.6 s at p50 and 10.5 at p99, which is 2.9 times the floor. The pause took 21.3 s and the resume 9.5, and a core-hour gave 1,001 rollouts. An idle fork took 2.4 MiB.
In ms at p50 and p99: resident 40, 210; parked 133, 1,245; cold 153, 1,476; fork 16 290, 2,725; stopped 33, 109; acknowledged 198, 768.

## `chain`
`directory chain 1 1482127249`, side by side on 8 cores each, while the image of `bench real` was built on the rest.

| | 4cffd5c6 | d447abb7 |
|---|---|---|
| Resume at depth 200; flat, p50 in ms | 71.8; 69.7 | 61.5; 59.1 |
| At depth 1,000; flat | 91.7; 88.6 | 78.2; 78.2 |
| 4 KiB into 1 GiB: fetched; stored, MiB | 669; 0.02 | 669; 0.02 |

## runc and CRIU
A Python process with a heap of 128 MiB, on five cores, with a directory as the store. Each pair of columns is one run of five alternating rounds. The script is not in this repository.

| Median, ms | 4cffd5c6 | runc 1.4.1 | a86d50cf | runc 1.4.1 |
|---|---|---|---|---|
| Start, until the call returns | 21 | 60 | 17 | 52 |
| One command | 7.7 | 31 | 6.9 | 25 |
| First snapshot; its CPU | 265; 730 | | 230; 680 | |
| Snapshot after 256 pages | 61 | | 44 | |
| Restore 1; 16, until answered | 32; 128 | | 29; 94 | |
| Then all 16 read the heap | 397 | | 355 | |

**CRIU did not run.** Debian 13's 4.1.1, tried on Linux 7.3, crashed on a configuration file, then failed to collect a network namespace's sockets, and then failed on `SO_PASSCRED` of a TCP socket.
apt refused Debian testing, whose Release file had expired, and conda-forge has no CRIU.

The only figures beside CRIU (4.2.1, with runc 1.3.6) are from before the speed work, on two cores of a very busy machine. Each is the medians of two runs.

| ms | Forkyard then | runc and CRIU |
|---|---|---|
| First snapshot | 543; 482 | 351; 280 |
| Snapshot after 256 pages | 110; 77 | 322; 275 |
| Restore 1, until answered | 49; 37 | 280; 236 |
| Restore 16 | 553; 408 | 2,579; 2,788 |
| Then all 16 read the heap | 1,173; 1,063 | 866; 769 |

## The SDK and Docker's API
`scripts/trainer-costs.py` at d447abb7, once, on 8 cores. Medians in ms:

| | |
|---|---|
| `true`: plain; with `key`; with `keep`; in a `shell()` | 4.7; 4.6; 4.5; 7.7 |
| A change of labels; a live log; a past one | 5.0; 20; 22 |
| 50 MiB: of output; cut by `keep`; of input | 482; 55; 1,208 |
| Fork, with 100 files: plain; `files`; `mounts`; the same again | 14; 26; 26; 16 |
| With 100,000 files | 16; 31; 28; 19 |

`echo`, in three runs of 300 in turn, took 6.4, 6.4 and 6.7 ms through the SDK, and 14.4, 13.9 and 14.2 through docker-py's `exec_run`. Three bare pings took 4.9. So the bar of 2 ms more is missed by 5.5 or 6.

## The control plane
`go run ./scripts/calls` at d447abb7, on all 32 cores: 9,418, 9,475 and 10,030 calls a second, and 0.29, 0.27 and 0.27 ms of the gateway's CPU for each.
a9a4533b had 0.18 to 0.20 ms, on another VM; the two were not run in turn. 4cffd5c6's gateway refuses the rig's records, whose level is raised.

`taskset -c 0-4 scale storm fill pause resume` at d447abb7, alone. 4cffd5c6 has no paper hosts.

| Seconds | 300,000 on 400 hosts | 1,000,000 on 1,000 |
|---|---|---|
| Storm | 1.32, 1.57, 1.27 | 2.6 |
| Fill | 14.7, 13.0, 10.9 | 67 |
| Pause | 26.4, 21.4, 19.9 | 98 |
| Resume | 14.0, 10.1, 9.1 | 50 |
| Slowest renewal; how many were late | 4.2, 2.9, 2.7; none | 11.4; 292 |
| The pause's CPU: etcd; hosts; gateway | 21; 63; 9 in the second | 125; 278; 39 |

A fork took 82 bytes of etcd, and 392 at depth 200. 7527ce6e had met the bars for the storm (1.0 to 1.1 s) and the resume (9.6 to 9.8), on another VM. These runs do not.
