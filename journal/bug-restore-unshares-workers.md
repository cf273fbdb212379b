# A restore gave each forked process its own copy, and was killed at the limit

**Ids.** MEM-8

**How it showed.** 7 workers shared 100 MiB that their parent had written in a private mapping of a file. The save was acknowledged, and no restore fitted 512 MiB.

**Cause.** Areas that are not paged (such mappings, stacks, small areas, most libraries' data) were copied into every process.

**Fix.** They are shared again, by the kernel's own means (`process/templates.go`). Init maps a template of each area that several processes have, with the pages that
most have alike, and every process is cloned with it. One that has the area moves it into place, and writes only the pages that differ. Workers that were forked at
different times get up to 16 templates an area. Raising the limit for the copies was the other way, but the host's size would still have bounded that.
Some pages cannot be shared so: those that a process has moved, and those that too few have alike. For them the limit is raised. A capture of two or more large processes counts
their memory (`State.counted_bytes`), the restore counts it again, and the run gets the difference, or the copies that templates are known to have missed if that is more. A kill during a restore fails it.

**Still open.** Those copies are real memory. If they exceed what the host can give one sandbox, the save is acknowledged and restores only on a larger host
(`TestWorkersWhoseMemoryHasMovedAreRestoredOnASmallHost`, expected to fail, run by `make known`). The count is not exact: 60 workers over 20 generations, 180 MiB under a limit of 256, survived
a fork but lost their parent after a park, which has not been explained. It also died once with no capture at all, so it may simply be at its limit.
`test_twenty_generations_of_workers_survive_parks` (`make known`) reports what it sees, and has not shown it in five runs. And the raise
lasts until the next restore, even if the copies are freed, so a program may then pass its limit by that much.

**Test.** `TestForkedWorkersStillShareTheirMemory/restored_*`: a file, orphans, a stack and three generations. Without the fix 6 MiB became 42.
`TestSandbox/WorkersStayWithinTheLimit` does so under a limit. `TestSandbox/CopiesOfARestoreDoNotCount` has a file and a heap that move between forks, which both lost a
process without the raise, and a chain of 15 versions.
For what is still open, `test_the_limit_is_kept_once_a_restores_copies_are_gone` in [test_memory_and_clocks.py](../sdk/python/tests/bugs/test_memory_and_clocks.py) is expected to fail, in `make known`.

**Cost.** Where over 1 MiB is copied to the same addresses again, a restore reads those pages twice. Every process has the templates' page tables until its memory is loaded.
Counting walks the page tables once more, at the capture and at the restore. The state has one new field; older saves get no raise.

**Attempts to break it.** A reviewer who did not write the fix tried 14 kinds of pool through forks, pauses, parks and offloads. Eleven held. Memory that the parent moved between forks, 20 generations and a chain of 20 versions
lost processes or saves. The raised limit came of that. With it the moved ones and the chain came back in the runs that were made.
Another reviewer ran the moved ones and the chain again, which held, and found that the limit is kept after a restore until the workers exit.
