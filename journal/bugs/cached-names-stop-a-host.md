# Cached file names stopped a host for good, and outlived their sandboxes

**Ids:** HO-3. **Found by** the review of 20b9ba7.

**How it showed.** On cgroup v1, three sandboxes made 80,000 files each on a 1 GiB host. All were parked and never woke, and creates were refused. Names that destroyed
sandboxes had looked for in vain did the same.

**Cause.** v1 counts dentries and inodes with the rest of the kernel's memory, so they are private memory to the host. They belong to mounts that outlive a
park or a sandbox, and the kernel frees them only at the hard limit, which the guard keeps it from reaching. v2 reports them apart, and is not affected.

**Fix.** The host has the kernel reclaim them, with `memory.force_empty`.
- The policy asks for that once pinned memory is past its first mark and the kernel has an eighth of the capacity. Disks with many files are written back first,
  as a dirty inode cannot go. Then come the groups of sandboxes with over 4 MiB, and the spare groups of parked and destroyed ones.
- If over a quarter of the capacity is left, or memory is spent and has been for a turn or by one sandbox alone, the whole ceiling is reclaimed. Only that reaches what removed groups left.
- The kernel's other memory looks the same, so a reclaim that is not followed by growth is repeated ever more seldom.
- A closed jail's group that still has 8 MiB after a second is reclaimed whether or not memory is short, [unless it has more page cache than that](../real-tasks.md).

**Test.** `TestFileNamesDoNotFillAHost` (test/e2e) and `TestNamesDoNotOutliveTheirSandbox` (sandbox), which both failed without the fix, and the policy's script `names`.

**Cost.** On v1 only: a reclaimed group also loses its page cache, which siblings may share and must read again. One more file is read for each sample.

**Attempts to break it.** An independent review tried three sandboxes on a 1 GiB host with 120,000 directories each, with 150,000 links each and then parked, and
with endless lookups of missing names. The host answered at once afterwards, and took a new sandbox.
