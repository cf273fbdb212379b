# A directory changed its order

**Ids.** KN-29. **Found by** our own tests; the review of 20b9ba7 listed it.

**How it showed.** `os.listdir`, `find` and `tar` gave another order after a fork or a resume than before it.

**Cause.** An overlay lists the names of its lowest layer first, and then the others, which ext4 orders by a hash. A capture merged them by name.

**Fix.** A capture gives each new name a rank above those of the lower directory, in the upper layer's order (`disk/directory.go`), and lazyfs lists by rank. That
replaces the ranks that only half-read directories got, and answers the three objections of [refused-pauses.md](../refused-pauses.md):
- Ranks come from the top bits of ext4's hashes, with gaps. So a new name moves few others, and the pages of a large directory mostly stay the same.
- A ranked directory of up to 8,192 names is listed with its attributes, and read-ahead follows misses in either order. In a larger one any four misses after a listing start it, and
  the daemon looks the files up by name. At first nothing did, and an independent check measured 18 to 22 s for a cold `tar` of 30,000 files (BP-7).
- `/` and `/usr` are cut into layers, which an overlay lists one after another. A fourth, the lowest, has all their names in order, as empty files that the
  others cover. So such trees stay cut.

The ranks of a directory would run out after about 500 million new names, if the last of each generation were never deleted. Later ones would then be listed by name.

**Test.** Every fork in the tests of `internal/sandbox/disk` now compares the order of every directory, `TestRandomGenerations` and `TestDirectoriesKeepTheirOrder` among
them. `test_a_directory_keeps_its_order` failed without the fix. `TestANewNameLeavesMostOfALargeDirectoryAsItWas`, `TestListingsCrossPages` and `TestALargeDirectoryThatIsReadInItsOwnOrderIsWarmed` guard the costs.

**Cost.** About 3 bytes for each new name; the format had the field. A capture reads a lower directory twice if it has new names, and writes all the pages of a large one
again when their number doubles. A larger directory than 8,192 names that a sandbox has added to is listed without attributes. That `tar` took 2.3 s in one run, against 1.1 s
before any ranks. In a tree
with extended attributes, overlayfs asks lazyfs two more questions at a sandbox's first lookup of each directory under `/usr`, as that layer is no longer the lowest.

Medians in ms of three alternating runs, on four cores of a loaded machine, with the fix of [KN-18](inode-numbers.md) too (`go test -bench . ./internal/sandbox/disk`):

| | Before | After |
|---|---|---|
| Attach | 1.7, 1.4, 1.3 | 1.7, 1.5, 1.1 |
| `git status` of 2,000 files in a fork | 20, 19, 14 | 18, 23, 21 |
| The same on a tree of its own | 33, 32, 27 | 37, 41, 29 |

**Attempts to break it.** An independent check reran the first case, and compared the order of every directory across 24 forks and pauses of three sandboxes,
between random renames, links, removals and new names, in `/` and `/usr` too, with over 256 names in each and with a directory that grew past 8,192. All held,
as did five half-read listings and `diff`. The loss of read-ahead was large until it was mended (BP-7): in a fork with an empty cache, on a loaded machine, `tar` of 9,000 small
files took 5.3 and 5.9 s against 0.4 and 0.3, and of 30,000 took 21.5 and 18.3 s against 1.1. With 8,000 it took under a second.
After the fix, another check's one run on a busy machine took 0.5, 2.0 and 3.8 s for 8,000, 9,000 and 30,000 files.
