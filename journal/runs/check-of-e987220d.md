# A check of e987220d: lost time, admission, tickets and backups

A model that had written none of the changes since 7865d2df tried to break them. Everything ran on three cores of a machine with a load average of 130 to 300, so trust the counts and not the seconds.
The first trials were of 7256e277, a few commits earlier.

## Finds
| Find | State |
|---|---|
| One grade that loops in as many processes as the host has cores kept every other grade waiting, for 45 s. Meanwhile the host refused every fork and create. | Fixed in ecaafe9a. The same case then waited 0.0 s. |
| One sandbox with 16 looping commands kept another's `echo` waiting for 46 s, and forks were refused. | The same |
| A bounded command waited for a second one of its own sandbox, which queued behind it. It ended with 124, and that was scored. | The same |
| First writes to 1,500 inherited files used up a grader's own timer, with 0.02 s reported as lost. 7865d2df is as slow. | Open: [BQ-1](../bugs/first-writes-are-not-lost-time.md) |
| A rollback gave a container that had dropped its capabilities a process that had them all. | Refused since 05bbf02c, also in the same trial. |
| A container's main process that signals itself is an error after any exec. | Listed again as CN-6, in class D |
| The page on backups did not say where `etcdutl` comes from, or that the directory must be new. | Fixed in 05bbf02c |

By reading only: two or more graders that never end can still fill a host's cores, and keep other grades waiting for up to two minutes.

## What held
| Of | Trial |
|---|---|
| The memory limit | Six pools of forked workers, each within its limit, across three forks, parks, pauses or rollbacks. None of 30 runs, six of them controls, lost a process. |
| `forkyard backup` | Two backups of `up` beside saves and collections, and a restore by the page. Eight sandboxes came back in their saved states, seven with a server that checked its memory, and so did an image and a snapshot. |
| Tickets | Twelve kinds of call straight after another client's pause, also with `patience=0`. |
| `grade` | A park, a pause and a rollback of its fork; a timeout, a kill for memory and 20 MB of output; five kinds of job with unread output; a first write to 400 MiB of memory. One of two reads of all of `/usr` was `Interrupted`, for 2.4 s lost. |
| Docker's API | Stops, starts and dropped capabilities across a park, a pause, a fork and a commit; eight starts of one container. |

A command never starts while another client pauses its sandbox in a tight loop. 7865d2df does the same.

## Calls under faults
The Python SDK's calls were recorded on three etcd members, two gateways, two janitors and four hosts, and judged by an earlier checker that sees only the record. It caught all 15 falsified copies of the first record.
The store was one MinIO, so its only fault was a full outage. No disk stalled or failed. The first run had 44 kinds of fault, often four at once.

| | e987220d | b568bf87 with the fix of admission |
|---|---|---|
| Seconds; faults | 480; 114 | 210; 43 |
| Calls; repeats of answered calls among them | 6,171; 137 | 3,248; 62 |
| Further grades and bounded commands: answered; `Interrupted`; lost | 164; 7; 13 | 97; 4; 7 |
| Held requests delivered after a pause; after 160 s with an unknown key | 31; 4 | 4; 0 |

The checker covers P1 to P5, P7, P8, P11, P12, P14 to P20, P22 to P37, P46 to P60, P62 to P66, P75, P81 to P84, P94 to P100, P102, P103, P112, P113, P119, P120, P123 to P125, P155, P159 and P162 of [the list](../../test/promises/list.md).
No answered command had lost more than its bound, or had seen the wall clock jump by 0.25 s more than it reported. No repeated or held request acted. These are all that the checker objected to:

| Promise | Times | Judgement |
|---|---|---|
| P12 | 16 and 6 | A traced process cannot be paused, which is KN-4. |
| P52 | 3 and 0 | A `timeout 4` with no bound fired. Each result reported over 5 s as lost, so this is CHK-21. |
| P31 | 1 and 0 | **One failover of 20 took 22.2 s, and 20 s is promised.** A janitor, two etcd members in turn and a gateway had faults meanwhile. The cause was not found. |
| P4, P24, P25 | 2 sandboxes and 0 | The checker took the error "recovered by another call" for a new loss. Each sandbox had the state that the other call had resumed. |

## Changed tests
The 99 changed or deleted files of tests were read as of 215415b8, without those of `test/lanes`. Those not named here are as strict as before, or their feature is gone: `--e2b-allow`, and running beside builds before 0.2.0.

| Test | Change | State |
|---|---|---|
| `TestTheReleasedExamplesWork` | The released examples ran only at level 3. | Restored, and it passes. |
| `test_no_execs_kill_of_a_containers_server_is_scored`, and two cases in `test_docker.py` | They expect `dead`, where they expected Docker's answer. | CN-6 is listed again. |
| `ProcessesOfLevelOneKeepTheirNumbers`, `FlagsAreKeptAtLevelOne` | They are gone, though processes that were saved at level 1 must still run. | Only `test/upgrade` covers those processes. |
| The rigs of `make faults` and `make promises`, and `TestARestoreOfEtcdAndAnOlderStoreEnds` | They run `fsck --take-over` after a full stop. | Operators must now do the same. The checks are unchanged. |
| The janitor's unit tests | They skip the judgement of a cold start. | The simulation and `cold_start_test.go` do not. |
| Three tests of clocks | They expect the boot clock to run on. | The behaviour has changed, and their tolerances have not. |
| `test_bad_replies_for_a_neighbours_copy_of_a_file_are_not_scored` | Its 3.5 s count from when the command reaches the store. | As strict: the timer and the expected answer are the same. |

No test was found that the prepared cluster weakens. Copies share the files of `host0`'s cache, and so their times, which decide the order of eviction. The script's check covers only the store's packs.

## Not tried
OT-1, OU-15 and OU-16 were only read. Nor were a restore of a cluster of several machines, the providers, 0.2.0's SDK under faults, Ceph, or grades on an idle machine tried.
