# Three races of a capture

**Ids:** KN-28. It is open.

**How it shows.** A capture can miss a lock that only a mapping holds, lose bytes of a very full terminal, or stall a TCP socket that has a filter.

**Cause.** `/proc/locks` changes while it is read. A terminal's buffers cannot always be filled as full again. The socket's own filter stands where the capture would put
one.

**Test.** None. It is known from the code and the documents, and no reproducer has been written.

**Fix.** None has been tried since it was listed. Earlier work is in [flaky-tests.md](flaky-tests.md), [descriptors.md](descriptors.md), [programs.md](programs.md).
