# Touching or overwriting a loaded library changed its paged data

**Ids.** MEM-5

**How it showed.** In a fork, `touch lib.so`, pause and resume turned 258,048 bytes of the library's data to zeros. After `cp other.so lib.so` they were the new file's at once.

**Cause.** The pager read a segment's unwritten pages through a descriptor, which follows a copy-up. And a capture took the segment's file from the mapping of the
library's first page, which after a copy-up is saved as an unnamed file that ends there.

**Fix.** A restore has init keep a private mapping of each paged segment (`fds.Original`). The pager reads through that, so it sees what the program's own mapping would
have. A capture names the segment's file by the same mapping, and saves its old bytes if it is from before a copy-up. A restored library that has unmapped its
first page is therefore no longer refused. A page past the end of the file that the mapping shows still reads as zeros, where Linux sends `SIGBUS`.

**Test.** `TestSandbox/LoadedLibrariesKeepTheirBytes`: touched, overwritten, cut short, removed, and given another mode first. All five had 262,144 wrong bytes without the fix.

**Cost.** One more call in init for each paged segment at a restore, and a reading of init's mappings at a capture. Such a segment can grow by 1 GiB at most.

**Attempts to break it.** A reviewer who did not write the fix overwrote, cut, removed, renamed, appended to and touched a library that a process and its child had loaded, with and without a restore before, and
then parked, paused and forked. All held.
