# A cold host and a distant store

## Problem
S3 answers in about 30 ms, where Ceph on the same network takes 2 or 3. A program reads its files one after another, so a cold `import pandas` made 900 requests and took 6 to 15 s, against 0.4 warm.
A command's deadline can stop for that, but a program's own timers cannot. So a reward depended on whether its host was cold.

[Usual files](cold-files.md) helped little. They were fetched a directory at a time, in a request or more for each, and left out every library over 1 MiB. They also miss the `.pyc` files that a first import writes and never reads.

## Options
| | Result |
|---|---|
| Round every read up to 1 MiB, or to its pack | A prototype: 2.9 s. But it doubled the time of random touches of a heap, and would break the storm's gate on bytes. |
| Fetch a pack at its second miss, whoever misses | Not built. Sixteen siblings that read a file each would fetch their task's packages, which a storm never needs. |
| **Packs:** the same, for one thread's own run of misses, and only as the store's distance makes it pay (`cache/around.go`) | Kept |
| **Usual:** fetch all usual files together, up to 32 MiB each, with what lies between them (`lazyfs/distant.go`) | Kept |

**When a pack pays.** A request costs a round trip, and a pack 40 ms at 100 MB/s, or whatever the last one took. Once a thread's misses in a pack have cost as much, the rest is fetched behind them: the second miss at 30 ms,
the first at 40. That is at worst twice the cost of the best choice. The miss itself is still answered by a small read.

**Distance** is the *least* time that a small read has taken in the last second or so. A mean would take a busy Ceph for a distant store, and answer its load with more bytes. Under 10 ms nothing is read that was not before.
A slow link is not distant either, as only reads of up to 16 KiB are timed. A wide read asks no peer, which would make a request for each 128 KiB.

Both go to the cache on the host's disk, eight packs at a time, and stop when that is short. They put nothing more into sandboxes' page cache; the packs' own pages are written out at once, so that they can be dropped.

## Each change by itself
`scripts/performance.sh cold`: two hosts, Ceph in RAM behind 30 ms, 246 MB of pandas and sympy, a fork's first command. The image is cold too, and is read through peers. Three runs; in each the four builds ran side by side on 8 cores apiece of an idle machine.
Seconds, least to most, and then the median requests and MiB. Warm, the import takes 0.3 to 0.6 s.

| | Before | Packs | Usual | Both |
|---|---|---|---|---|
| `import pandas`, which the parent had imported | 2.2 to 2.5; 260*; 26 | 1.0 to 1.1; 49; 51 | 0.9; 40*; 36 | **0.75 to 0.86; 23; 37** |
| The same, where that import had compiled it | 6.2 to 7.2; 876; 38 | 1.5 to 1.9; 43; 43 | 4.6 to 5.7; 316; 40 | **1.4 to 1.9; 41; 48** |
| The same, never imported | 8.9 to 14.8; 948; 36 | 1.6 to 1.8; 60; 62 | 7.4 to 16.0; 878; 35 | **1.7 to 1.9; 54; 62** |
| `grep -r` in sympy | 2.6 to 2.7; 535; 22 | 0.7 to 0.8; 30; 25 | 2.6 to 3.4; 538; 22 | **0.7; 29; 25** |
| `cat` of one file | 0.14; 8; 0 | the same | the same | the same |

\* The least of three. The proxy counts every role's reads, and in 5 of the first row's 12 runs it counted 100 to 1,300 more with no time added. We take those for the janitor's, and did not trace them.

The bar of 1.5 s and 60 requests is met where the parent had imported compiled files. In the other two cases the requests meet it and the time does not: packs are found one after another.

## The gates
Single runs on two hosts of a loaded machine, so only the bytes mean much.

| | Before | Both |
|---|---|---|
| Read in the storm of `breadth --tasks 10`, at 30 ms | 18.9 MB | 18.9 MB; with no delay 19.0 |
| Fetched to write 4 KiB into 1 GiB (`chain`) | 669 MiB, as [measured earlier](runs/performance-before-the-pager.md) with no delay | 681 MiB at 30 ms. The gate was missed already, as the whole file is copied up. |

## Wrong guesses
- **That four misses make a run.** One `cat` of a file five directories deep then fetched a pack. It is eight.
- **That a program's own misses were the requests.** With both changes 264 were left: the fills that a scan starts made one for each directory. Their misses now count as their thread's, which left 49.

## What is left
- Fetching the next packs of an upload once a thread has taken several, which is what the last two imports wait for.
- Memory is read as before. So is a tree by many short processes, none of which misses eight times.
- An image's packs with many hosts were not timed. Each host reads those that it widens from the store, and no longer from its peers.
