# Touching or overwriting a loaded library changed its paged data

**Ids.** MEM-5. **Found by** the review of 20b9ba7.

**How it showed.** In a fork, `touch lib.so`, pause and resume turned 258,048 bytes of the library's data to zeros. After `cp other.so lib.so` they were the new file's at once.

**Cause.** The pager read a segment's unwritten pages through a descriptor, which follows a copy-up. And a capture took the segment's file from the mapping of the
library's first page, which after a copy-up is saved as an unnamed file that ends there.

**Fix.** A restore has init keep a private mapping of each paged segment (`fds.Original`). The pager reads through that, so it sees what the program's own mapping would
have. A capture names the segment's file by the same mapping, and saves its old bytes if it is from before a copy-up. A restored library that has unmapped its
first page is therefore no longer refused.

That left a page past the end of a shortened file reading as zeros, where Linux sends `SIGBUS`. The pager could poison such a page, but the signal would then claim a hardware error. So a segment is
paged only if its file is in the lower layer, where it cannot shrink, and covers it (`copyShortSegments`). Any other is a mapping of the file itself. An `mremap` that would grow a paged one past its file fails with `ENOMEM`.

**Test.** `TestSandbox/LoadedLibrariesKeepTheirBytes`: touched, overwritten, cut short, removed, and given another mode first. All five had 262,144 wrong bytes without the fix.
Its cases `new, cut`, `new, cut later` and `grown past its end` each read a byte without the second fix.

**Cost.** One more call in init for each paged segment at a restore, and a reading of init's mappings at a capture. Such a segment can grow by 1 GiB at most.
A wake copies the written data of libraries that were installed since the sandbox's last fork or resume, where it used to page it.

**Attempts to break it.** An independent review overwrote, cut, removed, renamed, appended to and touched a library that a process and its child had loaded, with and without a restore before, and
then parked, paused and forked. All held.
Another cut a mapped file after a park, an offload and both, and got the same bytes and `SIGBUS` as when it was left alone.
