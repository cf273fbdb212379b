# Copying a smaller library over a loaded one made a pause impossible to resume

**Ids.** MEM-4. **Found by** the review of 20b9ba7.

**How it showed.** After `cp small.so lib.so` the program ran on and the pause succeeded. Every resume failed with `input/output error`.

**Cause.** A capture tells a mapping from before a copy-up by one of its file's pages. A library's data often has none left, so it was saved as a mapping of the
new file, beyond its end.

**Fix.** Such a mapping now goes with the last one of its file in that process that could tell. It is also saved as an unnamed file if it has pages past the end of the
new one. The first rule mends a sibling: after `touch` and a park the data mapped the new file, and a later `cp` killed the program with `SIGBUS`.

**Test.** `TestSandbox/LoadedLibrariesKeepTheirBytes/private,_cut_short` and `private,_cut_later`. Both failed without the fix, in those two ways.

**Cost.** Those pages are saved twice, in the unnamed file and as the process's own. Saves that were made before the fix are not mended.

**Attempts to break it.** An independent review overwrote, cut, removed, renamed, appended to and touched a library that a process and its child had loaded, with and without a restore before, and
then parked, paused and forked. All held.
