# A process's child can lose pages

**Ids:** MEM-14. It is open.

**How it shows.** A forked process can lose pages that another thread of its parent frees at that moment.

**Cause.** The fork's event is queued after the address space is unlocked, so a later `munmap` can be heard of first, and the child's table is cloned from the later one
(`pager/space.go`).

**Test.** `test_a_child_has_all_or_none_of_what_its_parent_is_discarding` in `test_mappings.py`, under `make known`. One thread discards restored memory with `MADV_DONTNEED` while another
forks, and a child keeps a piece's present page but reads zeros from its absent one. That may be a wider window than the one above: the pager hears of a discard before the kernel
carries it out. The race with `munmap` was found by reading, and tens of thousands of racing forks did not show it.

**Fix.** None has been tried yet.
