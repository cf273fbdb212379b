# Independent checks of 9b7acf00, and of the fixes after it

Three checks covered the core, the clients and connectors, and the operator's tools. Each read the code for 45 minutes, and then had about 25 minutes of runs on a busy machine. Three more tried to break the fixes for half an hour each.

## Finds
| Check | Fixed | Open |
|---|---|---|
| The core | [UCO-1 and UCO-3](../bugs/starts-overfill-a-host.md), UCO-2 | [UCO-4](../bugs/a-full-file-is-not-rewritten.md), [UCO-5](../bugs/one-large-allocation.md) |
| Clients and connectors | [UCN-1](../bugs/graders-wait-voids-a-timeout.md), [UCN-2](../bugs/hold-during-a-replays-wait.md), [UCN-3 and UCN-4](../bugs/long-graders-lose-their-cores.md) | [UCN-5](../bugs/slow-e2b-client-misses-its-excuse.md) |
| The operator's tools | UOP-1, UOP-2 | [UOP-3](../bugs/report-hides-a-replaced-host.md), [UOP-4](../bugs/janitor-takes-over-the-old-bucket.md) |
| The fixes of grafts and clones | VFI-1, VFI-3, VFI-4 | A part of [VFI-2](../bugs/graft-refuses-removed-files.md) |
| The fixes of the clients | VCL-1 to VCL-6, VCL-8, VCL-9 | A part of VCL-7, which is CF-3. The id VCL-1 now stands for the older bug that its undone fix was for. |
| The fixes of hosts and the ledger | VHO-1, VHO-2, VHO-3 | [VHO-4](../bugs/cold-graders-start-together.md) |

Twelve of the last seventeen were caused by a fix. Three fixes were undone for that, so their bugs are open: [reading clones ahead](../bugs/slow-inherited-files.md), [moving uploads' times in a replay](../bugs/replayed-upload-looks-old.md), and [giving up on replies that are cut at one place](../bugs/rotten-pack-hangs-its-reader.md). Each had added a mechanism that guessed.

## What held
- A record of 2,932 requests with 18 faults broke no promise that its checker covers. A second checker flagged nothing in three runs with 47 faults, on overfull hosts with holds, services, recoveries and grades. That one was not tried on falsified records.
- A rolling upgrade from 8c5bf625, its undoing and `raise-level` passed with both SDKs. So did 11 preemptions of 24 busy sandboxes, and 12 chained restores.
- Three real projects with 16 rollouts each gave no wrong result across holds. With a bound of 30%, 30 of 32 grades were scored, and two stayed `Interrupted`. The third project's grades were cut short.
- Six partitions beside stalls of etcd and the janitor ran no sandbox in two places. Plain failovers took 33 and 39 s.
- On an idle machine, f91c2de1 passed the scripts of UCO-2 and UCN-3, and that of PLN-3: four ranks resumed 300,000 sandboxes on simulated hosts in 43 s, with the gateway at 1 GiB. On three cores that had not ended in 200 s.

## What was not reached
Ceph, an etcd of three members, rotation of keys, long runs, and cgroup v2. The Go client, the silent disk (DIS-7), RK-4, OW-9 and the changes to `backup` were only read. The fixes of these finds that came in the last half hour have only their own tests.

## Leads
- A `last_saved` snapshot of a sandbox whose files alone were saved carries no warning, so its forks get none (read).
- With `save_every=4` on overfull hosts, a step stayed unsaved for 20 to 33 s, against a bound of 18.
- A `write` that meets a full disk leaves the old file empty.
- A start that is refused for memory or disk ignores `queue`, and no other host is tried (read).
- After a graft, a private mapping of a file that is open for writing keeps its old bytes, even after the process's own write. A replaced empty lock file stays locked. PostgreSQL with its data in the graft serves stale rows, as on 8c5bf625.
- One old fault fails a request to a port again after every hold, and in a fork.
- An E2B snapshot that is started by name runs as `user`, and by id as root.
- A replay's renewal overwrites a longer time to live that somebody else has set.
