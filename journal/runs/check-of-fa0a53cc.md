# Checks of fa0a53cc, of the fixes that followed, and of the final code

Models that had not written the code did the checks, on one machine whose load often passed 100. Each find has an entry in [bugs](../bugs/README.md).

## The unchanged code
| Part | Finds | What held | Not run |
|---|---|---|---|
| The core | RF-1 to RF-4 | Seven records, of 25,041 entries under 331 faults, and 26 scenes, but for the known breaks of P12, P31 and P52 | P104 to P106, P133, P136, P170 |
| Clients and connectors | CW-1 to CW-10, all in afa1f0ce too | Loads under kills and partitions through E2B, Docker, the command line, afa1f0ce's SDK and the providers, once each | E2B's JavaScript SDK and port proxy; OCI layouts; pulls under faults |
| The operator's tools | OW-1 to OW-9 | A loaded upgrade, backups under holds, a new authority, take-overs under faults | deploy/'s scripts, the chart, `NOSPACE`, metrics, two live clusters in one bucket |

Earlier leads and unsteady tests gave CI-11 to CI-16, CI-21, CI-31 to CI-33, and CI-51.

## The fixes
Two checks of about 30 minutes found ED-1 to ED-4 in those of the ledger, the store and the janitor, and EE-1 to EE-4 in those of processes, files and clients. All but EE-1 were mended.

**Only read:** the fixes of OW-3 to OW-8, EB-5, RF-3, OV-7, RE-7, RD-17, CZ-1, CI-13, CI-14, CI-16, CI-21, CI-31, CI-32 and CI-51.
**Nobody has tried to break** the mends in new ways, CI-33's or CI-52's fix, or the earlier fixes of OV-4 to OV-7, RE-8, LD-6, KN-46 and OU-18.
**Never seen to fail:** the tests of OW-5, OW-7, ED-2, ED-3, CI-52's sweep, SD-19's orderly stop, and the new cases of CZ-1 and CW-9. EE-3 has none.

## The final code
474dba26 has the release's programs; only tests and documents changed after it. The check had six records, of **35,328 calls under 337 faults,** and 31 scenes. The records show no wrong byte, lost save, second copy, repeated command, leak or panic. Its checker caught 15 of 15 falsified records.

| Of 219 promises | |
|---|---|
| 5 were broken | P105 (FN-1, a loss), P36 (FN-2), P31 (FN-3), P12 (KN-4) and P52 (CHK-21) |
| 39 held in part | P9, P13, P39, P69, P70, P92, P93, P104, P106, P132 to P137, P153, P161, P169 to P171, P178, P184, P185, P189, P193 to P196, P198, P200, P203, P204, P206, P207, P209, P211, P213, P218, P219 |
| 175 held | Those outside the records mostly had a few calls and no fault. Known issues that it did not meet still stand. |

Of 69 failovers, six took over 20 s. One is FN-3. Five, of 24 to 33 s, lay beside an outage of all etcd, all the store or all gateways, and were within 20 s of its end.
It did not try many machines, clocks that jump, rare process states, lost unsynced writes, or installing the .deb or the chart.

The checker flagged eight more, which the check judged to be its own mistakes:
- P27 to P30 and P95: a fork began 2 ms after its host's kill, and its reply named no host.
- P24 and P25: RF-4's fix rightly said `SandboxLost`.
- P75: a command that was still running came last in the log, as documented.

The scene of `--capacity` failed too. It expected a command to run on a full store, and read a sum that a held command had yet to write. Another scene showed both, but the failing sandbox was not looked at again.

## Other runs
| Run | At | Outcome |
|---|---|---|
| CI | fa0a53cc | **Failed** in one test: CI-51. The same code had passed once. |
| CI | 23483869 | **Failed** in three, in 1,652 s: two for CI-52, and one for CI-53. |
| `make upgrade FROM=afa1f0ce` | fa0a53cc | **Failed:** the test looked for the old gateway under its port, which only this release lists. Mended, its test passed from afa1f0ce at afb6993f. |
| `make model` | fa0a53cc, db4566a4 | **Cut off** both times among the simulation's planted bugs, with none missed. The second had passed all seven models, 10,008 seeds and 291 crashes. |
| `make parity` | fa0a53cc | **Stopped** after 29 minutes, in CPython's last run. Until then only known differences showed. |

**Not run:** `make promises`, `faults-slow`, `torture`, `random` and `soak`, and all of the earlier checks' scripts together.

## Changed tests
Independent reviews read the changes of tests from ee07c278 to 23483869. These are less strict than they were:
- The tests of CY-12 (at 50 MiB), US-7 and RE-7 are marked as expected to fail, as their cures were undone.
- `TestNoSaveIsAcknowledgedAtALiveReplica` no longer guards that a first write waits for the comparison.
- `test_a_timeout_leaves_nothing…` takes `Interrupted` too. The control of `test_a_failed_read_is_not_scored…` takes an excuse if the kernel has lately logged a disk's error.
- `test_drawn_calls.py` has 900 s in place of 180, and a test of Inspect's remote commands gives its command 20 s in place of 6. US-2's added case guards nothing.

Three others were made strict again. Nobody else has read the last of those, in `waits_test.go`.
A read of the disk that takes over a second rightly interrupts a cold command, so any test of a cluster can still fail on a disk that stalls.

## Leads
Seen once or twice:
- E2B raised `TimeoutException` for a command whose host was cut off in the last 1.5 s of its `timeout`.
- One forwarded connection in 1,300 was reset after a crash and a resume.
- A data set with a `manifest.json` and files named by SHA-256 is refused on stdin, where afa1f0ce took it.
- A second gateway still answers `cp`, `commit` and `wait` for a container that `rm` has left for its reader.
- A gateway that outlives the restore of a backup from before an upgrade is listed as old, and `raise-level` refuses.
- In Go, a used key with another script gives the first result unless `CheckKey` is set. `put_archive` takes a gzip with a wrong checksum.

Only read:
- A drill's janitor calls hosts with no proof that they renew in its etcd. A failed `up --new-cluster` lets a later plain `up` found a cluster.
- Running `fsck --restored` again declares another restore. `raiseGenerations` and `Relocate` ask for no room in etcd.
- Under a long hold, marks pile up in a listing that every role reads. A forgotten hold shows in `status`, and in no `/healthz`.
- `download` widens a local subdirectory to the sandbox's mode. At level 1, `docker rm` beside a reader should fail.
- Every orderly stop of a gateway now interrupts a sandbox for a forwarded connection that its client had closed (EA-7).
