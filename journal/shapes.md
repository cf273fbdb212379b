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
| What pages hold | A capture has no shape if its restore would decide anything by that. [At first it had.](bugs/a-skipped-trial-never-resumes.md) |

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

## Results
These are single runs of `scripts/slice.py --hosts 1 --perf`, with 846 sandboxes, on a busy machine. The second also has [the cure of polling](idle-cost.md), and a kill that needs no freezer.

| A pause of all | 16a5dea9 | With shapes |
|---|---|---|
| Seconds | 77.6 | 33.0 |
| CPU for each sandbox, ms | 74.0 | 30.7 |
| of which polling, by the profile | 10.3 | 1.0 |
| of which the freezer | 3.2 | none for a sandbox that is not tried |
| of which taking the shape | | 1.1 |

So shapes alone save about 31 ms, by subtraction. The trials that are left cost about a tenth of what all did.

**The bar of 30 s was missed.** The core was busy for only 79% of the 33 s, and we did not find out what it waited for in the rest.
Of the 31 ms, the tracer's capture takes 4.7, hashing and compressing pages about 5, unmounting the disk 2.0, comparing written pages 1.4, and Go's runtime 3.8.

## The alternative: a trial in a reused jail
3e069bf2 keeps a family's jail, init and disk, and restores only the processes of each later sibling. That is the least that such a trial can cost, and it is not sound, as every sibling is tried on the first one's files.
We paused 16 forks of a Python with a heap of 1 MiB in one process, three times each way in turn. The machine was heavily loaded, so only the ratios mean much.

| CPU of the daemon, lazyfs and the jails, ms for each pause | | | |
|---|---|---|---|
| Every capture tried | 108 | 101 | 100 |
| Every capture tried in a reused jail | 76 | 57 | 72 |
| Each shape tried once | 48 | 45 | 52 |

The reused jail costs 1.3 to 1.6 times what shapes do, and shapes only come near the bar. So 99d5398b took it out again. It was not run on the slice.
It might still serve the captures that have no shape, if it were given each one's own tree.
