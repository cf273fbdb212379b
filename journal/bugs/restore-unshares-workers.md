# A restore gave each forked process its own copy, and was killed at the limit

**Ids.** MEM-8. **Found by** the review of 20b9ba7.

**How it showed.** 7 workers shared 100 MiB that their parent had written in a private mapping of a file. The save was acknowledged, and no restore fitted 512 MiB.

**Cause.** Areas that are not paged (such mappings, stacks, small areas, most libraries' data) were copied into every process.

**Fix.** They are shared again, by the kernel's own means (`process/templates.go`). Init maps a template of each area that several processes have, with the pages that
most have alike, and every process is cloned with it. One that has the area moves it into place, and writes only the pages that differ. Workers that were forked at
different times get a template for each generation. A mapping of a file is matched by its place in the file, so one that
has been moved between forks is shared too. Raising the limit for the copies was the other way, but the host's size would still have bounded that.
Some pages cannot be shared so: anonymous ones that a process has moved, which come from bases that the host can evict, and those that too few have alike. For them the limit is raised. A capture of two or more large processes counts
their memory (`State.counted_bytes`), the restore counts it again, and the run gets the difference, or the copies that templates are known to have missed if that is more. A kill during a restore fails it.

Each exact count lowers the raise to what all processes but the largest hold, so it ends with the workers. A sandbox that uses any of its raise is counted every two seconds while it runs.

The first form matched areas by address alone, stopped at 16 templates, and kept the raise until the next restore. Ten workers whose mapping had moved then restored only on a larger host.
And 60 workers over 20 generations once lost their parent after a park. That pool holds 246 MiB of its 256 before any capture, and 16 templates left it 72 MiB of copies, so that it held 270 and lived
by the raise alone. A raise that came out short is the likely cause, but the death never came again. It now holds 198 MiB after each of four parks and two forks, with no raise.

**Test.** `TestForkedWorkersStillShareTheirMemory/restored_*`: a file, orphans, a stack and three generations. Without the fix 6 MiB became 42.
`TestSandbox/WorkersStayWithinTheLimit` does so under a limit. `TestSandbox/CopiesOfARestoreDoNotCount` has a file and a heap that move between forks, which both lost a
process without the raise, and a chain of 15 versions.
With the first form `restored_moved_file` went from 6 MiB to 42 and `restored_many_generations` from 119 to 167, and `TestWorkersWhoseMemoryHasMovedAreRestoredOnASmallHost` and
`TestTheLimitFallsWhenARestoresCopiesAreGone` failed.

**Cost.** Where over 1 MiB is copied to the same addresses again, a restore reads those pages twice. Every process has the templates' page tables until its memory is loaded.
Counting walks the page tables once more, at the capture and at the restore. The state has one new field; older saves get no raise.

**Attempts to break it.** An independent review tried 14 kinds of pool through forks, pauses, parks and offloads. Eleven held. Memory that the parent moved between forks, 20 generations and a chain of 20 versions
lost processes or saves. The raised limit came of that. With it the moved ones and the chain came back in the runs that were made.
Another review ran the moved ones and the chain again, which held, and found that the limit is kept after a restore until the workers exit.
The second form has only been read by another.
