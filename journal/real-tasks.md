# What real tasks lose against a container

## The problem
`bench real` had django at 1.5 times a container, ripgrep at 1.4, the database at 2.8 and the browser at 3.6. The bars are 1.2, 1.2, 1.6 and 2.2.

## Method
`perf` sampled the three cores of a cluster of one host, while a group of three took the benchmark's steps. Samples were cut by step and by process.
The machine was a VM with a load of 40 to 120 from other work, so the figures are CPU time, for the whole group, and run up to twice those of an idle machine.

## Guarding first writes
PostgreSQL's backends handle `SIGALRM`, so each of their first writes stopped the whole sandbox, to keep ticks from the copy. Stubs have repeated an interrupted call since level 2, which made that needless.
Each copy was also announced to the daemon about three times, and each time the daemon searched `/proc` for readers.

- An ordinary copy now runs alone, and is announced once, at the `listxattr` that follows its data. That request holds no lock that siblings share, which also ends UC-9.
- lazyfs counts a thread's tries. From the third it gets the shield, and from the sixth the daemon makes its call. Without that, a copy that is longer than a timer's period would never end.
- A file whose attributes are up already gets no `listxattr`, and must be announced at the seek. Each node now remembers for good that some sandbox may have it so. That also keeps such a file's `mtime`, which was lost after 4,096 others (part of DSK-12).
- The watch on a file that is being copied is gone. It made every `stat` and `open` of that file a request for a second, in every sibling.

**The cost.** Code without stubs (KN-32) gets `EINTR` from a first write whenever a signal meets it, where the guard used to catch most of those.
A review pointed out that so would processes that were saved at level 1, whose stubs repeat nothing. So a host that restores one has lazyfs announce every first try again, and that sandbox's threads get the shield at once.
A thread of such a process that waits for another's copy is no longer guarded.

## Shared memory
A restore unpacked each shared file on one thread, a MiB at a time, and from a cold store with one request after another. It now makes up to 32 files, and then fills eight pieces at once (`snapshot.Copier`).

## Why a fork listed its directories twice
django's first `git add` listed every directory through lazyfs, although `git status` had just walked them. We suspected lazyfs's bases, and the kernel's cache of listings.
The profile had `memory.force_empty` instead. The task's sandbox had been destroyed a second before, and was still charged 9 MiB for lazyfs's names, which is over the 8 at which [its group is reclaimed](bugs/cached-names-stop-a-host.md).
With them went 34 MiB of listings and files that its forks were using. The same followed every branch. A group that has more page cache than names is now left to the host's policy.
lazyfs took 1,211 ms for the forks' `git status` and 772 for their `grep`, and now takes 85 and 24. The bug's own test has 23 MiB of names and 7 of page cache, and is still reclaimed.

## What stands in the way
These are CPU ms for a group of three, after the changes above and with [clones](cloned-files.md), at a load of 45 to 80.

| Project | Where the rest goes |
|---|---|
| django | The first `git status` in each new overlay: its programs took 770 to 1,100, against 420 for three warm ones. About half of that is overlayfs's `lookup` of 10,000 names, which nothing can share ([overlay-cost.md](overlay-cost.md)). The other calls are near a warm sandbox's. |
| ripgrep | A snapshot compresses the build's output, 3,600. A build costs lazyfs 1,300 to 2,300 and the daemon 1,200 to 2,100. rustc links its old objects, so each is watched, and every `stat` of one is a request. |
| The database | Each branch's table is a new file to lazyfs, which unpacks all 80 MiB again, 900 to 1,000. A scan then passes the image server, 350. A snapshot takes 2,000, and a start 700, a third of it shared memory. |
| The browser | The same, and its trial restore, which is nearly half of a snapshot. |

**Tried, and left out.** A request costs lazyfs 26 to 29 µs on one core (`BenchmarkRequest`, three runs each in turn). With no timer for each try it was 23 to 25, with more of Go's processors than readers 25 to 27, and with both 20 to 25.
On three cores the noise hid any gain, and 5 µs is about 1% of what django loses.

**Not tried.** A capture could write shared memory over the last capture's, and store only the pages that differ. Siblings could unpack it once between them. lazyfs could search for readers itself, which would save a first write its trip to the daemon, about half of its CPU time.
