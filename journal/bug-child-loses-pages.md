# A process's child can lose pages

**Ids:** MEM-14. It is open.

**How it shows.** A forked process can lose pages that another thread of its parent frees at that moment.

**Cause.** The fork's event is queued after the address space is unlocked, so a later `munmap` can be heard of first, and the child's table is cloned from the later one
(`pager/space.go`).

**Test.** None. It was found by reading. Tens of thousands of racing forks did not show it.

**Fix.** None has been tried yet.
