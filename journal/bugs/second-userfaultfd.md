# Two offloads turned a buffer to zeros

**Ids.** MEM-2. **Found by** the review of 20b9ba7.

**How it showed.** A program filled a buffer and was offloaded, freed it, filled another and was offloaded again. Saves then had zeros there, and
after a third offload so had the running process. No error was reported.

**Cause.** A process with no paged mapping was taken to have no userfaultfd, but one lasts as long as its address space. The second offload made
another. From then on the search for the process's table found the old, empty one.

**Fix.** Every process is looked for by its mark, whether or not it has paged memory now. There are two guards: `FindMarked` fails if two
Spaces answer, and `Scan` fails if a range belongs to another userfaultfd.

**Test.** `TestMemorySurvivesSteps/paged_again` and `paged_again_beside_another`; both read zeros without the fix. `TestASecondSpaceIsNoticed` is for the guards.

**Cost.** At a capture or an offload, one `ioctl` for each pair of a process and a Space of the sandbox, and one for each paged range.
That is a million for 1,000 forked workers, twice as many as before. Not timed.

**Attempts to break it.** An independent review tried four rounds of mapping, filling and unmapping, in a parent and new children, with two offloads in each and a fork. It held.
