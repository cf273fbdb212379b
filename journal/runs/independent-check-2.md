# An independent check after the pager and the policy were rewritten

The check was independent of the work on the system. It recorded what clients sent and got back on sixteen machines while every role failed under load,
and held the record against the promises.

**On the final commit, 6ebe8ca, the five promises held for 30 minutes and 146 faults, and no outage was scored. The run still failed the checker:
16 of 26 timed failovers took more than 20 s.** One defect was found and fixed on the way. Five findings are open.

## Machines and clients
Three machines ran etcd, four Ceph, two a gateway and a janitor (2 cores each), six a host (4 cores; two of 3 GiB and four of 2 GiB), and one the clients.
They were AMD EPYC virtual machines with Linux 7.3 and cgroup v1. Roles and etcd spoke mutual TLS, with a key for each kind of machine.

Two clients ran side by side. One was the project's recorder:

    faults record --groups 8 --bench smoke,weight --witness IP

The other was the checker's own, on the Python SDK, for what the recorder leaves out. It is not in the repository.

- **Memory.** A C program keeps 64 MiB in which every page follows from a table. From several threads it writes pages and single words, discards, remaps, protects,
  reads from a pipe into them, and forks. It compares pages, a file, and the device and inode numbers of three files. Between steps it is parked, paused and forked.
  From run 2 on, 48 more of these were put on two small hosts, to force offloading.
- **Timed commands,** without a break: under our deadline, under `timeout`, one that fails, one that never ends, one that measures its own longest stall,
  and reads of memory and files after a pause and an eviction.
- **Holds.** After `pause(hold=True)`, a command and a read must wait until `resume`. A command that was under way must not time out.
- **Limits.** In a sandbox of 128 MiB that is parked, paused or forked between steps, 90 MiB must live and 160 must not.
- **Offenders** that spin, stop themselves, pass their limits or read all of `/usr`.

## Runs
A fault counts once for each machine. Calls are the recorder's; then the checker's own. Losses are the recorder's.

| Run | Commit | Seeds: recorder; own; faults | Minutes | Faults | Calls | Losses | Result |
|---|---|---|---|---|---|---|---|
| 1 | the pager's branch, before its last rebase (about 82799f0) | 61873; 9041; 40417 | 10 | 45 | 35,283; 7,529 | 260 | **Failed**: 7 of 10 failovers over 20 s, to 62 s |
| Excuses | 843ffb4 | | 2 | 0 | 27 commands | 0 | None earned; finding (b) |
| 2 | 843ffb4 | 350291; 5512; 77213 | 10 | 48 | 34,122; 11,478 | 116 | **Failed**: 5 of 9 failovers over 20 s, to 32 s; defect (a) |
| Planted | 843ffb4, with one bit wrong in one of 50 reads of offloaded pages | 11873; 77 | 1, then stopped | 0 | 5,278 by the recorder | 0 | Caught: 45 violations by the recorder, 93 by the own client |
| 3 | **6ebe8ca**, from an empty etcd, bucket and hosts | 604778; 83120; 918356 | 30 | 146 | 84,448; 36,550 | 454 | **Failed**: 16 of 26 failovers over 20 s, to 151 s. No other violation |

In run 1 a power loss left one host's file system shut down, which was the test's own fault. That host was down for two minutes. From then on,
power loss dropped unsynced writes of etcd alone.

Run 3 had 53 faults of hosts, 37 of storage, 29 of gateways and janitors and 27 of etcd, often three or four at a time: power loss, frozen machines, partitions (one-way too),
killed or stopped daemons, wardens and lazyfs, wiped hosts and shutdowns. A host and a storage machine were destroyed together and replaced, and later an etcd member and a gateway.
All of etcd was away three times, for 35 to 45 s: without power, frozen and cut off. All storage was away four times, for 15 to 130 s. Both gateways lost power together.
Hosts offloaded memory at least 3,398 times; their counters begin again at each restart.

## The promises in run 3
They are from the project's goals, the README, [promises.md](../../docs/promises.md), [operations.md](../../docs/operations.md) and the SDK's README.

