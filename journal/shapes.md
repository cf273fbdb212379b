# Each shape is tried once

## The problem
Every capture was [restored once on trial](trial-restore.md). On [the slice](slice.md) a pause took 74 ms of a host's one core for each sandbox, and about 30 of those were the trial: a jail, a disk, a restore, and the removal of all three.
The 16 siblings of a task differ in a few pages and files, so 15 of their trials asked the kernel just what the first had asked.

## The choice
A host remembers the *shapes* that it has restored, for as long as its incarnation lasts, and leaves out the trial of a capture whose shape it knows. This weakens rule 10, so the shape is built to err towards a trial.

**It is taken from the manifest,** as a trial would read that, and not from what the capture has in memory.

**Everything is in it unless it is taken out by name.** It hashes the limits and the whole saved state, so a new field can cost trials but cannot hide a difference. These are taken out:

| Left out | Why a restore cannot fail for it |
|---|---|
| Which pages each area holds | The restore's plan is made for every capture, its deltas are parsed, and its pages are checked to lie within their blobs. The shape keeps what decides the system calls: whether each area is paged, from which blob, and whether anything is copied into it. For a file's area it keeps the last page. |
| Six general registers, and the vector registers' numbers | They are only copied. The control registers stay. So do a call's arguments, if it has a timeout or is a futex or a `connect`, and its first argument always. |
| Clocks, deadlines, CPU times, the last pid, offsets in files on the disk | Only their magnitudes stay. |
| The call sites that were found in files | They are checked for every capture, and then only remembered. |
| Commands, open requests and warnings | A trial never read them. |
| Sizes on the disk and in memory | A capture has a shape only if its restore needs under an eighth of each limit and of its free disk. |

**It includes the files that a restore opens.** For each name on the way to an open or mapped file, and to each point on which a jail mounts, it has the type, mode, owner, extended attributes and link target, or that the name is missing.
A mapped file counts with its exact size, and any other with the magnitude of its size in MiB. So does the summary of the tree, by which the disk is set up. Directories are content-addressed, so the result for one that siblings share is remembered by its hash.

**Anything unknown gets a trial.** Every field of text in the descriptors' state must be on a list of those that name no other file. So unlinked files, FIFOs, named Unix sockets, inotify watches, files in the tmpfs, partly read directories and any field that is added later are always tried.
So are sparse and hard-linked files that are open for writing, rollbacks and grafts.

**One in 32 is tried all the same.** If it is refused, the host logs an error, reports a problem, and tries every capture until it restarts.
`--try-every-capture` does so from the start. `make random`, `torture` and `zdtm` use it, and every test of a cluster or of package `sandbox` fails on that error.

A pause or a park waits up to 2 s for a sibling's first trial. Otherwise all of a batch would be tried, as they are captured together. A snapshot does not wait, because its upload would.

## What is lost
A trial that is left out does not read the pages that a restore copies. So it would miss a page that is missing from scratch, but the upload reads every one. It would also miss a failure that comes only now and then, which one trial could miss too.

## Checks
`TestShapes` pauses siblings after one has passed. It changes a parked sibling's files from outside in five ways, which leaves the saved processes as they were, and each is tried.
The fixes of DSK-1, DSK-3 and ST-3 were taken out again, and each bug's program was run in a sibling of one that had passed. All three were refused, with `permission denied` from `mmap`, `opening /data/out: not a directory`, and `making process 76`.
The same three programs stay in that test, which fails if one of them is not tried.
