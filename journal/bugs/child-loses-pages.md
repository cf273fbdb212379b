# A process's child lost pages that its parent was freeing

**Status.** What is left has no cure: [state-the-kernel-hides.md](../state-the-kernel-hides.md). What follows is the record up to then.

**Ids.** MEM-14. **Found by** the review of 20b9ba7.

**How it showed.** One thread discarded restored memory with `MADV_DONTNEED` while another forked. Up to one child in six kept a piece's present page and read zeros from its absent ones.

**Cause.** The pager hears of a discard before the kernel carries it out, and of a fork after the address space has been copied. So the child's table was cloned from one that had
lost more than the child had. A `munmap` can overtake a fork's event in the same way; that was found by reading.

**Fix.** A Space keeps what its table has lately lost (`pager/fork.go`). A child gets back all that was unmapped, which does no harm if it lacks the mapping. It gets back what was discarded
if it still has a page of that range which was present.

**What is left.** The kernel gives the same events for "fork, then discard" and "discard, then fork", so with no present page in the range nothing tells them apart, and the discard is taken to have come first.
The child is then whole, but wrong if the discard began after the copy and yet was heard of first. That needs the forking thread to lose its processor in the few instructions between unlocking and
sending its event. Some thousands of racing forks did not show it, with the forking thread in the idle class on the other's processor, on a kernel that does not preempt. A program's own data segment
is not probed either. Having the filter report `fork` or `MADV_DONTNEED` would close both, but every program's calls could then fail with `EINTR`.

**Test.** `TestFreeingMemoryHarmsNoOtherThread`: both `discarded_` cases lost 13 to 69 children in each of six runs without the fix. `freed_before_a_fork` checks that nothing comes back which should not.
`TestAChildHasWhatWasUnmappedBeforeItsForkWasHeardOf` gives the pager the order that no program could force.
Expected to fail, under `make known`: [held_fork_test.go](../../internal/sandbox/pager/held_fork_test.go) holds the forking thread between the copy and its event, with a second userfaultfd, and the child reads zeros every time.

**Cost.** A request or two for each unmap or discard, and for each recent discard at a fork. A fork copies 256 bytes for each 2 MiB that its parent has touched. Slots on disk are freed a second later. Not timed.

**Attempts to break it.** An independent review freed or replaced memory in 12 ways just before forks, across offloads and moves, and raced about 15,000 forks with discards of touched and untouched pages and with unmaps. All held.
Our own test lost one child in 12 runs on a very busy machine. A request that a fork had cut short left no note of the pages that it had installed; with that mended, 48 runs lost none.