| Promise | Verdict | Evidence |
|---|---|---|
| 1 Saved, 2 isolated | Held | 44,508 steps and looks, 11,722 of the benchmark's commands and 16,202 answers of the memory program had the right bytes. Nothing said `Corrupt`. |
| 3 One place | Held | The witness heard 3,484 copies, and no two overlapped. No lost generation answered. |
| 4 Kept | Held | 295 collections ran beside 1,251 snapshots. 72 runs of `fsck` found nothing missing or damaged. |
| 5 Explicit | Held, but see (b) | 194 forks were refused with a reason, among them all that were asked for in 52 known shortages. |
| Exactly once; no silent rollback | Held | Every sandbox's calls had an order that one instance explains. |
| No loss without a failure of a host | Held | By their logs, hosts began anew only at faults of their own, and none when etcd or the store was away. |
| No fault is scored | Held | Of 11,697 timed commands, 11,402 ended as on a healthy cluster, 157 as `Interrupted` and 138 as `SandboxLost`. The longest stall that a command measured without being excused was 0.58 s. |
| `Interrupted` cannot be earned | Held as far as tried; see (e) | See below. |
| Only `resume` ends a hold | Held | 284 holds. |
| A limit means the same after a park or pause | Held | All 82 commands over the limit that ran to an end failed, and none of 356 within it. |
| Files keep their identity | Held | In every answer of the memory program. |
| Every call is decided in three minutes | Held, barely | The slowest took 180 s (d). The longest wait in a queue that the own client saw was 52 s. |
| No leak | Held in the store | With all deleted it held the 169,093,304 bytes that it had begun with. |
| A lost sandbox answers within 20 s | **Missed** | (c) |

On 843ffb4, twelve sandboxes tried to earn an excuse, each alone on a host. They used 200 threads that faulted, discarded, remapped, protected and forked on restored memory,
a fork bomb, 60,000 mappings, 300 readers of cold files, and as much memory, shared memory and disk as they could take. None was interrupted or lost.
Then twelve sandboxes of 400 MiB, and three of 1,200, grew together on hosts that give 1.6 GiB. All ended with the right answer within 13 s, eleven of them as `Interrupted`.

## Findings
Since then (b) and (e) have been [changed](../earned-excuses.md), and so have [(c) and (d)](../second-faults.md). For (f), time under the fence no longer counts against a jail's teardown. They are left here as they were found.

- (a) **Fixed in 6ebe8ca: an outage of the store was blamed on the program.** In run 2 the store was away for 130 s. A pause that began 17 s into that failed for five sandboxes,
  7 s after the store was back: `UNCAPTURABLE: it was not captured within 2m0s`. The host looked for an outage only at the moment of the timeout.
  Run 3 had an outage as long and no such error, but the timing is a matter of chance, so that does not prove the fix. The recorder's checker accepts `Uncapturable` always,
  and did not report this.
- (b) **Open: a small host lowers a sandbox's memory limit, and the kill is scored.** A sandbox with a limit of 2,048 MiB was admitted on a host of 2 GiB. It asked for 1,500 MiB and got
  `OutOfMemory`: "more than the 1382 MiB that its host can give to one" (`memoryLimit` in `sandbox/run.go`). The SDK says to score that error, so placement can decide a reward.
  We found it in no document. It needs a host that is smaller than a sandbox's limit.
- (c) **Open: failover takes too long beside other faults.** Until the last answer, 10 of 26 took 12.8 to 19.3 s, 11 took 20.7 to 46.8 s, and 5 took 57 to 151 s. In the cases that we read, the
  loss was reported after about 13 s. The rest went to resumes and first commands: beside a second fault, or in a full host's queue (30 s once, in run 1).
- (d) **Open, and not explained: a few commands waited for the store for one or two minutes while it served others.** After a storage machine was destroyed, one took 139 s and was told that it had lost 66 s
  to the store. Ceph reported data unavailable for 6 s of that time, and saves were acknowledged in every ten seconds of it. Another took 123 s and lost 59. Two took 180 s, across a power loss
  of all storage (15 s) and an outage of etcd (45 s), with most of a minute between in which saves went through. All answered rightly. The cause may be a slow Ceph, or reads that hold on to a dead connection.
- (e) **Open: a slow store interrupts commands as a dead one does.** 35 of the own client's 678 interruptions had no fault of etcd, of storage or of their host within 8 s. Nor had 86 of the recorder's 1,323 a fault of any kind.
  Most of the own client's that we read say that the store did not answer for 1 to 11 s. Ceph had two cores a machine and was busy, and we did not time it separately. Nothing is scored wrongly, but a trainer drops those rollouts.
  We did not try whether a sandbox can slow the store enough to excuse itself.
- (f) **Open, minor: a jail that is closed during an outage of etcd can fail to be freed.** One host logged `cannot free a jail: i/o timeout` twice, each time while its sandboxes were frozen.
  By the code, its range of ids then stays claimed. Its processes were gone at the end. Also, with no sandbox left, hosts held 65 to 97 loop devices beside 17 idle inits; we did not find out whether all of those are spares.

## What this does not show
- cgroup v2, Linux 6.12, clocks that jump, full disks, damaged caches, a store at its `--capacity`, rotation of keys, a restore of etcd, E2B, and an outage of the store of over three minutes.
- A stale copy whose egress has expired: the witness heard only beats over the network.
- The attempts to earn an excuse were not repeated on the final commit.
- The recorder's checker judges excuses only for commands that `faults record` never sends, and excuses most losses by any host's fault. The own client and the hosts' logs made up for both.
  A bug was planted only for the checks of bytes; the own client's checks of scores, holds and limits have never been seen to fail.
