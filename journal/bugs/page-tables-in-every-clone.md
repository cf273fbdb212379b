# A small sandbox's pause took five minutes to be refused

**Ids.** LED-4. **Found by** the check of 8c5bf625.

**How it showed.** Two workers shared 3,000 pages that were 2 MiB apart, beside 60 idle processes. The sandbox had 56 MiB of its 512. Its pause was `Uncapturable` after 294 s.

**Cause.** Every process is cloned with the templates of shared pages, and so copied 12 MiB of page tables. The trial passed the memory limit, and the kernel killed one clone every 2 s.

**Fix.** A restore leaves out a template whose page tables, in all the clones, would take more than it saves. Its users get their own copies, which the memory limit allows for. The pause now succeeds.

**Not done.** A restore still goes on after the kernel has killed one of its processes, until it needs that one. We know of no other state that gets it there.

**Cost.** Such pages are no longer shared after a restore.

**Test.** `TestARestoreCopiesWhatItCannotAffordToShare/WherePageTablesWouldFillTheLimit` in `internal/sandbox`. Without the fix it had not ended after 55 s.
