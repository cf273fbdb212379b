# A slow storage node

**Problem (SLOW-1).** With one slow disk among Ceph's twelve, a pause of 40 hosts went at that disk's pace, and the resume all but stopped.
A write waits for three copies and for three nodes of the bucket's index, so 44% of all names meet the slow node. One read in twelve does.

## Saves: only the late pack is written again
A late save of up to 24 MiB used to be written again whole, through a new upload. With two packs, 68% of such tries fail, and a heavy group could not move at all.
Now the uploader passes over the one late pack (`pack/late.go`), and each root that needs it is rewritten in the same upload. The rewriter finds all other chunks in its map, so it copies only that pack's and the nodes above them.
The first write goes on, and whichever version is stored first is committed. The format does not change, and the second uploads are gone. A witness that is late is raised again in the same way.

One rule decides for both (`blob/rename.go`). A write is late at four times what the quickest quarter of recent writes took. A new name is paid from a small budget, and only a write that a later one has overtaken earns more.
So one slow node pays for its own cure, and a store that is slow for all gets little more to do. Hedges under the same name keep their own budget, and stop once a large write has a new name.

| Simulated, with 12 nodes and about 100 MiB (`TestASlowNodeIsGoneRoundAndASlowStoreIsNot`) | Time, s | Bytes over those needed |
|---|---|---|
| 16 small groups, one a second; one node at 1 MiB/s | 15.8, of which 15 are the arrivals | 2.06 |
| One large group; one node at 1 MiB/s, which alone would need 24 s | 2.8 to 6.4 | 1.96 to 2.15 |
| 16 small groups; all nodes at 1 MiB/s | 44 to 46 | 1.05 |

**Our first budget did nothing on a real host.** The store's log showed packs and witnesses that waited 5 to 8 s under one name. We infer that on a busy core many writes are a little late, and had used the budget up before the pause.
Now the later a write is, the more debt it may make.

A group gives up its turn once it only waits for the store, up to 96 MiB a host.

## Resumes: no turn waits for a slow read
| Step | What happened |
|---|---|
| A batch waits for all its packs before it takes a turn, as in the prototype | Reads fell from 2.6 a sandbox to 0.6. But in one run almost nothing started for 25 s, probably behind a stranger's packages, which many batches share and few read. |
| It waits only for the packs of its processes | Families of two fetch no whole packs, and so do not wait. In the run before this step, few starts ended for 65 s while such reads queued at the slow node. |
| A start whose pack has been silent for a second gives up its turn (`host/stuck_starts.go`) | This covers heavy batches and lone resumes too. |
| On 200 real hosts, all batches fetched at once: 44 reads a host, and almost no start for 20 s | Now three batches fetch at a time, oldest first, and no turn is given up while the store is merely busy. This was not run on a cluster. |

A host no longer counts as cut off from the store while it gets answers for other names, and a probe tries up to four.

**Taken out.** For a moment the guard listed an object's exact name when its read was slow, as a second way to it (in the commit that first passes over late packs). A run on 400 hosts then showed that listings are what Ceph's index bears least.
The guard now turns to a later witness if one is published while it waits. Collection, which makes the marks, waits during a preemption, and so does compaction.

## On the slice
One host of 846 sandboxes, and one run each on a busy machine, so trust the counts. The model's listings now wait for every shard of the index, which they did not in the first two rows.

| Build; slow nodes | Pause, s; of that on the core | Sent, MiB | Resume, s; of that on the core | Reads a sandbox |
|---|---|---|---|---|
| 16a5dea9; 1 | 94; 63 | 145 | 103; 66 | 2.6 |
| 16a5dea9; 12, with 160 s stolen | 226; 126 | 131 | 201; 133 | 2.6 |
| The first budget, and waiting for all packs; 1 | 81; 61, and 82; 61 | 119 and 100 | 97; 72, and 162; 92 | 0.56 and 0.65 |

## On real disks
[Eight hosts on Ceph](runs/eight-hosts.md) showed two faults in the rule for new names.

**A busy store was given more to do.** The pause of 200 hosts wrote 283 KiB a sandbox, and a calm one of eight hosts 164. We infer that the rest was packs written again, since one slow node gives the same ratio.
The store's cores were saturated from the first seconds. Its disks' queues then differ by seconds, so writes overtake each other all the time, and each such write earned more new names.

But a late pack costs nothing while the cores have other groups to capture. So a small group's pack now keeps its name for 8 s, as long as other groups wait for a turn and there is room for them to wait for the store too.
With three storage nodes for eight hosts, which is the fleet's ratio, a pause then wrote 169 KiB a sandbox. That store was 45% busy, and we have no run of it without the change.

**The last write was never overtaken.** With the budget spent and no later write to earn more, one pack waited 25 s for the slow disk after all else was saved.
Now, when no write has begun or been stored for 2 s, one gets a new name for free. That wait doubles until something is stored, so a silent store gets four more writes in a minute.

## What stands in the way
- **The bars are not shown.** The final code was not run on the slice beside a calm run, nor with every node slow. On eight real hosts one slow node cost little waiting, but their machines differed too much for a ratio of times.
- A snapshot's packs that lie on the slow node have no other source once the caches are empty. In one run that node had 70 s of reads to serve, and each dependent read waits for its whole queue.
- Every save still waits for one object, the latest witness. If that lies on the slow node and no host can publish another, all wait for one read. A second name would cost the index a write and a deletion for every save.
- A restore that waits very long for memory fails as `Unavailable`, and its caller tries again.
