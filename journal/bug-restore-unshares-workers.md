# A restore gave each forked process its own copy, and was killed at the limit

**Ids.** MEM-8

**How it showed.** 7 workers shared 100 MiB that their parent had written in a private mapping of a file. The save was acknowledged, and no restore fitted 512 MiB.

**Cause.** Areas that are not paged (such mappings, stacks, small areas, most libraries' data) were copied into every process.

**Fix.** They are shared again, by the kernel's own means (`process/templates.go`). Init maps a template of each area that several processes have, with the pages that
most have alike, and every process is cloned with it. One that has the area moves it into place, and writes only the pages that differ. Workers that were forked at
different times get up to 16 templates an area. Raising the limit for the copies was the other way, but the host's size would still have bounded that.
What is left: pages that only a few have alike, too few to pay for a template, are still copied into each.

**Test.** `TestForkedWorkersStillShareTheirMemory/restored_*`: a file, orphans, a stack and three generations. Without the fix 6 MiB became 42.
`TestSandbox/WorkersStayWithinTheLimit` does so under a limit.

**Cost.** Where over 1 MiB is copied to the same addresses again, a restore reads those pages twice. Every process has the templates' page tables until its memory is loaded.

**Attempts to break it.** Nobody else has tried yet.
