# Threads in large inherited directories killed lazyfs

**Ids:** SEC-4, DSK-6.

**How it showed.** 64 threads that each looked at one file of an inherited directory of 200,000 took lazyfs past 1.6 GiB, and the host died with all its sandboxes.
With six directories of 50,000 files, one thread read 162 files in 15 s.

**Cause.** Every request, even a read of one file, decoded and joined its whole directory, at 400 bytes an entry and once for each waiting request.
Only four large directories fitted in the cache of those.

**Fix.** A request reads the one page that has its entry (`snapshot.Pages`), and so does warming. lazyfs has no cache of directories any more: pages are in
the chunk cache, which is bounded in bytes and decodes each once for all who wait. At most one decode a core runs at a time. A listing needs the number of
entries in each page, which one pass finds; the next request carries that pass on if the first runs out of time. A directory that keeps the order of a
half-read listing is listed from a table of its names.

**Test.** `TestThreadsInALargeDirectoryTakeLittleMemory`: without the fix the server grew by 2,329 MiB. `TestListingsCrossPages` guards the new listing.

**Cost.** Not measured. A miss in a directory that is not cached decodes a page of about 500 entries. The listing of a directory with a kept order
carries no attributes, so its files are looked up one by one, and are not warmed together.

**Not fixed by this.** lazyfs still keeps about 300 bytes for each file that it has shown, until the tree is dropped, as overlayfs may ask for it by its node id.

**Attempts to break it.** None yet.
