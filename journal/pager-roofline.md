# What is left of the pager's cost, and what memory is worth

## Problem
A full host uses 29 of its 32 cores at the peak, and the pager is the daemon's largest part. We looked for a way to avoid the cycle of offload and return, and for memory to give back.

## The profile
These are core-seconds in one run of the slow rig at 0854f049, from the first fork until 50 s after the resume. All processes took 675, and the run had 630 offloads. The machine was busy, which inflates every row alike.

| | Core-s | What it is | What could go |
|---|---|---|---|
| Installing private pages | 10.9 | The kernel allocates, clears, charges and copies each. `UFFDIO_MOVE` takes only anonymous mappings. | None |
| Mapping the base | 7.1 | 32,768 entries for each return, in a request for each run between private pages | A fifth; see below |
| Reading own pages after the resume | 9.6 | Decoding and hashing, again at each return | None without more writes |
| Reading slots | 5.7 | Half is decoding | That half, while cores are busy |
| Applying deltas | 2.0 | One cache miss for each line of the base's page | None |
| Copying pages out | 7.8 | `/proc/PID/mem` copies twice, in a call for each run | About a fifth: **done**, with `process_vm_readv` |
| Comparing with the base | 2.7 | Cache misses | None |
| Compressing; writing | 8.8; 1.6 | 6 µs a page | The first, while cores are busy: **done** |
| `smaps`; the scan; shared pages; lists | 2.0; 2.2; 1.4; 0.5 | A walk of the page tables each | The last two for a lone process: **done** |
| The process's own discards | about 6 | Freeing pages, and unmapping the base | None |

So the pager takes 10% of the host, and this design's floor is about 8%: the rows that move each byte once. The rest of the gap to 22 cores is not in the pager.

## Ways to avoid the cycle
None of these was built. The figures are estimates from the profile above.

| Idea | Why not |
|---|---|
| Keep written pages in memory | Rollouts that are still playing have 12 GiB of them at the peak, with the neighbours that each write touches. At most 2 GiB are free. |
| Bring back only the pages that a call touches | The median call touches 8% of them. That is 480 faults of 15 to 80 µs, against a sweep of 6,000 pages at 4.5 µs: the same CPU, and the faults come one after another. |
| Stop trapping the base after a return | The kernel removes a trap only by unregistering, which needs a stop and forgets what has been written. It also maps no neighbours in a range that tracks writes, so a grade would take 32,768 faults, some 25 ms, where the pager maps all in 5. |
| Do not trap the base of a fresh fork | It spares only the first and cheapest sweep of each rollout, about 0.5% of the host, and every event would have to restore the trap before it is read. |

## What a GiB is worth
Memory saves CPU in four ways, and all at about the same rate.

| Keeping | Saves | For | ms for a MiB-second |
|---|---|---|---|
| A task's data file, 32 MiB | 40 ms of lazyfs | 5 s between grades | 0.25 |
| A sandbox's names, 3 MiB | 12 ms of look-ups | 18 s between searches | 0.22 |
| 6 MiB of written pages | 35 ms, mostly an offload's fixed cost | 20 s between calls | 0.3 |
| 25 MiB of written pages | 47 ms | 20 s | 0.1 |

**So a GiB is worth about a quarter of a core,** and no other order of eviction gains much. The daemon's live heap is 1 MiB a sandbox: tables 0.17, deltas 0.07, and the rest in lists of pages, saved state and caches.
[Lists that a lone process did not need](bugs/workers-pass-the-limit.md) were a tenth of it, and are gone. Halving the rest would give a tenth of a core, so it was left. The names are the overlay's, a kilobyte for each file that a sandbox has looked at.
