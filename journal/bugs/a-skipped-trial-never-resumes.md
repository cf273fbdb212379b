# A pause that skipped its trial was acknowledged, and never resumed

**Ids.** LED-1. **Found by** the check of 8c5bf625.

**How it showed.** One process was 200 mappings short of Linux's limit. Beside it two forked workers wrote different bytes in one sibling, and equal bytes in the other.
The second sibling had the first one's [shape](../shapes.md), so its pause was not tried. Every resume then failed with `ENOMEM` from `mmap`.

**Cause.** A restore reads pages to find those that forked processes can share again. It maps a template of each such area in init, and clones every process with all of them.
So the number of mappings depended on the contents of pages, which a shape leaves out. And a restore had no way back once the templates did not fit.

**Fix.** There are two, and either ends this case.
- A restore uses no templates if a process could not hold them beside its own mappings. So the saves that 0.3.0 has acknowledged in this state now resume.
- A capture has no shape, and is always tried, where its restore would decide anything by what pages hold, or comes near a limit.

We went through every read of memory that a restore makes.

| It reads | What follows | Now |
|---|---|---|
| Pages that several processes have at one place | Templates | Tried, if there is any candidate. So is a capture with a paged segment that its file is too short for, as that is copied, and may be one. |
| Each thread's list of robust mutexes | Up to 4,096 pages are pinned | They count towards the restore's memory, with a page table each. |
| Deltas | Their parsing can fail | They were already parsed for every capture. |
| The words of mutexes in shared files | One write each | Their addresses and values were already in the shape. |
| A futex's word, or the array of a `poll` | The call's result, which is the program's | No failure can follow. |
| The old vDSO | A proxy | Another kernel's vDSO was already always tried. |

A capture is also tried if it has over an eighth of the threads or open files that its sandbox may have, or if a process has over an eighth of `vm.max_map_count`. Memory and disk had that rule already.

**What failed.** At first every paged segment counted as copied. Then any sandbox with two Pythons had a candidate, since Debian's is linked at a fixed address, and lost its shape.

**Cost.** Such captures get a trial each, which takes 15 ms for one Python process and more for larger ones. Each capture reads the head of each thread's list, in one system call.

**Tests.** `TestShapesLeaveOutWhatDependsOnPages` and `TestARestoreCopiesWhatItCannotAffordToShare` in `internal/sandbox`. Every case failed without the fix. No test has the short segment.
