# A reader that came while the host copied a file up mapped the old bytes

**Status.** What is left has no cure: [stubs-at-exec.md](../stubs-at-exec.md#what-is-left).

**Ids.** UC-2. Part of it is open. **Found by** an independent check.

**How it showed.** In a fork, one process opened an inherited database for writing, and another opened and mapped it during the copy. `pread` then gave the new bytes, and the mapping the old ones for good.
The file had to be sparse, or to have had a `chmod` or a rename before.

**Cause.** Readers are looked for whenever lazyfs hears of a copy. An ordinary one is heard of again after its data, as overlayfs lists the extended attributes. One whose attributes are up already is not.

**Fix.** lazyfs announces the copy again once the host has filled the file. If there is a reader by then, the copy is called off and made again with the sandbox stopped, as if that reader had come first.

**Still open.** There is no second look if the host declines to fill such a file, as when it cannot follow the writer's path. One row of `test_a_reader_that_comes_during_a_first_write_maps_the_new_bytes` in
[test_small_differences.py](../../sdk/python/tests/bugs/test_small_differences.py) is expected to fail, under `make known`. Nor is a reader seen that comes between the second look and the end of the copy-up. The test below lets that pass, and the last attempt to break it met it.
**An ordinary file has that gap too.** Of 200 readers that aimed at the end of its copy, 12 mapped the old bytes of a file of 1 MiB, and 21 those of one of 4 KiB. Most came within a millisecond of the open's return. None did of 800 that came before or after the copy.
`test_a_reader_that_comes_at_the_end_of_a_first_write_maps_the_new_bytes`, in the same file, is expected to fail for an ordinary file and for one that has had a `chmod`. It depends on timing. No fix has been tried.

**Test.** `TestSandbox/AReaderThatComesDuringAFillSeesWrites`. Without the fix both files showed their old bytes.

**Cost.** One more round trip, and look for readers, for the first write to such a file. If a reader has come, the data is copied twice, and the sandbox is stopped for the second time.

**Attempts to break it.** An independent check found that the second announcement, which waits at the gate, made [the deadlock of UC-8](two-first-writes-deadlock.md) last as long as a fill (VC-1).
With that fixed, three of their four runs took 2 to 3 s, and one 38 s on a crowded machine. Our 28 runs of the same script all took under 2.5 s.
Another mapped sparse and changed files of 48 MiB during their fill, with and without snapshots: 90 of 90 showed the new bytes, and none of 30 before the fix. It also held on a nearly full disk, under `RLIMIT_FSIZE`, with three writers and with one killed, but not for a traced writer.
Of readers that came at random, about 2 in 100 still mapped the old bytes, those that were timed all within 25 ms of the open's return. A file that is renamed after such a reader has come fails the open with `ENOENT`, as if the rename had been first.

**Checked again.** This entry shows what a cure would cost, but [does not prove that there is none](../limits-or-bugs.md). So the bug is on the list of known issues.
