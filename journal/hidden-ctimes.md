# Hiding the ctime that a copy-up gives: tried, and taken out

**Id.** DSK-12, which stays as a limit of overlayfs. The attempt is 39f2385e, and the next commit takes it out. Earlier tries are in [bug-times-and-attributes.md](bugs/times-and-attributes.md).

## Problem
Opening an inherited file for writing makes a new inode, with a new `ctime`. SQLite does that to a database that it only reads, and a restore to a file that is held open.
`git diff-index` then calls the file changed, and `git apply --index` refuses. `git status` and `git diff` compare the contents, and stay right. Docker does the same to the files of an image. No call sets a `ctime`.

Now that [every program has stubs](stubs-at-exec.md), they could show the old one. The condition was that this can never hide a real change.

## Options
- **The stub of `open` notes both times.** Another thread can write between the open and the note, and that write is then hidden for good. Not built.
- **Compare the file with its original** when asked. By attributes, that hides a write whose `mtime` is put back, which is the very case that git keeps a `ctime` for. By contents, it reads the file at each `stat`. Not built.
- **The daemon notes them while nobody can write** (built). It stops the sandbox, makes the thread's `open`, reads the copy's `ctime`, and waits for the coarse clock to pass it, since Linux 6.12 has no finer stamps.
  A table of 32 entries in the stubs' header shows the old time for as long as the file has the copy's. Programs get the table as they start.

## Results
A repository of 300 files of 10 KiB, in a fork. Two alternating runs on four cores, of a machine at a load of 390, so only the ratio counts.

| | Without | With |
|---|---|---|
| `git diff-index` after one file is opened | dirty | **clean** |
| The same after a write whose `mtime` is put back | dirty | dirty, rightly |
| The same after 40 files are opened | dirty | dirty |
| The same in the next generation | dirty | dirty |
| The opener and a new process agree on the `ctime` | yes | **no** |
| A first write, median ms | 10.1; 7.0 | **39.7; 29.3**, with the whole sandbox stopped |

It hid no change. It lost for what it cost, and for what it made worse:
- Every first write that does not truncate takes four times as long, and stops every process for the whole copy. So files of over 16 MiB have to be left out, and databases are often larger.
- **It trades a steady difference for unsteady ones.** When an entry leaves the table, the file's `ctime` jumps with nothing having touched it. Processes disagree, unless each first write also writes to every process's header.
- To be whole it needs that, a table without a bound, a place in snapshots, and the same at each restore. That would be a second record of every file's time, in assembly, for a case that Docker does not cure.

## Checked again
On a bare overlay on Linux 7.3, with and without `metacopy`, opening a lower file for writing changed its `ctime`. So did a `utimensat` that set the times which it already had, and `copy_file_range` from a lower file gave `EXDEV`.
No call takes a `ctime`, and the clock that it comes from has no namespace. So the kernel's value cannot be kept, and only the hiding that lost above could show another. That it lost is [a cost, and no proof](limits-or-bugs.md), so both stay among the known issues.
So does the lost `mtime` after 4,096 other changes, which comes from a bound of ours.

**The way round** is `git update-index --refresh`, or any `git status`, before `git diff-index` or `git apply --index`; or `core.trustctime=false`.
