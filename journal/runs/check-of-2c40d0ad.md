# A check of 2c40d0ad: clones, recovery, holds and shapes

Somebody who wrote none of the code ran programs through the Python SDK and the Go client, on `forkyard up` with two hosts of 2 GiB, the default lease and three cores.
The machine had a load of 80 to 270 from other work, so times are only bounds. The code moved during the check, and the tables name each build:
**A** is 8182e0f2, **B** is ad7462fa (which fills overlayfs's unnamed copy), and **C** is 2c40d0ad.

## Found
| What | State |
|---|---|
| A stopped image server was no outage while anything else wrote to the host's disk. `timeout 8 cat` of a clone and a first write ended with 124, and a `timeout` of ours as `CommandTimeout`, in three runs of three. | Fixed by c3175603. All are now `Interrupted`, in three of three. |
| A replay left out a cancelled command if the caller's next one was open at the recovery. The new sandbox had `b` where the old had `ab`, with no error, in both clients. | Fixed by 2c40d0ad, and checked again in both. |
| `pause`, `resume`, `park` and `info` of a recovered handle raised `NotFound`, which ended the manual's loop and left the new sandbox behind. Under faults that hit 12 of about 250 rollouts. | Fixed by 2c40d0ad. It hit none of 39 afterwards. |
| 5157edae replaced `test/e2e/hold_test.go`, and so deleted two tests. | Restored by dbe8ccf4. |
| A keyed command that the save has runs again if it is repeated in the new sandbox. | The manual now says that keys stay behind. |
| A replay lets a later call overtake a cancelled command. | Open: [CF-2](../bugs/replay-overtakes-a-cancelled-command.md) |
| A clone with an inserted or collapsed range prevents a salvage. | Fixed since: [CF-1](../bugs/salvage-of-a-shifted-clone.md) |

## Files and memory
No wrong byte was found.

| What was tried | Builds | Amount |
|---|---|---|
| Random writes, direct and mapped writes, appends, truncations, all modes of `fallocate`, renames, links and deletions on files of 6 to 24 MiB, against a model. Between them came forks, parks, pauses, rollbacks and deletions of the parent. | A, B, C | 7,301 operations, 307 checksums of all files |
| The same, with crashes of the daemon and salvages | A, B | 1,158 operations, 37 crashes; CF-1 twice |
| PostgreSQL with checksums under `pgbench`, moved while it ran, and SQLite in three journal modes, with collections. `pg_amcheck`, `integrity_check` and the sums were compared. | A | 33 moves |
| The image server killed under direct reads, mappings, `fsync`, the API's reads and snapshots | A | 42 loops, which all ended as `SandboxLost` |
| First writes to large and sparse files on a full and fragmented disk; 60 clones at once beside direct writes to preallocated files | A (large only), B | `ENOSPC`, or the right bytes |
| A change of mode, owner, times, name, links or extended attributes, and then a first write as root or a user. In between came an emptied memory cgroup, a park, a snapshot, a pause, an eviction or a sibling's write. | B | 50 files in 18 runs; 20 sparse files with two names, in a run that was cut short |
| Five processes racing to a first write, with timers and a `SIGKILL`, during snapshots, parks and pauses | B, C | 52 sandboxes of 12 files |
| Eleven kinds of first write under timers of 0.2 to 10 ms, in dynamic and static programs | A, B | No `EINTR` |
| Siblings with odd files and mappings, each paused after healthy ones and resumed on the other host | A | Of 50, one was refused by name, and the others resumed |
| 14 checksummed heaps of 195 MiB on one host | A | 103 turns. This is thin, and the offloads were not counted. |

## The promises under faults
Fourteen rollouts at a time recorded every call, while hosts were killed, crashed, or stopped for 4 to 42 s. They used commands, shells, input and writes in several pieces, uploads, saves and holds.
Three runs made 10,572 calls under 20 faults: two on A, and one with C's SDK on B.

| Promise | Check | Result |
|---|---|---|
| A replay gives the same state, or `Diverged`. | Each answer against a model | Kept in 52 replays of 254 calls. Two more were `Diverged`, for more than 16 MiB of calls. CF-2 breaks it. |
| No acknowledged save is lost, and no rollback is silent. | After a loss the log is a prefix that has the last save, and `lost_calls` names the rest. | Kept in 42 losses |
| With a network, or under one id, no second copy runs. | Context switches of a marked process, seen from the machine just after the recovery | Kept in 26 losses |
| A rollout goes on in about 3 s. | From the call to the first answer, with a closed network | 1.6 to 10 s, with a median of 2.6 |
| A lost sandbox answers within 45 s. | The same, by `resume` | At most 35 s |
| Hosts finish a hold with no caller, and `resume` calls it off. | 12 busy sandboxes, with a stopped daemon, a killed gateway or a crash | Kept. The crashed host's were `SandboxLost`. |

`faults record` ran for a minute on B, through one stop and two crashes: 1,214 calls, 16 losses and no violation. It had no heartbeats, and timed no failover.

## The changed tests
- **`TestNoRoleOfADrillCallsAHostOfItsBackup` is weaker,** though its text is the same. Its two hosts are now suspected after 6 s, where it was an hour. It sleeps for 4 s before its last calls,
  so on a slow machine those can pass only because the hosts are marked dead.
- **`TestABusyHostAdmitsWorkByCores` allows a third more commands at once,** as the host has that many more slots.
- **`faults check` allows 45 s for a failover by default.** A record of hosts with the short lease needs `--lease 5s` to be held to 20 s.
- The fault tests keep their limits, and the planted bugs are the same ones, with one more in the simulation. But they all run on the short lease. On the rig the default has only `TestTheDefaultLease`, in `make faults-slow`.
- Three other tests went with their mechanisms: those of early captures and of rationed returns.
- The tests of first writes, slow copies and scratch are as strict as before. Those of slow copies now use a file that is not cloned.

The tests were read, and not run.

## Not reached
- Partitions, and outages of etcd or the store, also during a hold. Ceph, cgroup v2 and older kernels.
- A slow disk under the backlog of offloads.
- Compaction that is known to have rewritten a clone's packs. Collections ran, but what they did was not recorded.
- The providers' `FORKYARD_RECOVER`, and the Go client under faults.
- The runs under faults on C's hosts.
