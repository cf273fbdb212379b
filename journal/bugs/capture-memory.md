# Captures took memory that the budget did not count

**Ids:** DSK-7. **Found by** the review of 20b9ba7.

**How it showed.** The daemon was killed when 16 forks had each added a file to an inherited directory of 300,000 and were snapshotted together. So it was when one
sandbox touched 6,000 inherited directories at the end of a path of 512 KB.

**Cause.** A merge read and copied the whole lower directory, and stored every page again, which the save then decoded and held. Each merged directory kept its lower
path as a string. The upper layer's names were charged only after all files of their directory had been read.

**Fix.**
- A merge streams the lower directory a page at a time into a `snapshot.DirWriter`, which shares the pages that have not changed. So do `Reorder` and the search for hard links.
- A lower path is kept as a hash of 32 bytes.
- Names are charged as they are listed, and attributes as they are read. So are the inherited entries of pages that had to be stored again, inherited hard links,
  and islands of data in sparse files.
- `Rewrite` and `SampleUnsaved` keep pages without their decoded entries, and charge them to one pool for the process, a sixteenth of its heap. One that finds it empty
  waits for its turn to go on outside it.

**Test.** `TestALargeInheritedDirectoryIsNotHeldWhole` (without the fix: 193 MiB held, 491 chunks stored), `TestLongInheritedPathsAreNotKept` (96 MiB kept) and
`TestACaptureWithoutMemoryStopsBeforeItTakesIt` (3,984 files read) all failed without it. `TestRewritesOfLargeDirectoriesTakeTurns` tests the new pool.
The review's random file operations ran for three seeds of 100 s, and `TestRandomGenerations` six times with directories of several pages and hard links added; nothing differed but times.
On a host of 2 GiB, 16 forks that had changed every page of a directory of 150,000 files were snapshotted together in 8 s, and the daemon's peak was 523 MiB.

**Cost.** Saves of very large changes to directories take turns, and the one that has the turn keeps it while it waits for the store, so a slow upload holds the others up. A change to every page of an inherited directory counts as if its files were new, so on a host of 2 GiB
about a million such entries are `Uncapturable`. The format is unchanged.

**Attempts to break it.** An independent review tried 60,000 long links and 20,000 large attributes on a host of 2 GiB. That was `Uncapturable` by name, with the daemon at 339 MiB, and a quarter of it was saved.
