# A third independent check: deltas, reused disks and lazy pauses

The check was independent of the work on the system. It recorded what clients sent and got back on sixteen machines while every role failed under load,
and held the record against the promises.

**At 289b5a7 the five promises held for 32 minutes and 156 faults, and no outage was scored. The run still failed the checker, with 20 violations of progress:**
17 of 41 failovers took over 20 s until the last answer (12 until the last resume), two forks were lost on a healthy host, and one collection was not decided in three minutes.
Later commits were not run. Among them are 35c47d4 (the window of a connection) and a821091 (the pager's disk requests).

## Machines and clients
Three machines ran etcd (2 cores each), four Ceph (3), two a gateway and a janitor (2), six a host (four of 4 cores and 3 GiB, two of 3 cores and 2 GiB), and one the clients.
They were AMD EPYC virtual machines with Linux 7.3 and cgroup v1. `deploy/cluster.sh` started them with mutual TLS, and brought back restarted, wiped and replaced ones. It needed no change.

One client was the project's recorder: `faults record --duration 1920s --groups 8 --bench smoke,weight --witness IP`. The other was the checker's own, on the Python SDK. It is not in the repository.

- **Memory.** A C program keeps 54 MiB of private, shared and file-backed pages and of a file. It writes single words and whole pages, puts pages back as they were, discards, remaps, protects and forks.
  It compares pages with a model replayed from the steps that the client sends. Most steps compare few pages or none, so that changes stay unread through several captures.
  Between steps it is parked, paused, evicted, moved, snapshotted, forked and rolled back, for up to 161 steps. Another 48, with 64 MiB more each, fill the hosts.
- **New sandboxes** list their files, modes, owners and extended attributes, and read newly allocated blocks. They then change all of those and are destroyed, so that their disks are reused.
- **Timed commands, batch pauses with a hold and batch resumes, and memory limits,** much as in [the last check](independent-check-2.md).

## Runs
Each began with an empty etcd, bucket and hosts. A fault counts once for each machine. Calls are the recorder's; then the checker's own.

| Run | Commit | Seeds: recorder; own; faults | Minutes | Faults | Calls | Result |
|---|---|---|---|---|---|---|
| Rehearsal | ba9ad82 | 48211; 7001; by hand | 3, then stopped | 3 | 19,304; 5,973 | No wrong answer |
| Rehearsal | a101d9a | 90417; 7002; 730411 | 6, then stopped | 29 | 31,365; over 5,436 | No wrong answer. Of 6 failovers, 2 over 20 s until answered and 1 until resumed |
| Final | **289b5a7** | 583027; 41966; 264903 | 32 | 156 | 173,968; 52,748 | **Failed on progress:** (g), (h) and (i). The recorder saw 517 losses |

The final run had 51 faults of hosts, 39 of storage, 36 of etcd and 30 of gateways and janitors, up to four at a time: power loss, frozen machines, partitions (one of them one-way), killed and stopped
daemons, wardens and lazyfs, wiped hosts and etcd members, and shutdowns. A host and a storage machine were destroyed together and replaced, and later an etcd member and a gateway.
All of etcd was away three times, for 35 to 40 s, and all storage three times, for 15, 40 and 125 s. Both gateways and janitors lost power together, and so did two hosts.
Two more faults were planned and did not happen. Hosts offloaded at least 829 times; their counters begin again at each restart.

## The promises in the final run
They are from the project's goals, the README, [promises.md](../../docs/promises.md) and the SDK's README.

| Promise | Verdict | Evidence |
|---|---|---|
| 1 Saved, 2 isolated | Held | 84,844 steps and looks, 24,848 of the benchmark's commands and 17,685 answers of the memory program (56 million pages compared) were right. Nothing said `Corrupt`. |
| Nothing of one sandbox shows in the next | Held | 1,932 new sandboxes were as clean as the first. We did not count how many had a reused disk. |
| 3 One place | Held | The witness heard 8,938 copies. No two overlapped by more than the 0.5 s that the checker allows for clocks. |
| 4 Kept | Held | 392 collections ran beside 6,163 snapshots. 98 runs of `fsck` found nothing missing or damaged. |
| 5 Explicit | Held, but see (h) | 117 forks were refused with a reason, among them all that were asked for in 60 known shortages. |
| Exactly once; no silent rollback | Held | Every sandbox's calls had an order that one instance explains. |
| No loss without a failure of a host | **Missed once** | (h). By their logs, hosts began anew only after faults of their own. |
| No fault is scored | Held | Of 7,294 timed commands, 7,196 ended as on a healthy cluster, 25 as `Interrupted` and 73 as `SandboxLost`. Nothing said `Uncapturable`. The longest stall that a command measured without being excused was 1.02 s, reported as a pause, when a host was shut down. |
| `Interrupted` cannot be earned | Held as far as tried | After the run, 300 readers of cold files, 200 threads on evicted memory and a sandbox that tipped a full host earned none. That one's three neighbours were interrupted. |
| Only `resume` ends a hold | Held | 129 holds of 8 sandboxes, with a call waiting for one of them. |
| A limit means the same after a park or pause | Held | All 179 commands over the limit were killed, and none of 381 within it. |
| Files keep their identity | Held | In every answer of the memory program. |
| No leak | Held | With all deleted the store held the 169,093,163 bytes that it had begun with. |
| Every call is decided in three minutes | **Missed once** | (i) |
| A lost sandbox answers within 20 s | **Missed** | (g) |

## The last check's findings
- (b) **Cured.** After the run, a sandbox with a limit of 2,048 MiB asked for 1,500 on a host of 2 GiB. It got `SandboxLost`, with both figures. On a host of 3 GiB it got the memory.
- (c) **Better, and not cured:** see (g).
- (d) **Not seen again.** The slowest calls but (i), of up to 138 s, spanned the store's outage of 125 s.
- (e) **Not seen again.** Away from faults the own client had one interruption of 97, for a host that was short of memory. The recorder had 20 of 295, and does not record their cause.
  Faults covered most of the run, so this is weak evidence. Ceph also had half as many cores again as last time.
- (f) **Not seen again.** No host logged `cannot free a jail`. With no sandbox left, each had 33 loop devices and 17 idle inits.

## Findings
- (g) **Open: failover takes over 20 s beside an outage of a whole service.** Until the last resume, 29 of 41 took 12.7 to 16.9 s, most of them beside a second fault. Five of those 29 took 20.5 to 25.9 s until the last answer.
  The other twelve took 22 to 90 s until the last resume. Five met an outage of all etcd, five one of all storage, and one the loss of both gateways and janitors.
  No design meets the bound during those, but one of them ended 36 s after etcd was back, beside three further faults. The twelfth took 23.5 s, of which a restore took 10.2 s with no fault of storage under way. That is not explained.
- (h) **Open, minor: a fork can succeed with children that are lost from the start.** A host was killed during an outage of etcd, and was ready again a second after it. Four forks that named it were answered 0.1 s later.
  The two that we followed never ran, and said `SandboxLost` after 12 s, when the host's *old* incarnation was fenced. They then resumed rightly. By the code, the gateway's list of members was old:
  `Reserve` succeeded on the new incarnation, the children were recorded under the old one, and `start` in `gateway/fork.go` took the host's answer for a life that had already begun. That cause is inferred.
- (i) **Open, minor: one collection was not decided in three minutes.** It was asked for 8 s before the store was cut off for 125 s, and was still waiting 47 s after the store was back. Meanwhile one gateway was killed, and the other lost power with its janitor.

## What this does not show
- Any commit after 289b5a7.
- Loss of unsynced writes anywhere but in etcd. For hosts and Ceph a power loss only killed every process without closing its connections.
- cgroup v2, Linux 6.12, clocks that jump, full disks, damaged caches, a store at its `--capacity`, E2B and the frameworks, and sandboxes of gigabytes under faults.
- A timer of under 5 s inside a program beside a slow store. The tightest here had 3 s to spare.
- Hosts used huge pages for shared memory in a rehearsal. We did not count them, or deltas, in the final run.
- The recorder's checker judges excuses only for commands that `faults record` never sends, excuses most losses by any host's fault, and times only sandboxes whose clients were waiting.
  The own client and the hosts' logs made up for the first two. A changed byte and leftover files were planted before each run, and showed. The checks of scores, holds and limits have never been seen to fail.
