# Three races of a capture

**Ids:** KN-28. It is open.

**How it shows.** A capture can miss a lock that only a mapping holds, lose bytes of a very full terminal, or stall a TCP socket that has a filter.

**Cause.** `/proc/locks` changes while it is read. A terminal's buffers cannot always be filled as full again. The socket's own filter stands where the capture would put
one.

**Test.** `test_a_lock_that_only_a_mapping_holds_is_kept_or_refused` in `test_mappings.py`, under `make known`: while 48 other processes take and drop locks, a snapshot succeeds and
its fork has lost the lock.
`test_a_very_full_terminal_keeps_its_bytes` in `test_caught_midway.py`, also under `make known`: after a snapshot is tried, the sandbox itself has lost bytes of its terminal.
`TestASocketWithAFilterHearsNothingDuringAPeek` (`fds`) shows that such a socket is left open to the race, and not the stall itself.

**Fix.** None has been tried since it was listed. Earlier work is in [flaky-tests.md](flaky-tests.md), [descriptors.md](descriptors.md), [programs.md](programs.md).
