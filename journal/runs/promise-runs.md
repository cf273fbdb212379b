# Runs of the checks

## The numbered promises
[The list](../../test/promises/list.md) numbers every promise of the project's goals and the documents. [`make promises`](../../test/promises/README.md) is a second client and checker, which shares only the rig
with `make faults`. Every run is listed, with each promise that it found broken.
"Held" means only that no recorded call broke a promise. [The latest check](check-of-0fe06602.md) has its own page.

| Commit | Seed | Scenes | Seconds | Faults | Calls | Broken, and by which bug |
|---|---|---|---|---|---|---|
| 20b9ba7 | 502390 | the first 25 | 1,060 | 117 | 56,284 | P17 (CHK-3), P22 (CHK-7), P26 (CHK-5), P29 (CHK-2), P31 (CHK-4), P35 (CHK-9), P45 (CHK-6), P49 (CHK-8), P52 and P53 (CHK-1) |
| 20b9ba7 | 240028 | the first 25 | 1,127 | 119 | 37,441 | P17 (CHK-3), P22 (CHK-7), P29 (CHK-2), P31 (CHK-4; and see below), P35 (CHK-9), P49 (CHK-8), P52 and P53 (CHK-1). **It ended before its last proofs** (P6, P34, P65); see below. |
| 20b9ba7 | 66750 | 3 new | 358 | 3 | 11,410 | P1, P2, P9, P56, P62, P81 and P91 (MEM-1, 2, 4, 5; DSK-1, 3, 4, 5; ST-1, 3, 7, 8, 9; KN-1), P12 (KN-4), P43 (DSK-4), P49 (CHK-8), P52 (KN-2, KN-3), P82 (CL-3), P92 (KN-1, KN-6). P5 through **a mistake in a program of the check**, which compared its parent's pid across that parent's exit. |
| 20b9ba7 | 435780 | 3 new | 232 | 7 | 11,132 | P7 and P32 (RS-6), P30 (RS-4), P49 (CHK-8), P52 and P53 (RS-3), P66 (RS-2). **The check itself failed:** it broke a disk by shrinking its device, ext4 hung, and the host could not be killed. P27 and P56 only because that fault was never recorded. It now shuts the file system down. |
| 20b9ba7 | 92484 | 6 new | 326 | 13 | 14,777 | P1, P7 and P32 (RS-3, RS-5, RS-6), P12 (KN-4), P17, P27 and P71 (HO-2, DSK-6, with CHK-3), P48 (CL-1), P49 (CHK-8), P52 and P53 (CL-2, RS-3), P55 (KN-7), P56 (CL-1, KN-4), P66 (RS-2) |
| 20b9ba7 | 788675 | 3 new | 505 | 1 | 21,295 | P1, P2, P5, P9, P20, P56, P62, P81 and P91 (MEM-1, 2, 4, 5; DSK-1, 3, 4, 5; ST-1, 3, 7, 8, 9), P33 and P83 (CL-4), P48 (ST-1), P49 (CHK-8), P53 (ST-2), P82 (CL-3), P92 (KN-6) |
| 4cf69ed | 78697 | all 35 | 1,956 | 132 | 90,618 | P1, P7 and P32 (RS-6), P2, P20, P43 and P62 (DSK-4), P29 (PR-4: a host could not stop while one endpoint denied it, and was killed); that commit lacks the fixes of those three. P12 and P56 (KN-4, ST-9), P12 and P45 (CHK-6), P17 (CHK-3), P29 (CHK-2), P31 (CHK-4), P49 (CHK-8), P52 (KN-2), P52 and P53 (CHK-1, RS-3), P55 (KN-7), P66 (RS-2). P62 also for a collection whose three minutes had 148 s of outages. P22 was hardly tested: drains had moved the sentinels off the hosts that were frozen, which the check now mends. |
| 9d637a9 | 235428 | 2, twice | 255 | 11 | 4,205 | P49 (CHK-8), P52 (KN-2) |
| 9d637a9 | 457826 | 22: the ten new, and twelve of the first | 1,139 | 70 | 44,691 | P1 and P52 (RS-3), P12 and P56 (KN-4), P12 and P45 (CHK-6), P17 (CHK-3), P22 (CHK-7), P29 (CHK-2), P49 (CHK-8), P52 (KN-2), P66 (RS-2). **P56 for a new bug,** seen once: beside a flood of output, a small command that was repeated with its key 2 s after its answer, across a pause, ended as `Interrupted`, as its output was no longer kept. That also breaks P47. It is not scored, and nothing ran twice. |
| 700839f | 87676 | all 35 | 1,680 | 132 | 62,383 | P1, P2, P18, P52 and P53 (RS-3), P12 and P56 (KN-4), P12 and P45 (CHK-6), P17 (PR-5), P29 (CHK-2), P31 (PR-10: 39 s), P49 (PR-13), P52 (KN-2), P52 and P53 (CHK-1, also while Ceph restarted), P55 (SEC-13), P66 (RS-2). None is new. |
| 700839f | 15757 | 7 new | 462 | 12 | 14,505 | P2 and P9 (KN-19), P2 and P92 (KN-21), P12 and P56 (KN-4), P32 (DSK-11, and a park's damaged scratch, which gave `Corrupt`), P49, P50 and P59 (PR-13), P53 (KN-8), P58 (KN-23), P62 (SEC-13), P70 and P92 (KN-12), P92 (KN-15) |
| b8b376e | 981077 | all 42 | 2,828 | 143 | 62,794 | P2 and P9 (KN-19), P2 and P92 (KN-21), P12 and P56 (KN-4: a debugger and a netlink reply), P31 (PR-10: 21.1 s), P52 and P53 (RS-3), P70 and P92 (KN-12), P92 (KN-6, KN-15). That commit lacks the later fixes of most of these. **P56 and P82 for a new bug,** CHK-19. P2 and P9 once through **a mistake in a program of the check,** whose shell ended its stopped job. **P52 and P53 four times more, unexplained;** see below. |
| 4d1d44d | 23716 | 3 | 225 | 5 | 5,593 | P1, P5, P18 and P20 (RS-3: programs read `EIO`, though none was scored), P2 and P9 (KN-19, before its fix), P70 and P92 (KN-12) |
| c2fb212 | 124355 | 11, with the programs | 413 | 19 | 23,280 | P1 (RS-3: a program read `EIO`, and was `Interrupted`), P22 (CHK-7), P70 and P92 (KN-12). None is new. The check was unchanged, but this run and the naming of its bugs were not independent. |
| 134a32f | 958918 | all 42 | 1,990 | 142 | 74,385 | P1 (RS-3: a program read `EIO`, and was `Interrupted`), P12 and P56 (KN-4: a debugger), P70 and P92 (KN-12). None is new. |
| 8c4e5a2 | 417263 | all 42 | 1,772 | 144 | 81,860 | P1 (RS-3: a program read `EIO`, and was `Interrupted`), P12 and P56 (KN-4: a debugger), P22 (CHK-7), P70 and P92 (KN-12). **P92 for a new form of KN-6** (BL-8), seen once: a lone thread's first write gave `EINTR` during an outage of the store, and its command was `Interrupted`. Its cause was not found. **P56 for a read that was `Interrupted`** after a disk had failed, which KN-2's fix intends and the check did not yet allow; see below. |
| 4cffd5c | 365173 | all 42 | 2,088 | 145 | 67,038 | P1 and P2 (RS-3: two programs read `EIO`, and were `Interrupted`), P12 and P56 (KN-4: a debugger), P22 (CHK-7), P70 and P92 (KN-12). None is new. P56 twice more for a read that was `Interrupted`, through **a mistake in the check**; see below. |
| 9cf7d7a | 229680 | all 42 | 2,049 | 144 | 78,540 | P12 and P56 (KN-4: a debugger), P22 (CHK-7), P70 and P92 (KN-12). **P20 for a new bug,** WO-6. **P32 for a new form of DSK-11,** WO-7: one sandbox was `Corrupt` 50 times after its host's scratch was damaged. **P56 for a read that was `Interrupted` with no recorded fault;** see below. |
| 667d70d | 414251 | all 42 | 2,123 | 142 | 73,733 | P1 (RS-3: a program read `EIO`, and was `Interrupted`), P12 and P56 (KN-4: a debugger), P22 (CHK-7), P70 and P92 (KN-12). **P31 for a new bug,** [FP-1](../bugs/failover-beside-a-stalled-etcd.md), seen once: a failover beside a slow etcd took 32.9 s. |
| 667d70d | 955623 | 33 of the 42 | 1,421 | 108 | 57,709 | P1, P2 and P5 (RS-3: two programs read `EIO`, and were `Interrupted`), P12 and P56 (KN-4: a debugger), P27 (probably KN-34; see below), P32 (what DSK-11's fix has left, as WO-7 is: two sandboxes were `Corrupt`, as their scratch was damaged while they were parked or offloaded), P70 and P92 (KN-12). None is known to be new. **It was stopped for lack of time,** before its last proofs (P6, P34, P65). |
| b159e53 | 324033 | all 42 | 1,837 | 147 | 74,004 | P1 (RS-3: a program read `EIO`, and was `Interrupted`), P12 and P56 (KN-4: a debugger), P22 (CHK-7), P70 and P92 (KN-12). None is new. |
| 9fbd7b5 | 49860 | all 42 | 1,690 | 143 | 84,949 | P12 and P56 (KN-4: a debugger), P22 (CHK-7), P70 and P92 (KN-12). None is new. |
| 7ca18e4b | 576771 | 5 of the 15 chosen, and most of a sixth | 774 | 4 | 11,647 | P12 and P56 (KN-4: a debugger). **P55,** 8 times, probably for [a real stall of the disk](check-of-the-growth.md). **It was stopped** when the machine's disk ran short. |
| cb9a05f9 | 693272 | 8 | 447 | 37 | 7,385 | **P56,** once: before the first fault, a read was `Interrupted` as its host's disk did not answer. |

Ten scenes and twenty programs were added for the bugs that the first 25 scenes missed, and the runs of 20b9ba7 show that they catch them. The bug behind a finding is inferred from the
program and the error. **The scenes for MEM-3 and HO-3 did not show those bugs on 20b9ba7,** and MEM-7 and MEM-8 could not be told from MEM-1 there. Only their own tests hold them.
A second review found the first 25 scenes and the wording of the 80 promises unchanged, and two of the new scenes less strict than their first drafts: that of P83 checked an exit code where it had checked
3,000 lines of output, and the flood was 160 commands where it had been 15 s. After seed 87676, each asks for both. Seven more scenes and thirteen programs came then, for the bugs that were still open.

From seed 240028 on, the rig had 7 cores of a shared machine with 32, at a load of 60 to 235. Seed 240028 also shared those cores with two other runs, and one of its two slow failovers
(20.3 s, after all roles restarted) may be due to that. At its end one host did not start again, during the three minutes for which the run with seed 435780 had a process stuck in setting up a loop device.
That this was the cause is inferred. From seed 87676 on, the rig shared its 8 cores with the random tests.

With seed 981077 the machine's load was about 200. Three reads of 42 MiB from cold caches ran out of their 8 or 9 s with no fault of their host, and were not `Interrupted`. The load is the likely cause, but that was not shown.
A fourth was `Interrupted`, and was ended after 9.9 s of which 1.3 were reported as lost, so it had 8.7 s of its 9. Nobody has found why.
The new scenes did not show KN-3, KN-13, PR-9, RS-6, DSK-8, DSK-9 or the `splice` of SEC-13 on 700839f, so only their own tests are known to catch those. The first two have been sharpened since.

With seed 958918 the rig shared its 8 cores with a second cluster, and the machine's load was 50 to 140. One read from cold caches ran out of its 9 s with no fault under way, and was not judged.
A janitor that was started during an outage of the store gave up after its minute, and was started again. Three failovers beside an outage took 23 to 44 s, and at most 16.5 s with all services up.
**The check missed bugs that an independent check found on the same commit with other programs:** none of its own holds a robust mutex in a mapped file (TC-3), passes a second flag with `MSG_WAITALL` (TC-1),
waits in a child for a command that ended in its parent (TC-2), or sends through a forwarded port (TC-7).

**A read that is `Interrupted` does not break P56,** which forbids `Uncapturable`, `Invalid`, `Incompatible` and a sandbox's own limits for a fault of ours. The check allowed that error to no read, as no read gave it at 20b9ba7.
An independent review replaced that rule: a fault must have come since the sandbox's last command, the next command must be `Interrupted` too, and the file is read again and judged. Two more falsified records must be caught.
Of the two reads of seed 365173, one was made during an outage of the store. The other followed a rollback to a snapshot from just after one, whose parent's next command was `Interrupted` too.
With that seed the rig shared its 10 cores with the other long suites, at a load of 20 to 225. A janitor that was started during an outage of the store again gave up after its minute. Failovers took at most 17.1 s with all services up.

With seed 229680 the rig shared its 8 cores with up to three small clusters, and the machine's load was up to 240. The read that broke P56 said that its host's disk had not answered, and commands of four sandboxes were `Interrupted` within those seconds.
So the machine's own disk had probably stalled, but that was not shown. A janitor again exited during an outage of the store, and was started again. Failovers took at most 17.5 s with all services up.

With seed 414251 the rig had 10 cores of a machine whose load was up to 245. Two timed commands ran out of their own timeouts with no fault under way, and were not judged. They reported 0.7 and 1.1 s as lost, and were not `Interrupted`.
A janitor again exited during an outage of the store, and was started again. The other 17 failovers took at most 16.5 s with all services up.

Seed 955623 was stopped as its 34th scene began, and its record was judged with `-record`, without the falsified copies. No host had yet been frozen past its takeover, so P22 was hardly tested.
The sandbox that broke P27 was passing its own limit on purpose, and was called lost and not `OutOfMemory`. In that instant its host said that it had reached its hard limit, or one above it. Which limit the kill was for was not shown.
The failover beside a slow etcd took 15.7 s. The slowest took 19.4 s with all services up.

With seed 324033 the rig had 10 cores of a machine whose load was up to 356. The stale copies on both frozen hosts ran at the thaw, and their wardens began to freeze them within 10 ms. Neither answered a call.
A janitor again exited during an outage of the store, and was started again. All 18 failovers took at most 16.8 s with all services up, and the longest, beside an outage of etcd, took 52.1 s in all.
FP-1, WO-7 and KN-34 did not show, but nothing has fixed them. Of the 93 promises, 67 held and 20 were not exercised.

With seed 49860 the rig had 12 cores of a machine whose load was up to 212. On one of the two frozen hosts a stale copy was seen to run at the thaw, about when its warden began to freeze it. It answered no call.
A janitor that was started during an outage of the store again gave up, and was started again. All 17 failovers took at most 16.8 s with all services up, and the longest, beside an outage of etcd, took 48.4 s in all.
RS-3, FP-1 and WO-7 broke no promise, but nothing has fixed them. Of the 93 promises, 68 held and 20 were not exercised. All 26 falsified records were caught.
The check uses neither the Python SDK nor E2B, and never calls `Input`, so it says nothing of the fixes to those since b159e53.

**The random tests** ([CONTRIBUTING.md](../../CONTRIBUTING.md#the-random-tests)) each ran for 20 minutes on b8b376e, with the trial restore. All 97 seeds of memory passed, and all 31 of files. Of 16 seeds of descriptors, one met ST-5.
Shorter runs found CHK-11 to CHK-17. On 20b9ba7 the program with forked workers fails in 5 seeds of 5. After the fixes, the short forms passed on 184 fresh seeds of files and 101 of descriptors.

## Runs on 9fbd7b5b
The last change to the system is 9fbd7b5b. Every run is listed.

| Run | Commit | Result |
|---|---|---|
| `.ci/run` | b8a12786, which lacks one fix of repeated input | Passed, in 62 minutes. |
| `.ci/run` | b947dcb8 | **Failed** in two tests, at a load of 100 to 160: [CI-7 and CI-8](../bugs/late-on-a-crowded-machine.md), which are open. |
| `.ci/run` | f5244c6c, the same code, on a quieter machine | Passed `make test`, `make demo` and `make faults`. It was stopped as `make stock` began, for lack of time. |
| `make promises`, whole | 9fbd7b5b | **Failed:** five promises were broken, by the known KN-4, CHK-7 and KN-12. It uses neither the Python SDK nor E2B. |

The other suites last ran on 788ccc2 or just before, which lacks about twenty small fixes. They shared one machine of 32 cores with each other and with CI, mostly on six to ten cores each, at a load of 60 to 245.

| Run | Commit | Result |
|---|---|---|
| `.ci/run` | 788ccc2 | Passed, in 71 minutes. On b159e53, with the same system, it then **failed** in [two tests](../flaky-tests.md), for bugs that are now fixed. |
| `make promises`, twice | 667d70d, which lacks three lines of an import | **Failed,** as the table above says. The second run was stopped after 33 of 42 scenes, for lack of time. |
| `make promises`, whole | b159e53, whose system is that of 788ccc2 | **Failed:** six promises were broken, by the known RS-3, KN-4, CHK-7 and KN-12. All 26 falsified records were caught. |
| `make faults` | 9e40494, and 788ccc2 within CI | Passed both times. |
| `make faults-slow` | 04bba64, which lacks six small fixes | **Failed** in one of eight tests, so its tests of the S3 client did not run. That test was wrong, and [its replacement](../flaky-tests.md) passed on the same seed. All seven plants were caught. |
| `make model` | 04bba64 | Passed. |
| `make torture` | 788ccc2 | **Failed:** [Chromium hung](../bugs/chromium-hangs.md) (FT-1). The other 30 programs passed 450 cycles each. |
| `make known` | 788ccc2 | **Failed** in one test of 409, where [CHK-5](../bugs/unkillable-process.md) showed again. |
| The 178 reproducers of the review | 788ccc2 | **11 fail.** Nine are those of the open CL-13, CL-14, DSK-12, KN-4, KN-18 (two), KN-19, KN-30 and KN-31. In CHK-1's, one command ran out of time beside a slow store. In CHK-4's, two failovers broke P31, one of them in 25.8 s beside a slow etcd, as in FP-1. Three more did not compile against a test's helper, and pass since that was put right. |

Not run on this code: `make parity` at full length, `make random`, two cores, and many machines.

## Runs of the fault tests
The latest independent check ran at 289b5a7 for 32 minutes on 16 machines, with 156 faults and 226,716 calls. It found no wrong byte, no lost save and no second copy,
and no outage was scored. **It failed on progress: of 41 failovers, 12 took over 20 s until the last resume and 17 until the last answer, the worst 92 s.** Eleven of the twelve met an outage of all
etcd, all storage or both gateways. Also, two forks were lost from the start on a host that had just restarted, and one collection was not decided in three minutes.
[The journal](independent-check-3.md) has every run and the open findings, and [the check before it](independent-check-2.md). The runs below are of earlier code.

Every run on the rig so far, in order. The machine had 32 cores and was shared, at a load of 70 to 480; *2 cores* means
that the whole rig was pinned to two of them. Calls are as the checker counts them: one for each sandbox of a batch.

| Run | Seed | Test | Calls | Faults | Losses | Result |
|---|---|---|---|---|---|---|
| 1 | 549336 | workload on `forkyard up` | 1,122 | 0 | 0 | **Failed**: 13 commands hung (a) |
| 2 | 238031 | Schedule | 3,121 | 34 | 41 | **Failed**: 3 false alarms (b) |
| | | Failover | 1,668 | 4 | 15 | **Failed**: 1 false alarm (b); 15.8-17.9 s |
| 3 | 806014 | Admission; Outages; Origin; MidSnapshot | 1,757 | 9 | 7 | Passed |
| | | DeepChain | 3,499 | 0 | 0 | Passed |
| 4 | 263839 | Planted bugs | | | | **Failed**: 1 was caught under promise 4 only (c), and 4 was missed (d) |
| 5, 2 cores | 520885 | Schedule | 1,612 | 34 | 40 | **Failed**: (e), and no heartbeat came by the network (f) |
| | | the other five | 2,461 | 16 | 21 | Passed; failover in 16.1-17.2 s |
| 6 | 636730 | Planted bugs | | | | **Failed**: four caught, 3 did no harm (g) |
| | | TwelveHoursLater | 244 | 0 | 0 | Passed |
| 7 | 954447 | Schedule, 3 rounds, 10 groups | 15,988 | 102 | 259 | **Failed**: 1 violation (h) |
| | | Planted bug 3 | | | | Caught |
| 8, 2 cores | 931515 | Admission; Schedule; Outages | 2,209 | 39 | 26 | Passed |
| | | Failover | 962 | 4 | 14 | **Failed**: 17.6-20.3 s (i) |
| 9 | 258548 | DiskFills, before the fix for (h) | 1,218 | 1 | 14 | Passed: it does not reproduce (h) |
| 10, 2 cores | 759161 | Failover | 1,023 | 4 | 20 | Passed; 14.2-15.9 s |
| 11, 2 cores | 942835 | Schedule | 2,618 | 34 | 27 | Passed |
| | | Admission; DiskFills; Outages; Origin; MidSnapshot | 2,411 | 13 | 20 | Passed |
| | | Failover | 1,032 | 4 | 17 | **Failed**: 15.2, 16.1, 32.5 and 35.2 s (j) |
| 12 | 888000 | Planted bug 1, with (c) taken back | 19 | 1 | 1 | Caught, by a fork and a resume |
| 13 | 239848 | Schedule | 1,903 | 34 | 30 | **Failed**: one pack leaked (k) |
| | | Failover | 1,438 | 4 | 20 | **Failed**: the same pack; 13.2-14.9 s |
| 14 | 727898 | Admission; DiskFills | 1,031 | 2 | 0 | Passed |
| | | Schedule | | | | **Failed**: the rig crashed (l) |
| 15 | 727898 | Admission; DiskFills; Schedule; Origin; MidSnapshot | 5,785 | 43 | 45 | Passed |
| | | Outages | 1,205 | 4 | 0 | **Failed**: a host was over its reported limit (m) |
| | | Failover | 1,287 | 4 | 17 | **Failed**: 0.6, 18.4, 18.9 and 20.4 s (j) |
| 16 | 727898 | Outages; Failover | 2,918 | 8 | 20 | Passed; 14.1-19.0 s |
| 17 | 314374 | Admission; DiskFills; MidSnapshot | 2,270 | 7 | 6 | Passed |
| | | Schedule; Outages; Failover; Origin | 6,280 | 44 | 49 | **Failed**: 1,003 times "a destroyed sandbox ran on" (n); 14.8-15.2 s |
| 18, 4 cores | 57126 | Failover, on the same code | 1,618 | 4 | 16 | Passed; 13.5-14.5 s |
| 19, 4 cores | 811958 | Admission | 66 | 1 | 0 | Passed |
| | | DiskFills | | 1 | | **Failed**: commands hung (o); the run was stopped there |
| 20, 4 cores | 662093 | Admission; DiskFills; Schedule; Outages; Origin; MidSnapshot; MainJob | 5,619 | 53 | 29 | Passed |
| | | Failover | 881 | 4 | 18 | **Failed**: 20.9-24.9 s (j) |
| 21, 4 cores | 819097 | All of `make faults-slow`: DeepChain; TwelveHoursLater; the plants' scenarios unplanted | 4,220 | 8 | 8 | Passed |
| | | ClocksJump | 1,480 | 2 | 17 | Passed; 13.3 and 14.6 s |
| | | Planted bugs | | | | All five caught |
| 22, 4 cores | 967043 | All of `make faults`, on 63de5f8, in 11 minutes | 5,024 | 59 | 56 | Passed; 13.5-15.1 s |
| 23 | 70637 | All of `make faults`, on f2e1752 | 11,659 | 61 | 61 | Passed; 12.6-16.2 s |

Run 15's two failures came while other work held the machine at a load of about 500. Run 16 repeated them on the same code with
the machine nearly idle, to see whether that mattered. It fixes nothing: both are open.

During runs 19 to 21 other work had priority on the rig's cores for much of the time, and kept the disk busy. For run 22 that was
stopped. So its pass does not undo run 20's failure. MainJob's own answers, about 900 a run, are not among the calls.

The rest of run 8 and one more run of DiskFills (seed 905743) were stopped when the machine's own disk filled up under
Ceph. Two tries did not get as far as a cluster, as their builds failed, and neither did run 4's TwelveHoursLater.

### On a machine of 8 cores
Two or three rigs ran side by side for most of these. *Starved* pins the rig to that many cores, beside busy loops. *Job* is `TestMainJobUnderTheSchedule`,
with its rollouts that were correct and lost. Losses here leave out those that only a pause or a resume reported.

| Run | Seed | Test | Calls | Faults | Losses | Result |
|---|---|---|---|---|---|---|
| 24 | 113872 | Failover; Job | 7,095 | 38 | 98 | Passed; 12.6-13.0 s; 232 and 32 |
| 25, starved on 4 | 598611 | Failover | 1,062 | 4 | 23 | Passed; 13.2-15.5 s |
| 26-29, starved on 2 | 245021, 225228, 522417, 969948 | Failover | | 16 | | **All four failed**: at worst 26.5, 30.0, 22.0 and 28.3 s (j) |
| 30, starved on 4 | 672334 | Job | 3,892 | 34 | 64 | Passed; 142 and 32 |
| 31 | 900807 | `make faults`, on another such machine | | | | **Failed**: a failover of 21 s (j) |
| 32 | 1987 | `make faults` | 10,888 | 57 | 49 | **Failed**: Ceph stopped in the last test (q). The rest passed; 12.6-17.2 s |
| 33 | 852568 | `make faults-slow` | | | | **Failed**: plant 2 no longer applied (r). The rest passed, TwelveHoursLater too |
| 34, 35 | | `make faults-slow`; Failover | | | | **Failed** to start (q) |
| 36-39, starved on 2 | 181021, 797867, 229698, 178514 | Failover, after the fixes for (j) | 4,637 | 16 | 77 | Passed; 13.9-19.0 s |
| 40 | 873013 | All of `make faults-slow`, in 9 minutes | 7,012 | 10 | 20 | Passed; all five plants caught |
| 41 | 409906 | All of `make faults`, on da7d0ec, in 11 minutes | 22,936 | 92 | 82 | Passed; 12.5-13.7 s; 262 and 86 |
| 42 | 341824 | All of `make faults` | 24,278 | 90 | 48 | Passed; 12.6-13.5 s; 174 and 2 |
| 43-45 | 240516, 57087, 799163 | Job | 13,288 | 102 | 202 | Passed; 516 and 96 |
| 46 | 259964 | Job | 3,774 | 34 | 74 | **Failed**: (s); 123 and 49 |
| 47-49 | 259964, 285993, 636359 | Job, on e836534 | 17,337 | 102 | 126 | Passed; 687 and 101 |
| 50 | 284078 | All of `make faults`, on e836534, in 12 minutes | 19,663 | 94 | 94 | Passed; 12.5-13.5 s; 91 and 81 |
| 51 | 191477, 927144 | All of `make faults` in two halves, on bfbace1 | 13,607 | 91 | 110 | Passed; 13.1-13.7 s; 227 and 33. Ten losses were to disks that the rig filled |
| 52 | 896269 | All of `make faults`, on 9223ef2 | 14,764 | 98 | 71 | Passed; 12.5-13.2 s; 176 and 0 |
| 53 | 692190 | The same, on 064b34a | 14,334 | 93 | 55 | Passed; 12.2-13.4 s; 201 and 59 |
| 54, 55 | 414145, 169261 | The same, on 812cb9d | 28,458 | 186 | 200 | Passed; 12.5-13.9 s; 347 and 165 |
| 56, 57 | 404767, 548703 | All of `make faults-slow`, on 9223ef2 and 812cb9d | | | | Passed; all five plants caught; beside a second fault, 12.7-14.7 s |
| 58 | 135947 | `make faults`, on 812cb9d | | | | **Failed**: a killed lazyfs was stuck in its own mount, so the rig could not clear its host, and hung. Its kill now aborts the mount, as a new warden does (f33ec14) |
| 59, 60 | 135947, 636824 | All of `make faults`, on f33ec14, side by side | 19,506 | 188 | 157 | Passed; 13.0-14.5 s; 115 and 57 |

`make model` passed beside run 32: 5,238,924 states, 10,002 seeds, 243 planned crashes, and all 13 and 17 planted bugs caught. It passed again on 812cb9d.

- (q) So many rigs had left under 2% of the disk free, at which Ceph's monitors exit. They now go on to 1%. A rig needs about 5 GB.
- (r) The patch now follows the code. A second review found it as strict.
- (s) The benchmark destroyed lost rollouts a millisecond before it paused all by label, and counted their `NotFound` as a failure. The benchmark was
  fixed, and the test is unchanged. A trainer can meet the same: a pause by label fails for a sandbox that is destroyed meanwhile, and pauses the rest.
- The second review of the main job's checks found one loose end: after an acknowledged pause, and until a resume names the host, any host's earlier fault excuses a loss.

### On twelve machines
Four ran Ceph, three of those etcd too; two ran a gateway and a janitor, five a host of 3 GiB, and one the workload. They had one or two AMD
cores, and Linux 6.18 or 7.3. Roles spoke mutual TLS. The faults were power loss (of hosts, gateways, one storage machine and all four
at once), frozen machines, partitions (one-way too) and destroyed machines.

| Commit | Seed | Minutes | Faults | Calls | Losses | Result |
|---|---|---|---|---|---|---|
| 9f84e3d | 4101 | 8 | 17 | 57,917 | 97 | No violation. No witness was heard (f), and two hosts' disks needed mending by hand after their power loss. |
| 8fe15af | 770213 | 30 | 60 | 209,238 | 500 | No violation, with the witness. Twice a host and a storage machine were destroyed together; the first storage machine was replaced. |

Faults are counted as scheduled. In the second run three captures were refused as `Uncapturable`, which breaks no promise. Their messages
were not kept. We have since reproduced one cause that those faults give: a thread that waited 10 s for a page, with the store away, was
blamed on the program. That is now `Unavailable` (`TestStorageOutageIsNoRefusal`). A few fixes came after 8fe15af, among them (k), and have had only the rig's runs above.

### On fourteen machines, with full hosts and clocks that jump
Three ran etcd, four Ceph, two a gateway and a janitor, four a host of 1.5 GiB, and one the workload, with large tasks. They had one to
four cores. Beside the faults above, all etcd members lost power together, a host's disk was filled, and wall clocks were set forwards and back
by 2 to 13 hours, on one machine or on nearly all. A shedding was counted from `/proc`, when a living guest gained a mapped file and lost anonymous memory.

| Commit | Seed | Minutes | Faults | Calls | Losses | Sheddings | Result |
|---|---|---|---|---|---|---|---|
| 41d5481 | 682769 | 1 | 0 | 4,210 | 0 | 55 | No violation |
| 41d5481 | 379730 | 15.5 | 35 | 61,249 | 139 | about 530 | **Failed**: 100 violations by early expiry (o), and 95 calls undecided (p) |
| 2b9840d | 347085 | 3.3 | 8 | 13,784 | 105 | 168 | No violation. A host and a storage machine were destroyed together; Ceph's clocks were left alone. |
| c98a149 | 246191 | 3.3 | 9 | 11,093 | 62 | 171 | No violation. It repeats the faults of (o), and restarts a janitor while clocks are ahead. |

The last had three hosts and three storage machines. No answer in any run had a wrong byte, no two copies overlapped, and every loss lay near a host's fault.
A full `fsck` was clean before and after everything was deleted. The full 15 minutes were not repeated after the fix, and a564547 came after them all.

Before these, on one host without faults: three runs were clean (seeds 669157, 163336 and 901450), and one page that was planted wrong in `Shed` gave 18 violations.

- (o) **Fixed in c98a149.** The clocks were 9 hours behind for 45 s. Once they were right, both janitors restarted, and at once expired the snapshots and
  sandboxes that had been made or resumed in that time, with 45 minutes to live. That lost acknowledged data. It was a known gap of `journal/clocks.md`.
- (p) **Open, in Ceph.** Two minutes after its clocks had been 13 hours ahead and were set back, a storage machine was destroyed. Ceph did not mark it
  down until its replacement refused a connection, 228 s later, and calls that needed the store hung until then. Restarted, and without the jump,
  it took 6 s. So we infer that the jump stalls Ceph's timers: restart its daemons after setting their clocks back.
- Twice a host logged that a sandbox was thawed before all its threads were caught. No answer showed it. A cause has since been [found and fixed](../ceiling.md#a-stall-in-the-middle-of-a-cure).
- With a host cut off and the others crowded, steps of large tasks took 14 s. The checker bounds a call only by three minutes.

**A further run** was independent too, on the same layout with ten groups and the witness.

| Commit | Seed | Minutes | Faults | Calls | Losses | Result |
|---|---|---|---|---|---|---|
| 5446791 | 996225 | 5.5 | 13 | 19,987 | 34 | No violation, and every loss lay near a host's fault. `fsck` was clean, also once all was deleted. |

A host, a machine with a gateway and a janitor, an etcd member and a storage machine each lost power, froze and were cut off, for 15 to 25 s.
A second host lost power while a storage machine was cut off, and at the end all of etcd did. Power loss dropped unsynced writes of
etcd alone. No clock was set, no machine destroyed and no failover timed.

### On sixteen machines, beside the benchmark
These were again independent. Three machines ran etcd, four Ceph, two a gateway and a janitor, six a host, and
one the workload. They had one to four AMD cores. Two hosts had 2 GiB and four 1.5; in the first run, 3 and 2. `smoke` and `weight` ran again and again, with three tasks:

    faults record --duration 34m --groups 8 --bench smoke,weight --witness IP

| Commit | Seeds: workload; faults | Minutes | Faults | Calls | Losses | Benchmark's rollouts: right; lost | Result |
|---|---|---|---|---|---|---|---|
| c054be7 | 828516; by hand | 5 | 8 | 33,334 | 67 | 490; 0 | No violation |
| 7a81c09 | 428668; by hand | 4 | 5 | 19,931 | 0 | 352; 0 | No violation |
| e836534 | 849889; 474798 | 34 | 71 | 138,237 | 253 | 1,913; 115 | The five promises held. **Failed** on progress: (t), (u), and 3 verdicts (v) |
| 1c19a93 | 267893; 755543 | 10.5 | 23 | 40,469 | 38 | 636; 0 | No violation by the checker; one failover of 7 took 21.8 s (u) |
| ed21528 | 283126; by hand | 3, without `weight` | 6 | 16,488 | 26 | 210; 0 | No violation by the checker; failover in 13.2 to 16.4 s; (t) again |

The long run had 33 faults of hosts, 13 of storage, 13 of gateways and janitors and 12 of etcd, mostly two at a time: power loss, freezes, partitions
(one-way too), killed lazyfs, stopped daemons, shutdowns, full disks, damaged caches, and gateways' clocks 3 hours ahead. All of etcd lost power for a minute, and so did
all storage and both gateways for 15 and 10 s. Six machines were destroyed and replaced, in pairs: twice a host with a storage machine, and once an etcd member with a gateway.

| Promise | Evidence in the long run |
|---|---|
| Saved, isolated | 48,663 steps and looks had the checker's bytes, and 27,091 of the benchmark's commands gave no wrong answer. Nothing said `Corrupt` or `Uncapturable`. |
| One place | The witness heard 5,516 copies, and no two of one sandbox overlapped. |
| Kept | 778 collections ran beside 3,566 snapshots. 109 runs of `fsck`, with a full one at the end, found nothing missing or damaged. |
| Explicit | 126 forks were refused, each with its reason. All 64 that could not have fitted were among them. |
| No loss without a cause | By their logs, hosts began anew only at faults of their own, and none when etcd or the store was away. |
| No leak | With all deleted, the store held the 169,092,434 bytes that it had begun with. |

CPU profiles of the hosts showed parking, shedding and gathering at work; they were not counted. Power loss dropped unsynced writes of etcd, and of two
hosts, of which one lost power in the first run and one in the fourth. The store's `--capacity` was not reached, and no etcd was restored from a backup.
The paused sandboxes that the workload puts aside inherit a wave's label, so preemptions resume them: only its snapshots lay untouched for the whole run.

### On fifteen machines, with every failover timed
These are the latest runs, and were independent. Three machines ran etcd (1 core each), four Ceph (3), two a gateway and a janitor (2),
five a host of 2 GiB (3) and one the workload (2): AMD EPYC virtual machines with Linux 7.3. The command is the one above. Hosts' process names were
relayed to the witness as well. Minutes are those with faults, and a fault counts once for each machine. **Every run failed the checker**; none had a wrong byte or a leak.

| Commit | Seeds: workload; faults | Minutes | Faults | Calls | Losses | Rollouts: right; failed | Failovers over 20 s | Also broken |
|---|---|---|---|---|---|---|---|---|
| f862bf1 | 230605; 161163 | 11 | 44 | 44,876 | 318 | 572; 124 | 5 of 13, to 37 s | 2 verdicts (v) |
| 78bd9d7 | 505447; 938072 | 10 | 40 | 35,523 | 156 | 553; 205 | 6 of 10, to 56 s | 69 verdicts (v); a host stayed down (z) |
| 132a281 | 98901; 113451 | 10 | 39 | 42,277 | 202 | 565; 63 | 3 of 13, to 28 s | |
| 132a281, `--capacity 1000MB`, no benchmark | 226264; by hand | 2.5 | 5 | 7,737 | 7 | | 1 of 2, 31 s | 20 calls undecided (y) |
| e69c215 | 338009; 889159 | 32.5 | 115 | 127,636 | 506 | 1,663; 159 | 20 of 33, to 87 s | lazyfs could not die (x) |
| f33ec14 | 429838; 658502 | 19 | 74 | 69,448 | 691 | 869; 241 | 21 of 39, to 53 s | **One place**, once (w) |

The long run had 48 faults of hosts, 26 of gateways and janitors, 22 of storage and 19 of etcd, of the kinds above, mostly two or three at a time. All of etcd,
all storage and both gateways lost power in turn, and six machines were destroyed and replaced, in pairs. The last run repeats it after the fix for (x),
for only 19 minutes, with four machines destroyed and 22 kills of a warden or of lazyfs. In both, every failed rollout was a reported loss.

| Promise | Evidence on e69c215; on f33ec14 |
|---|---|
| Saved, isolated | 60,746 and 29,787 steps and looks had the checker's bytes. 21,237 and 12,288 of the benchmark's commands gave no wrong answer. |
| One place | No lost generation answered. The witness heard 4,903 and 3,300 copies, and one overlap (w). |
| Kept | 520 and 436 collections ran beside 1,995 and 1,122 snapshots. 112 and 67 runs of `fsck` found nothing missing or damaged. |
| Explicit | 164 and 78 forks were refused, each with its reason. All 72 and 40 that could not have fitted were among them. |
| No leak | With all deleted, Ceph itself counted the 169,092,699 bytes that it had begun with. |

| Seconds from a host's failure until | e69c215: median; worst; over 20 s, of 33 | f33ec14: the same, of 39 |
|---|---|---|
| the first client was told | 13.1; 78.6 (x); 1 | 13.1; 19.9; 0 |
| the last waiting sandbox was resumed | 15.1; 84.6 (x), then 19.8; 1 | 14.6; 34.6; 6 |
| the last small one had answered | 14.2; 79.0 (x), then 25.8; 4 | 15.2; 22.3; 6 |
| the last had answered, which the checker judges | 23.4; 87.1 (x), then 69.6; 20 | 22.0; 53.2; 21 |

Each of those 41 slow failovers had a second fault under way. In 38 the last sandbox was a large one, whose look reads 144 MiB, and in 15 the workload
itself paused it meanwhile. Such looks took 2.0 s at the median and 10.5 s at p90 even in the nine minutes before the long run's faults; at the start
of the other runs, 0.6 to 0.9 and 2.6 to 5.2 s. Other faults add to it: sentinels on healthy hosts waited 7 to 8 s beside a frozen gateway, and
often 3 to 10 s beside one silent etcd member or storage machine. One host that died while all of etcd was frozen, in each of two runs, was not timed: its clients
were told after 29 and 39 s. Power loss dropped unsynced writes of etcd and of two hosts, but not of Ceph.

### What the runs found
**Open**
- (w) **A stale copy ran for a moment when a frozen machine woke.** All of a host's processes were frozen for 28 s, and a sandbox was resumed elsewhere and destroyed
  meanwhile. At the thaw its old copy beat once, about 40 ms before the warden froze it. It answered no call. The record does not say whether the beat came by the
  network or only from `/proc`. It was seen in one of nine such freezes. Nothing stops sandboxes from being scheduled before their warden is, and we know no way to change that
  ([journal](../stale-copies.md)). Such a copy cannot answer, save or send a byte.
- (y) While storage is short, a command in a sandbox that is held waits with no error; only `forkyard inspect` says why. That was as documented, but 20 calls
  waited out the checker's three minutes. Forks and snapshots were refused with the reason, 221 times, and the store stayed under 561 of its 1,000 MB. **Since fixed:** such a call ends with the reason after two minutes.
- (z) A warden that is killed while its sandboxes are frozen, and restarted in another freezer cgroup, cannot remove them and never starts. **Since fixed:** it finds them by a file in its directory.
- (t) **One gateway without a quorum of etcd stalls its clients, though another is healthy.** It retries until the caller's deadline, and clients take turns among
  gateways. Split off for 30 s with an etcd member and a host, it let 100 calls end, against 3,524 in the next 30 s, and that host's failover took 31 s.
  Cut from etcd with no other fault, it let 68 end in 23 s, against 2,136 in the 14 s after the cut. Nothing wrong was answered. **Since fixed:** it says `Unavailable` after 5 s, and clients pass it over ([journal](../second-faults.md)).
- (u) In 7 of the long run's 17 timed host failures, the last lost sandbox answered after more than 20 s: 20.4 to 41.4 s. The first client was told
  within 15.3 s each time. Beside (t), the rest went, in the cases that were read, to cold starts and looks of up to 150 MiB. Ceph was often near 90% of its cores, and a second fault was under way.
  Three causes are [fixed, and others are left](../second-faults.md).
- (v) `bench weight` pins its probes to one host, and counts the `Invalid` that it gets once that host is dead as a failure. So does the checker, which was
  left as it is. The system's answer is the documented one. **Since fixed:** the benchmark goes on with the next host.
- (j) The 20 s bound has 7 s of slack, and a cluster that is starved enough can use it up, though nothing wrong is answered. A client hears of the loss after 12 to 14 s, nearly
  all of it silence and rule 5's wait, and the cold start has the rest. Two causes are fixed ([journal](../fencing.md)): a grace that outlasted etcd's outage, and lost sandboxes
  all going to a host that had just restarted. On two starved cores it now takes up to 19 s. Any time for which etcd's writes stall is added.
- (m) Seven siblings grew together, and in two samples 5 s apart a host that reports a limit of 544 MiB held 640 and 579. On a small host
  the limit that the kernel enforces lies 256 MiB above the ceiling, which is more than the reported sixteenth, so a late brake can
  show. Every sibling finished intact. Enforcing the reported limit would end sandboxes instead; braking earlier would halve a
  small host's room. Neither is done. The brake now goes down to a quarter of a core. It has not recurred in runs 24 to 50;
  the most that we saw there was 522 MiB, on two starved cores.

**Fixed in the system**
- (x) A killed lazyfs could wait for ever in its own mount. After a warden's death that kept a host down for six minutes, until the mount was aborted by hand. After its
  own, the warden noticed nothing for 66 s, and then lost sandboxes that had been placed there meanwhile. Fixed in af69701. On f33ec14, 20 of 22 kills were timed
  to meet that wait, and every host was back within 10 s. The checker does not notice a host that stays down; that was read from the logs.
- (o) A park that was refused for lack of disk left its sandbox's output held back, so commands never ended. It came in with that refusal.
- (j), in part. One slow moment of etcd spared a dead host for 11 s, and an etcd that took over a second froze every host
  ([fencing](../fencing.md), [renewals](../commit-protocol.md)).
- (k) A pack of 34 KB stayed in the bucket's listing, though every collection deleted it without an error. It first showed
  just after one storage node had been stopped and as another was killed. Removing an object's data by hand under Ceph's
  gateway gives the same symptom, and writing the object and then deleting it cures that; the collector now does so. That
  the run had the same cause is inferred, not seen.
- (a) A command that a pause catches halfway waits until somebody resumes its sandbox. That is meant, and the workload
  now resumes what it pauses. But after a drain nobody would, and the command hung for ever. It now carries on by itself.
- (c) A fork or resume that found a pack missing said `Unavailable` for ever. It now says `Corrupt`.
- (e) Status showed more memory used than the limit: the ceiling gives way by a sixteenth. The reported limit now includes that,
  and large hosts keep room for it (see the review below).
- (h) A host's full disk turned a sandbox's file system read-only, and its wake failed as `Incompatible`. Any file system
  error now loses the sandbox explicitly.
- A sandbox lost on a live host, say to a full disk, could resume only there. Any host can now claim it.
- (b) A fork or resume on a host that is dead or unknown said `NotFound`, as if the sandbox were gone. It now says `Invalid`.
- (i) The term went from 6 s to 5 s; see [the journal](../fencing.md).

**Changes to the test, and their review.** A second review, independent of both the system and the test, read each change
that followed a failure.

| | Change | Was the test wrong? | Is it as strict? |
|---|---|---|---|
| (a) | The workload resumes what it pauses. | Yes: waiting for a resume is meant. | Yes. The drain, where it was right, got a case of its own. |
| (b) | `NotFound` was excused if it named the host asked for. | No: a trainer would have misread it too. | Now it is. The system was fixed and the excuse removed. Only `Invalid` that names that host passes, without proof that the host was down. |
| (c) | What `fsck` finds counted against promise 1 as well as 4. | No: the system hid the loss as `Unavailable`. | Now it is. The change let plant 1 pass though no client saw the loss, and was taken back (run 12). |
| (c) | A fork that proves a snapshot failed the test only if refused. | Partly: plants need the checker to judge `Corrupt`. | Now it is. `SandboxLost` and `Uncapturable` had slipped through, and fail it again. |
| (d) | Commits are held up while collection runs. | Yes: it missed plant 4. | Stricter. It still insists on a snapshot under way at the host's death. |
| (e) | The system reports a limit that is a sixteenth higher. | No, the report was. The stretch is by design, and on the rig lies within `--memory`. | Now it is. The checker believed any limit; the rig now holds it to 544 MiB. Above 68 GiB the stretch passed `--memory` itself, which was fixed. |
| (f) | Heartbeats go by TCP. | Yes: egress carries no UDP. | Stricter: a run fails if none arrives. Until run 7 only `/proc` witnessed them. |
| (g) | Plant 3 also lengthens the term that it ignores. | Yes: no copies had overlapped, so there was nothing to catch. | The checker is unchanged, but the plant is cruder. A unit test now has it catch an overlap of 0.6 s. No plant shows that a missing margin alone is caught. |
| (j) | CI left out `TestFailover`. | No. | Now it is: it is back, with its 20 s. |

Every later change to an existing test, checker or rig (dd4049f to f2e1752) was read by an independent review. Those not listed
only add cases or follow a signature.

| Change | Was the test wrong? | Is it as strict? |
|---|---|---|
| (n) The witness makes up for steps of its own wall clock (7f2c3a7). | Yes: it compared two clocks. | Yes. Without a step it does what it did. |
| Damaging a cache must change a byte (38f5c4b). | Yes: it could damage nothing. | Stricter. |
| 500 commits may take 45 transactions, and 18 on a simulated etcd, not 100 (69a5f4b). | It was loose. | Stricter. |
| vim runs with a clock that moves only when it waits (26dfe2e). | Yes: outside any sandbox, vim 9.0 stops showing what is typed once each reading of the clock takes 1.5 ms. | For terminals, yes. vim no longer tests `gettimeofday`; `busy.c` has a case for clocks. |
| Placement: hosts may decline, the busiest may get 10 and not 18, and a home is too full at 420 and not 400 (2804208). | The design changed. The 400 was not wrong: it passes 10,000 times. | Now it is: 400 is back. The declining host is a model in the test, so gateways' choices alone are no longer bounded. |
| `TestStateSurvives` and the torture also shed (8707395). | No; it is an addition. | Nearly. The former now never moves straight after a capture that runs on, and the latter moves in 3 turns of 5, not of 4. |
| Four cases of refusal became cases of keeping: inotify events, `SEM_UNDO`, data on an unaccepted connection, early terminal input (15f4a3a). | The system now keeps them. | Stricter. |
| A snapshot is passed off as another kernel's if it needs no vDSO, not if it needs less than the whole class (df42df1). | Yes, now that the class names the vendor. | Yes: the same snapshots. |
| The programs' hosts have caches of 1 GiB (d0d001e). | No; it saves disk. | Yes. |
| That bound of 10 then became 15, and the test of hosts that all decline gives them equal loads (b12d5b9). | The design changed again. | Looser than 10, stricter than the first 18. |
| Python's comparison is interrupted by 1,024 page faults, and no longer by allocating 64 MiB (f39dd07). | No; it aims at another cause. | Not shown: the old case was replaced, and not kept beside it. |
| The first sandbox of `TestWritersAreHeldWhileStorageIsSpent` queues (a2a9cfb). | Yes: an explicit refusal is allowed there. | Yes. It no longer notices a reservation that is given back late. |
| The model's plants follow the collector's code, and one is new (3422935). | Yes: they no longer applied. | Stricter. |
| (o) `TestTwelveHoursLater` has lives of 90 s and lets them pass (c98a149). | Yes: it required the janitor to believe a jumped clock. | Yes: snapshots must still expire, and paused sandboxes must not. A very slow machine could now fail it. |
| `TestLostOnALiveHostComesBackAnywhere` damages every large new pack, not the largest (f2e1752). | Probably: a late save leaves a second copy that nothing reads. That this caused its one failure is inferred. | Yes: it still insists on `Corrupt`, and on recovery. |
| `bench breadth` lets a resume go to a third host. | The chosen host could be full. | For answers, yes. It is easier to time than before. |
| `TestStorageOutageIsNoRefusal` thaws and tries again if a freeze succeeds (5446791). | Yes: it took any uninterruptible wait for the wait for a page, and a freeze may succeed after another. That this caused its failure is inferred. | Yes: it still needs a timeout that is no refusal, and fails with the old bug planted. |
| `TestABatchSurvivesItsGateway` stops the janitor while it holds a host's daemon (5446791). | Yes: a host that is held beyond its term is meant to lose its sandboxes. **But the change does not cure it.** The daemon's own kernel timer kills it 1.5 s after its term of 5 s, before a janitor would fence it. With a delay of 18 s planted, the old and the new test both fail. A slow machine can still fail it. | Yes: its assertions are the same, and it catches outcomes that are reported twice. No janitor now runs beside the batch. |
| It now drops the packets to that host instead, which goes on renewing (1ed7e55). | Yes, as above. It passes with delays of 18 and 25 s planted. | Yes. The dead gateway's request races its retry less often. |
| `TestStateSurvives` runs with and without shedding, and Python's comparison meets both causes (396692c). | They had replaced older cases. | Stricter than either earlier form. |
| The rig's kill aborts the mount of a lazyfs that cannot die (f33ec14). | Yes: its kill stands for a machine's death. The hang itself was the system's (x). | In its assertions, yes. But `make faults` can no longer show (x) after a warden's death; a test in `internal/host/warden` does. |
| `WakesForItsTimers` sleeps in a loop (fde75dd). | Yes: its program had ended if parking took over 3 s. | Yes: it still needs a wake with no call, and a whole sleep. |

(l) The rig crashed when told to damage the cache of a host that had none yet. It now waits for one. A second review found that as
strict, and noted that the rig did not check that it damaged anything. It now does.

(n) During run 17 the machine's wall clock gained about 131 s on its monotonic clock. Heartbeats carry the one and calls the other, so every later beat
seemed to come after its sandbox was destroyed. The witness now takes such a step off each copy's beats, and is unchanged if there is none.

**Not covered.** A monotonic clock that runs at the wrong rate, and a whole machine that is suspended, whose sandboxes may
run for a moment when it wakes (w). Sandboxes here have one program, and at most 150 MiB.

## All 45 scenes on 267fad7f
Four rigs ran side by side, on eight cores each, with `-programs` and a quarter of the scenes each. All reached their end. There was no wrong byte and no lost save, and every failover took at most 18.1 s with all services up.

| Seed | Seconds | Faults | Calls | Falsified records caught, of 26 | Broken |
|---|---|---|---|---|---|
| 43137 | 545 | 6 | 19,005 | 23 | P12 and P56 (KN-4); P70 and P92 (KN-12). One `timeout` gave 124 with no fault under way, after losing 8 s, and was not judged: that fits CHK-21. |
| 897481 | 599 | 19 | 17,730 | 25 | P32: a step was `Corrupt` for scratch that the scene had damaged, which fits WO-7. |
| 838278 | 700 | 47 | 16,562 | 24 | P62: a collection across 125 s without the store was undecided after three minutes. A janitor that was started in that outage exited by itself. |
| 797087 | 636 | 79 | 18,802 | 26 | None |

With six rollouts in each of Go and Python: etcd's absence for 8 s and for a minute interrupted none. A host that was cut off for 8 s lost none, with twelve commands `Interrupted`. A crash was known in 2.3 s, and all twelve were salvaged.
