# A check of 2b7b2049: partitions, both leases and the reserve

**Result.** No call returned a wrong byte, no acknowledged save was lost, no command ran twice, and no sandbox went back silently.
With each lease, a stale copy ran for a moment when its frozen host woke (CHK-7, which is known), and five failovers with the short lease took 20.4 to 22.2 s. **`make faults-slow` cannot pass,** as one of its planted bugs no longer applies.

The checker had written none of the code. Everything ran on six cores, often two or three runs at once, and `make promises` asks for seven. So the times are those of a crowded machine.
Unless a row says otherwise, the cluster was the fault tests' rig: three etcd members, four Ceph nodes, two gateways, two janitors and four hosts, each in its own network namespace.

## Finds
| What happened | State |
|---|---|
| With a lease of 5 s, all roles and etcd were killed at once. The four failovers took 20.4 to 22.2 s from etcd's return. The hosts took no work for the first 17 s, which fits the wait of 15 s [after a full stop](../../docs/failures.md#after-a-full-stop). | Open: LC-1. Idle cores may bring it under 20 s. |
| The planted bug "acknowledging before upload" patches a line of `pack/uploader.go` that 129a24d4 moved to `late.go`. So `TestPlantedBugsAreCaught` fails, and nothing shows that the checker catches a broken first promise. The text of the other planted bugs, those of `simulate.sh` included, is still there. | LC-2, [mended](#what-was-mended) |
| `make promises` objects to two documented answers under P56. One is the `Invalid` of a collection between a full stop and `fsck --take-over`. The other is a read that is `Interrupted` because an overfull host had held a background job. | LC-3, [mended](#what-was-mended) |
| HS-1 said that a host which is suspended for 7 s loses its sandboxes, and the promises say that one keeps them for 25 s. With the default lease, a host that was frozen for 24 s kept all. | HS-1's row now names the lease. |
| The build calls itself 0.2.0, so the log of `make upgrade` does not tell the two builds apart. | The release needs its number. |

## Every run
| Run | Result |
|---|---|
| `make promises`, 22 of its scenes with `-programs`, a lease of 5 s, seed 732082 | **Failed.** In 974 s, 73 faults and 18,038 calls, 65 promises held and 35 were not exercised. P22 was broken once (CHK-7). P31 was broken in 5 of 16 failovers: LC-1, and 20.4 s for one of two frozen hosts beside a frozen etcd member. P56 was broken twice (LC-3). All 26 falsified records were caught. |
| The same with the default lease, through an overlay that also made the limit 45 s and three faults 25 s longer: four scenes, seed 106715 | **Failed,** for P22 alone (CHK-7). In 302 s, 24 faults and 6,026 calls, 57 promises held. The four failovers took 39.2 to 42.1 s. All 26 falsified records were caught. |
| The checker's own record, seed 910157 | **Cut** after 255 s, as its script asked for a field that does not exist, and then destroyed its own sandboxes under its load. The scenes of cold siblings and of an idle reserve ran whole, and no answer in any scene was wrong. |
| The same, mended, seed 642844 | **Clean** in 626 s, 24 faults and 2,460 calls. See below. |
| Its scenes of one killed host and of queues on one full host, seed 196010 | **Clean** in 71 s and 664 calls. Of 30 forks, 26 were `Refused` within 0.3 s of their `queue`, and four were made within it. |
| Its scene of queues, on one host of `forkyard up` with 3 GiB and two cores | **Clean.** All 30 forks were `Refused` within 0.1 s of their `queue`, and left nothing. |
| `make upgrade FROM=7865d2df` | Passed. |
| `make random RANDOM_FOR=2m` | Passed. |
| `make model` | **Cut** after 39 minutes at the lowest priority, with no failure. All ten models held, and their 74 broken variants were caught. The simulation passed 10,000 seeds with long leases and 10,000 with groups, and was stopped after about 2,500 of its plain seeds. |
| `simulate.sh crashes`, and then `simulate.sh bugs` | The first passed, with 288 crashes. The second was **cut** after 250 s, when it had caught the first 2 of its 28 bugs, and had looked for the third for over two minutes. |
| Four cases of `make faults-slow`, seed 96166 | **Failed** (LC-2). The planted bugs "no fencing wait" and "a fence that is not reported" were caught. `TestTwelveHoursLater` was **cut** during its last collection, by the checker's limit of 11 minutes. Its record had no violation but that it was not whole. |

## What was promised, and how the checker's own record tested it
Each sandbox ran a server with a heap, shared anonymous memory, a mapped file and a deleted one in `/dev/shm`, and a file on its disk. A random token decided each step's writes, and the client computed every answer for itself.
Half of the 18 rollouts were compose tasks, whose two containers took each step over one TCP connection and shared a volume. The rollouts stepped, snapshotted, branched, parked, paused, moved and rolled back, while garbage was collected.
After a loss, a third each used `resume`, `recover` and `recover(replay=True)`. The lease was 30 s.

| Promise | Test | Result |
|---|---|---|
| Saved and isolated; each command runs once | Every answer against the model | 1,806 were right. |
| A short outage loses nothing | For 24 s at once, one host was cut off, one was frozen and one heard nothing. Then etcd and the store were both away for 24 s. | Nothing was lost. Ten commands were `Interrupted`, nearly all for the freeze or for the store. |
| Only a fault of its host loses a sandbox, which returns to its last save | A host was cut off for 46 s, beside cuts of another host from the gateways, of a gateway from etcd, and of an etcd member. Then a host was wiped, a daemon crashed and a storage node was killed. | Held for 18 losses and 23 returns. Two replays gave the last state. |
| The same id answers within 45 s | The cut of 46 s | A call raised `SandboxLost` 41 s after the cut. In the run that was cut short, a sandbox answered after 43.1 s. |
| `recover` takes about 3 s | One killed host, and the faults above | It took 3.3 s for the lone fault, twice. It took 4.5 to 6.9 s beside the other cuts and the crash, and 31.6 s for a replay beside the killed storage node. |
| One place | Heartbeats in processes' names, read from `/proc` | No two of 65 copies overlapped. |
| A resume survives either host's death | Six times, 11 held sandboxes were resumed while the old or the new host, or its daemon, was killed within 0.4 s. | All 66 were right. Three of the calls raised `SandboxLost`, and the next `resume` worked. |
| A fork is queued or refused, and makes all its children or none | 30 forks beside 32 sandboxes that kept taking 330 MiB, and the two runs on one host above | Held. Across four hosts none was refused, and one with `queue=3` took 8.5 s. |
| [The reserve](../reserve.md) changes nothing | 110 sandboxes of three shapes were paused on one host, which built about 50 jails. It then idled, was cut off past its lease, or filled its memory, which took those jails away. All resumed beside nine new sandboxes. At the end the host was cut off again. | All had their bytes, limits and names, and no new sandbox showed an earlier one's files. The eight siblings that filled the memory were all `Interrupted`, as they had outgrown their host together. |
| Salvage gives the latest files | A daemon crashed under forked, parked, resumed and compose sandboxes. | `/dev/shm`, its mapped file and the disk were right in all ten, and in their forks. |
| Cold siblings share a fetch | 16 siblings resumed, and eight were forked, from empty caches through links of 30 Mbit/s. The first caller of each gave up. | Right in both runs |
| Kept | Twelve old snapshots were forked from empty caches, and `fsck` ran. | Right, and nothing was missing or damaged. |

## Did a promise or a fault test become weaker?
None did beyond what was decided, which is that the failover in 20 s (P31) now needs `--host-lease 5s`.

| Change | Judgement |
|---|---|
| A failover takes 45 s by default. | The decision allowed 75 s. |
| "No sandbox can cause an `Interrupted`" now has exceptions, and a busy host is said to be no fault. | 0.2.0 had both under "Not covered", and `lost-time.md` keeps that list. |
| The promises now hold "for a cluster with replicated etcd and storage". | **This is narrower than it need be.** Only the survival of a lost node needs replicas, and 0.2.0 said of `forkyard up` only that it keeps one copy of everything. |
| `list.md` changes only P31 and its sources. | Its preface still says that no row is weakened. It has no rows for the default lease, `recover`, `hold` or compose tasks, and `make promises` has no flag for the lease. |
| The fault tests' limit on a failover grows with the lease. | It is still 20 s with the short lease, which all the earlier tests keep, as they do their workloads and timing. `faults check` now assumes 45 s unless it is given `--lease 5s`. |
| `TestTheDefaultLease` | It is new, and excuses no loss in its outages. |
| The planted bug "no fencing wait" follows the code. | It is still caught. |

## Not reached
- The other scenes of `make promises`, the rest of `make faults-slow`, `make torture` and `make parity`.
- The providers, E2B's and Docker's clients, services, egress, `forkyard export` and `forkyard report`.

## What was mended
Another engineer than the checker did this on 2713ecba, and changed no product code. The runs found one new bug, [LC-4](../bugs/take-over-undone.md), which has since been fixed.

- **LC-2.** "Acknowledging before upload" now patches `late.go`. It also copies the pack, as the uploader reuses that buffer, so the checker cannot catch it for a corrupt pack instead. All seven planted bugs of `test/faults`, both builds with a wrong clock and the 28 of `simulate.sh` apply and compile. The models have not changed since the check.
- **LC-3.** Both answers are documented: the first in [failures.md](../../docs/failures.md#after-a-full-stop), and the second in [lost-time.md](../../docs/lost-time.md#background-jobs), as a host that throttles a sandbox for what others did. In the record, that sandbox was on the overfull host, its next command was `Interrupted`, and the read was right when repeated.
  The checker accepts each only with its stated reason and in that situation, and the scene now records its take-over. Six new falsified records guard those bounds.
- The promises hold for every cluster again, and `list.md` has P104 to P110.

The machine was shared, and each run had three or four cores unless its row says otherwise.

| Run | Result |
|---|---|
| The record of seed 732082, judged again | The read is accepted. The collection is accepted only in a copy to which a line for the take-over was added by hand. In that copy, 31 falsified records were caught, and one had no place. P22 and P31 are broken as before. |
| That copy, with `Interrupted` removed from the command after the read | The read was still accepted, as a command that overlapped it was `Interrupted` too, which the checker has always allowed. With both removed, it was rejected. |
| The record of seed 106715, judged again | P56 held. P22 was broken as before, and so was P31, as this checker's limit is for the short lease. |
| `make promises`, the scenes "host overfull" and "everything restarted at once", seed 277785 | **Failed** for LC-4 (P34, P56 and P66), and was not repeated. The checker accepted the collection before the take-over, and rejected the two after one. All six new falsified records were caught, and six older ones had no place. The four failovers took 17.3 to 17.8 s from etcd's return, so LC-1 did not show. |
| `TestPlantedBugsAreCaught` and `TestTwelveHoursLater`, seed 202730 | Passed. All seven bugs were caught. |
| `TestClocksJump`, `TestSlowingTheStoreEarnsNoExcuse` and `TestFailoverBesideASecondFault`, seed 471167 | Passed. |
| `TestDeepChain`, seed 560970, and the S3 client on Ceph | Passed. |
| `TestFailover`, `TestOriginAndStorageNodeDestroyed` and `TestHostDiesMidSnapshotDuringCollection` with `-lease 30s`, seed 71804 | Passed. Failovers took 32.7 to 40.5 s. |
| `simulate.sh bugs` on one core, and two copies that started further down its list, with 45 s and with three minutes for each bug | All three were **cut.** Together they caught 20 of the 28 bugs, and none ran through its 3,000 seeds uncaught. The third bug needed 1,137 seeds and about a quarter of an hour. |
| `make parity`, two projects at once | **Failed, and was cut** after 19 minutes. See below. |

The eight undecided bugs are: a janitor overlooks an extension; a commit ignores that its upload is closed, or that a holder changed; a fork ignores that its source changed; a pending fork's children show; an undone fork goes on; a member that has changed is overwritten; and a member keeps its revision.

In `make parity`, requests, fastify and commons-io had only listed differences. These four were not listed, and none was run again:

| Test | Where | What it showed |
|---|---|---|
| psutil's `test_interrupts` | Alone, and under captures | Two readings of the busy machine's interrupts were 1,627 and 558 apart, and may be 500, as in [an earlier check](check-of-0fe06602.md). |
| psutil's `test_num_ctx_switches` | Under captures | Two readings of its own context switches differed by two. |
| tornado's `RunnerGCTest.test_gc` | Under captures | Its own timeout of 0.2 s fired. The cause was not looked for. |
| pexpect's `test_existing_spawn` | Alone | It failed in the container, and passed in the sandbox. |

**Not reached:** both long pauses; the schedule, the outages and the main job with `-lease 30s`; pexpect under captures, watchdog, and parity's other four projects.
