# On forkyard up, a full host fences itself

**Ids:** CHK-10. **Found by** the review of 20b9ba7.

**How it showed.** On `forkyard up`, a full host can fence itself with no fault.

**Cause.** Parks left all that they wrote in the page cache, and the kernel then sent it to the disk at once. The embedded etcd syncs each renewal to that disk.

**Fix.** A park waits for each MiB that it writes to scratch (`ScratchWriter.KeepPace`), so the disk's queue stays short. Waiting only for every fourth MiB, and not when a pack is closed,
was tried first: the tails of many packs still came in bursts, syncs took 2 s, and the host was fenced. Snapshots, pauses and sandboxes' own files are not paced, so on a disk that slow they may still do this; no test has shown it.

**Test.** `TestAWriterThatKeepsPaceLeavesTheKernelLittleToWrite` in [internal/store/pack](../../internal/store/pack/pace_test.go), and on a real host with a slow disk
`test_a_host_that_parks_to_a_slow_disk_keeps_its_lease` in `make known`. Both failed without the fix.

**Cost.** A park is no faster than the disk. On a busy machine one of 256 MiB took 0.47 to 0.72 s, against 0.48 to 0.55 s.

**Attempts to break it.** No independent check has tried yet.

## The test failed in CI, with the fix in place

**Wrong guess.** That parks still put too much ahead of etcd's sync. Eight parks leave at most 28 MiB unwritten, and a process hands the disk 3 MiB at a time.
While the machine's disk was quiet, an `fdatasync` on the slowed volume took at most 0.47 s. Renewals that each take under 4 s keep the term.

**Cause.** The test slows its volume by freezing the file system beneath it ten times a second, and that one's image was on the machine's disk.
Each round flushes the image about 9 times, and a sync on the volume takes up to three rounds. So the rig multiplied the delays that its neighbours caused.
One run of the test with probes, as another test run began on the same disk:

| Seconds | Slowest `fdatasync`, machine's disk | On the volume | Written to the volume |
|---|---|---|---|
| 10 to 66 | 0.05 s | 0.47 s | 14 MiB/s |
| 68 to 74 | 0.69 s | 2.7 s, and then over 2 s | under 1 MiB/s, and the host fenced itself |

That was just after the 60 s that the test watches. CI's own failure left no log, so that it had this cause is inferred. A host is right to fence itself when neither etcd nor the store can write.

**Change.** The lowest image is on a tmpfs, where it takes 1.5 GiB. The freezes, the workload and the check are the same. In one run the volume wrote 17 MiB/s,
a freeze took 3 ms at the median, and renewals took 0.23 s at the median and 0.67 s at worst.

**Not shown.** That the test still fails without the fix. One run with `KeepPace` doing nothing was ended after 75 of its 90 s, and had not failed.
That was not tried with the image on a disk, so it is open whether the tmpfs or later changes to the host are why.

**Left.** `test_a_slow_disk_is_not_scored` freezes a volume that is on the machine's disk. etcd is not on that volume.

## Saves leave dirty pages too
Under larger bursts, 3 GB of dirty pages once made each sync take over 2 s, and every host of a `forkyard up` froze its sandboxes. [The long lease](../long-lease.md) outlasts such syncs.

We counted dirty pages by directory, with `cachestat`, while three sandboxes of 64 MiB grew, were saved, and were forked on another host:

| At most, in MiB | Scratch packs | The store's partial objects | Chunk cache |
|---|---|---|---|
| Growing; writing files | 0 | 0 | under 20 |
| Snapshots | 175 | 49 | 14 |
| Pauses | 192 | 29 | 19 |

So all that a save captures is dirty until it is uploaded. Sandboxes' own file systems were not counted. That machine also had 2.8 GB of other programs' dirty pages while the cluster was idle, so the 3 GB may not have been ours.

The commit "pack: where the store shares the host's disk, saves may be only so far ahead of it" bounds those packs at 512 MiB, and the next takes it out.
It has a unit test, but neither its gain nor its cost was measured, and it makes a large pause write everything twice.
