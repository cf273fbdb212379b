# Threads in large inherited directories killed lazyfs

**Ids:** SEC-4, DSK-6. **Found by** the review of 20b9ba7.

**How it showed.** 64 threads that each looked at one file of an inherited directory of 200,000 took lazyfs past 1.6 GiB, and the host died with all its sandboxes.
With six directories of 50,000 files, one thread read 162 files in 15 s.

**Cause.** Every request, even a read of one file, decoded and joined its whole directory, at 400 bytes an entry and once for each waiting request.
Only four large directories fitted in the cache of those.

**Fix.** A request reads the one page that has its entry (`snapshot.Pages`), and so does warming. lazyfs has no cache of directories any more: pages are in
the chunk cache, which is bounded in bytes and decodes each once for all who wait. At most one decode a core runs at a time. A listing needs the number of
entries in each page, which one pass finds; the next request carries that pass on if the first runs out of time. A directory that keeps the order of a
half-read listing is listed from a table of its names; those are cached in a quarter of the heap, and large ones are made one at a time.

**Test.** `TestThreadsInALargeDirectoryTakeLittleMemory`: without the fix the server grew by 2,329 MiB. `TestListingsCrossPages` guards the new listing.
The review's random file operations ran for three seeds of 100 s on a build that keeps 30 nodes, and found no difference but times.

**Cost.** Not measured. A miss in a directory that is not cached decodes a page of about 500 entries. The listing of a directory with a kept order
carries no attributes, so its files are looked up one by one, and are not warmed together.

**A sibling,** found by reading: lazyfs kept about 300 bytes for every file that it had ever shown, in open trees and in up to 256 closed ones. Now, once those take half its heap, it drops the
closed trees, lists directories without making nodes, and sweeps the files that the kernel has forgotten. It keeps those that may have been copied up, since overlayfs stores their node ids;
every copy-up lists the original's extended attributes, which is how it knows. What is left is in proportion to the kernel's inodes, which sandboxes pay for.
`TestTheServerForgetsFilesButNotTheOriginalsOfCopies` fails both without the sweep and without that exception.

Two more read a whole directory at once: `DiffTrees`, in a janitor (`TestADiffHoldsAPageAtATime`, which failed without the fix), and the removal of a tree by a file call,
in the daemon. Both now go in pieces. No test measures the second.

**Attempts to break it.** An independent review tried four forks of 150 threads that looked names up, missed and half listed in a directory of 60,000 names of 250 bytes (lazyfs's peak was 287 MiB),
and a pause in the middle of a listing. All answers were right. Nobody else tried the sweep.
