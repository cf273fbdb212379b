# Cold files

## Problem
The first of a family to run its tests reads 310 files one after another, and each miss waits for lazyfs and the disk. On an idle host that adds a quarter
of a second. At the peak of `weight` every round trip also waits for a core, and a family's first tests took up to 8.3 s, against a median of 0.65 (one run, on a shared machine).
So what counts is **how many requests a program makes in turn**. lazyfs's 3.5 cores were not the files: half went to warming memory and large files, and 3% to warming small ones.

## Which files will be wanted?
1. **Warm the directory after a few misses.** The tests read one file in ten, so that would load over 100 MiB to save 10. Not built.
2. **Learn from lazyfs's misses.** That serves a resume, but not a first fork: the parent wrote and read its files in its upper layer, unseen.
3. **Access times.** Overlayfs opens upper files with `O_NOATIME`, and turning them on would change what programs see. Not built.
4. **Have fanotify say which upper files are closed** (`disk/reads.go`). Reads by the process that wrote a file do not count, or pip's compiling would name every source.

**Kept: 2 and 4** (8a93fde). A manifest names these *usual* files by directory and inode number, at a few bytes each. Once one thread has missed three of them beneath a
top directory, lazyfs warms the rest there, eight directories at a time. A shell, or sixteen siblings that read a file each, set nothing off, so a storm fetches no file more.
Scans use the same code. They no longer queue behind memory, and go down a whole tree.

## Counting round trips
One `weight` task on an idle 8-core VM with Linux 7.3 and a directory store. Requests are means of five cold forks, and times their medians; one run of each, but for the last time.

| | Requests that the program made | ms, before; after |
|---|---|---|
| Tests, with usual files | 310 files to read; now 23 reads and 45 lookups and listings | 684; 493, where warm ones take 415 |
| The same after a cold resume | 28 reads | 664; 483 |
| And a family's files warmed at its second command, and listed for each sibling (dda6c67) | no reads, and 30 lookups of absent names | 507; 459 |
| Copying up 32 MiB (d7384d3) | 33 seeks; now 1 | 64; 66 |
| A fork's first answer (21c20d8) | 86 reads of memory; now 6 | 87; 60 and 62 |

- **The copy-up.** Overlayfs looks for a hole at each megabyte, but gives that up after any error. So a file with no holes answers the first with one. It gains nothing on an idle host, and we did not time it apart on a busy one.
- **The first answer.** The [guessed working set](cold-start.md) was fetched, but left for Python to fault in. It now goes into the page cache: 5.2 MiB here, and 16 at most.
- **`O_DIRECT`** for reads of 32 KiB or more that are not cached (3a13110). Reading fell from 16 or 17% of lazyfs's CPU to 6 to 8%, in the runs below.

## Under load
`bench weight --tasks 11 --samples 0` on that VM, with hosts of 4 GiB, **cut off 28 s after the resume began**. Seeds 1; 2; 3, in turn. *Without* is 06822d0 with the above
taken out. The VM's speed varied about twofold from one run to the next, so only the first two rows show much.

| | Without | Kept, as e69c215 | With warming at the second command |
|---|---|---|---|
| First answer, p50, ms | 98; 159; 126 | 42; 37 | 50; 61; 59 |
| A family's first tests after the resume, p50 | 536; 804; 577 | 312; 341 | 461; 541; 517 |
| and before it | 413; 915; 867 | 392; 378 | 643; 534; 479 |
| Longest wait of a rollout by then, s | 2.9; 12.5; 5.8 | 2.5; 3.0 | 3.9; 6.8; 5.9 |

There was no time for a third run of what was kept. An earlier round on seed 1, with the disk nearly full, gave 7.1, 4.9 and 5.3 s. One run of 16 tasks, with only usual files and `O_DIRECT`, cut the first tests' median from
5.5 s to 0.7. [performance.md](../docs/performance.md) has the full profile.

**Warming at the second command lost, and was taken out** (e69c215). It removes the last misses, but won none of three pairs: with the third miss as the trigger, a family's first tests already take about as
long as its siblings'. It would also have fetched the packages of every `breadth` family, which never reads them.

## Wrong guesses
- **That the first answer's misses were only a cost.** They had counted towards warming the whole heap. Without them that waited for the first call to dirty it, which went from 53 ms to 309. The working set now counts (9634a5b).
- That `fs.mu`, or opening and closing, mattered. The profile showed no contention, and lazyfs has never answered either.
- That an event would say which disk it came from. Upper layers are copies of one image, so files are told apart by their inodes' random generations.

## Costs, and what is left
- A usual file stays usual in all descendants, up to 512 directories, and one trigger can load 64 MiB that nobody then reads. Three evicted files have all of their kind loaded again.
- Files over 1 MiB are usual only for [a distant store](distant-store.md). Never usual is a repository that the parent only wrote, so the first `grep` still makes about 20 reads.
- Absent names cannot be cached ahead: 28 for a first `git status`, 30 for the tests, 24 for a fork and its answer. Looking up those that other trees lacked would hide them. Not built.
- The storm's *needed* bytes now include the guess, so that gate's ratio is kinder than it was, for the same bytes read. **`breadth` was not run again for this entry.**
- The daemon keeps up to 256,000 files' last use. One busy sandbox can push the others' out, which costs their children time. Without fanotify a host warns, and learns only from misses. We have seen it only on Linux 7.3.
- Sharing page cache between tasks with equal packages needs one inode for files that differ in number and times. Not built.
