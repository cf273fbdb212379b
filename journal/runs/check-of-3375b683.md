# Checks of 3375b683, and of the fixes that followed

Models that had not written the code did these, on one machine whose load often passed 100. Each find has an entry in [bugs](../bugs/README.md).

## The unchanged code
| Part | Finds | What held | Not run |
|---|---|---|---|
| The core | RE-1 to RE-8 | Two records, of 11,046 entries under 115 faults. 19 timed waits of Java and node, through 91 moves. | The promises below |
| Clients and connectors | CZ-1 to CZ-7 | Whole rollouts of verifiers under stalls; E2B, Docker and Harbor without the store. Most ran once. | Kills, partitions, a recorded load, imports of layers |
| The operator's tools | OV-1 to OV-7 | A load on mixed builds; 8,706 packs; restores of three members; a purge of versions in a shared bucket. | Installing the .deb or the chart; a new authority; Ceph |

**The promises.** The records broke P12 (KN-4), P52 (CHK-21) and P31: 3 of 19 failovers took about 25 s, each beside another fault. The finds break P52, P56, P57, P70, P121 and P127 to P130.
About 70 held in the records, and parts of about 40 more in scenes of a few calls. **All others were not checked,** among them P13, P39, P67, P69, P77, P92, P116, P135, P136, P149, P178 to P182, P197 to P206, P209, P212, P214 and P216.

## The fixes
Each check had 15 to 25 minutes.

| At | Of | Finds | Not run |
|---|---|---|---|
| cc5e363a | Harm to jobs, input and shells; egress; `cp`; whiteouts | EA-1 to EA-6, which those fixes caused, and EA-8 | The console, `Conn.Close`, a host that is really cut off, slow parks |
| 6788ef8b | Stores, restores, lives, late tries and keys | EB-1 and EB-3, which they caused; EB-2, EB-4 and EB-5 | `--new-cluster`, deploy/'s scripts, most of health, held-up tries, slow batches |
| 4825eda9 | Large calls, memory, uploads, Docker and E2B | EC-1 to EC-4, which they caused | docker-py, TLS, the providers, large writes on a short disk |

**Nobody has tried to break** the mends of those finds, or the fixes of CZ-1 to CZ-7, OV-4 to OV-7, RE-8, LD-6, KN-46 and OU-18.

**Never seen to fail:** the tests of RD-13, RD-16, US-2, SD-12, RE-3, RK-1, CY-28, OV-4, OV-6, CZ-6, CZ-7, EA-2 to EA-4, EA-6, EB-3 and EC-1. OU-6, OU-8 to OU-10, OU-13, OU-14, OU-18, BH-1, BH-2 and RD-8 have tests of a package only.

## CI of ee07c278
| What failed | Cause | What was done |
|---|---|---|
| `test_a_script_that_is_cancelled_as_it_starts_gives_up_its_turn` | CI-9, which a fix caused | Fixed |
| `test_the_wall_clocks_leap_is_a_slow_answer` | The cure of RE-7 | Undone, so RE-7 is open |
| `test_twenty_generations_of_workers_survive_parks` | The cure of US-7 | Undone, so US-7 is open |
| `test_files_can_be_had_as_they_were_after_a_crash` | It expected FS-8's refusal | It checks the salvaged file |
| `test_a_failed_read_is_not_scored_on_a_host_without_perf_events` | Probably CI-10 | Fixed, and its control waits for a quiet log |
| The control of `test_workers_that_are_forked_after_an_offload_share_their_memory` | Its host stood still for 1 s, and we do not know why | Nothing, so it may fail again |

## Changed tests
An independent review read every change of a test up to ee07c278. Six had become less strict, and were restored, but US-2's first case is marked as one that may fail.
It found one weaker promise: since CY-12's fix, a caller that cancels is waited for half a second, and no longer for a minute.
Of the new tests that it thought unsteady, those of `test_default_limits.py`, CY-22 and CY-25 are as they were.
Nobody else has read the later changes, and the tests of CI-9, CI-10 and EC-4 were never seen to fail.

## Leads
- EA-7, seen in one run of two: a gateway's restart interrupted a sandbox for a forwarded connection that its client had closed.
- If a server never closes, only 256 of 400 closed `forward` connections work. It is CX-4's twin, and afa1f0ce has it too.
- After a drain of 8 s, a request to an idle server's port waits 8 s beside a ticking job. A client's own timeout would fire.
- With the only MinIO frozen, a child waited for a file that another host had just saved (P133). A host of 1,500 MiB peaked at 1,516 (P193).
- Once each: after a restore whose store lacks `mark/`, `rm` failed though it had worked; a keyed fork that was `Corrupt` before `fsck` was `NotFound` after it; a snapshot expired during the wait for a take-over.
- `docker rm -f` beside `docker run --rm` makes that exit with 1, where Docker gives 137. `docker rmi -f ID` refuses an image with two tags.

Only read:
- A host's sandboxes never expire while its own probe of the store fails. `up` gives `--new-cluster` only on the run that makes its keys.
- One renewal by a drill's own host lets its gateway call the real hosts, if nothing has declared the restore. The chart's janitor has no probe.
- A cut output's hint replaces that of a limit, which Docker's layer goes by. verifiers' `_await_program` returns the result of any `LimitExceeded`.
- The command line's `feed` drops most errors of `Input`. `docker save | forkyard image import -` seems to import the archive as a root file system.
- A salvage puts the monotonic clock back. `nextTimer` reads a relative timerfd of the wall clock on the wrong clock.
