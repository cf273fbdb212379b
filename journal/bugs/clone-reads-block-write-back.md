# Reads of clones blocked write-back, and the host restarted

**Ids.** LED-10, which was suspected as J-16. **Found by** the independent check of 8c5bf625.

**How it showed.** During an outage of the store, four forks each read a [cloned file](../cloned-files.md) from 150 threads and wrote another file, on a host at its memory limit. The daemon stopped renewing its lease, the warden restarted the host, and all eight sandboxes were lost.

**Cause.** A loop device has 128 requests. Reads that waited for their originals had them all, so pages that were being written back to that disk waited for the store too.
On cgroup v1, a process that meets a memory limit waits for any such page beneath that limit. The host's limit covers the sandboxes, the daemon and lazyfs. If lazyfs waits, even the store's return ends nothing.

**Fix.** The image server tells the daemon when 64 reads of originals are waiting on one image (`disk/images/crowding.go`). Until none is, the host's limit is put on the daemon's and lazyfs's group alone, and lifted from the group that they share with the sandboxes (`cgroup.AvoidWriteBack`).
They then reclaim only their own pages. cgroup v2 makes nobody wait so, and its limits do not change.

That alone kept the host, but the kernel then killed a neighbour at the sandboxes' limit, which the four writers had filled with dirty pages. So for the same time a disk with clones may have only 16 MiB dirty before its writers wait (`disk/dirty.go`),
and on v1 the sandboxes' hard limit is doubled, for the pages that are dirty already. The guard that freezes sandboxes at the ceiling counts no page cache, and goes on as before.

A loop device keeps that limit when its daemon dies, and the first form of this fix left it for the next user (XDI-1, found by the check of b763370d). Each new layer now looks for it and drops it,
in three system calls (`TestADeviceKeepsNoLimitThatADeadDaemonLeft`). So does a salvage. If neither follows, another program that takes the device keeps the limit, which slows its writes and fails none.

A device also keeps the queue of four requests that [a heavy writer](../hogs.md) gets, and 50 of one machine's 1,210 had it. A disk with clones that took such a device never had 64 reads waiting, so none of this happened.
Repeating the test below on e9b005e9 found that. Such a disk now restores the usual length, which costs its start three system calls (`TestADiskWithClonesKeepsNoShortQueueThatADeadDaemonLeft`).

**Cost.** For that time the host's processes and its sandboxes may together hold more page cache than `--memory`, and sandboxes with clones write more slowly.

**What is left.** All of it is on cgroup v1.
- Sandboxes that meet the doubled limit can still wait for those pages until the store answers. That is lost time, and no loss.
- A thread of the daemon that is already waiting for one of that disk's pages when the reads arrive is not freed. So is none that meets a limit above the host's, such as a container's. Neither has been seen.

| Not taken, on paper | Why |
|---|---|
| Keeping some of the device's requests for writes | No I/O scheduler can. mq-deadline and BFQ limit only writes, and Kyber's limit on reads is above the device's depth, which is fixed at boot. |
| Giving a waiting read back to the block layer | The loop driver queues a read again only after part of it has succeeded. Any error reaches the program. |
| Throttling the device's reads | The limit is a rate. One that keeps a burst under 128 requests is about 1,000 reads a second. |
| `PR_SET_IO_FLUSHER` for the daemon | It takes `CAP_SYS_RESOURCE`, and a process that may never wait for write-back is killed when all the cache is dirty. |

**Test.** `TestReadsOfAClonesOriginalHoldUpNoneOfTheHostsProcesses` stops lazyfs, fills the device with reads, writes on, and has a process beside the sandboxes take more memory than the dirty pages leave. Without the fix the kernel killed that process.
