# Three races of a capture

**Ids.** KN-28. **Found** before 20b9ba7, whose review listed it.

**How it showed.** A capture could miss a lock that only a mapping holds, lose bytes of a very full terminal, or stall a TCP socket that has a filter.

**Cause.** `/proc/locks` changes while it is read. How much a terminal holds depends on the order of the writes, and ours was not the best. The socket's own filter stood where the capture would put one.

**Fix.** The list is no longer read. If a mapped file in memory is locked, the stopped holders of the known locks lift them for a moment, and any that remains is a mapping's, which is refused by name as before.
A terminal is filled in the order that gives the most: all spare buffers, small ones exactly to the limit, and then the largest. The socket's filter is taken off for the moment, and put back.
One that is locked refuses the capture by name while the socket has more to send.

**Test.** `keeps_the_fullest_terminal` in `fds/testdata/leftovers.py`, which lost bytes without the fix. `TestASocketWithAFilterHearsNothingDuringAPeek`, which was expected to fail until then.
`test_a_lock_that_only_a_mapping_holds_is_kept_or_refused` in `make known`, which showed the race at times. `keeps_shared_locks_on_a_mapped_file` and `refuses_a_mappings_lock_behind_another` guard the new way in CI, and passed before it too.
The second also runs with the machine's list of locks hidden, as `a lock that the machine does not list`, which fails with the fix undone.

**Cost.** One `stat` for each POSIX lock. Two batches of calls in each process that has locked a mapped file in memory.

**Attempts to break it.** An independent review ran each case through a snapshot, a fork, a pause and a park: waiters for POSIX locks and `flock` on a mapped memfd, which held. Nobody has tried the other two.
