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
