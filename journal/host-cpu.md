# What a full host's CPU could be spared

## Problem
A full-size run of `weight` takes about 3,100 core-seconds. For 1.4 times the correct rollouts of 0.2.0 in a core-hour, it must take about 2,250. We looked for work that need not be done at all.
**We found no design that comes near that.** One change was kept, whose gain is within the noise of a full-size run. One prototype would save about 3%, and is not safe.

## The limit
These are core-seconds in the calm run of 338af04a in [the host's table](runs/host-table.md). The parts of a row come from profiles of other full-size runs, so they are rough.

| | Now | What could go |
|---|---|---|
| The programs, in user mode | 1,030 | None |
| The programs, in the kernel | 490 | At most 170 in overlayfs and FUSE, and 65 for copying and discarding pages |
| Ceph, on the same cores | 315 | None without storing fewer bytes |
| The pager, while rollouts play | 290 | About half, which is the repeated returns and the mapping of the base |
| The rest of the daemon, while they play | 325 | No part is over 45. Probes start 8,000 sandboxes, beside the job's 914. |
| The daemon, in the pause and the resume | 240 | About 70 |
| lazyfs | 175 | About 45 for data files that are read again, if there were memory |
| The gateway, etcd, the janitor, the kernel's threads and the driver | 230 | Not studied |

The programs and Ceph take 1,835. **So 2,250 leaves 415 for what now takes 1,260.** With the programs' avoidable kernel time gone too, it leaves 650.

A page costs this much on the rig, in µs. Most of each figure is cache misses or the kernel's work for one page.

| Out: copying; comparing; compressing | Back: reading; decoding and checking; installing | Mapping a page of the base |
|---|---|---|
| 2; 1; 5 | 1.7; 2.4; 3 | 0.3 |

## Options
| | Gain, core-seconds | Outcome |
|---|---|---|
| A return makes little garbage, and asks once for each chunk (c80112d6) | About 20 | **Kept** |
| Captures and uploads borrow buffers outside Go's heap (a570e7eb) | Not measured alone. They were 5% of the daemon's garbage. | **Kept** |
| The sweep of second copies lists the cache a quarter as often (31867996) | 6 | **Kept** |
| The kernel maps the base by itself (ae8fb915) | About 80, by the pager's benchmark | A prototype; see below |
| Two workers for a return or an offload, in place of eight and four | About 10, by the same | No: a call then takes a tenth longer. |
| Wider limits in the pause and the resume (a0780f68) | None | Taken out; see below |
| Bring back only the private pages that a call touches | 20, estimated | No: 1,300 faults in a row would add 200 ms to a rollout. |
| Offloads as the store's records, so that a pause only copies | 35, estimated | No: most older bundles have dead pages, and storing a GiB costs 26 core-seconds. |
| Use the buffers of the store's reads again | 10, estimated, all in the resume | Not built. A hedged try or a reader that has joined can outlive the call. |
| Overlays without an index | 40, estimated | No: [a write would split a file that has several names](overlay-cost.md). |

## Measurements
`BenchmarkTurns` is one rollout with four returns and four offloads. It ran on an otherwise idle AMD EPYC VM of 32 cores, twice in each of two rounds.

| For one rollout | daed77f2 | With the kept changes | And two workers | The kept changes, and the prototype |
|---|---|---|---|---|
| The daemon's CPU, ms | 441, 449, 376, 322 | 401, 388, 400, 395 | 393, 377, 382, 379 | 310, 307, 309, 317 |
| Three calls that write, ms | 218, 221, 184, 156 | 199, 196, 204, 199 | 223, 217, 219, 222 | 150, 148, 152, 153 |
| A call that reads all, ms | 106, 105, 96, 94 | 101, 99, 97, 98 | 96, 94, 96, 95 | 157, 158, 157, 157 |
| Garbage, MB; allocations | 28; 118,000 | 16; 48,000 | 15; 49,000 | 15; 45,000 |

The old build's times vary by more than the difference, so **only the fall in garbage is shown.** The other three columns ran side by side, and can be compared.

At full size, with seed 3918274655, in one run each. The last two shared a VM. The first also lacks other changes. No answer was wrong, and no command was `Interrupted`.

| | 6a4b0d52 | daed77f2 | 8ddc2ec4, with the kept changes |
|---|---|---|---|
| Stolen, core-seconds | 310 | 1,711 | 127 |
| Group wait: p50; p99, s | 9.7; 13.0 | 35.8; 47.5 | 8.7; 10.6 |
| Pause; resume, s | 14.9; 12.6 | 19.0; 16.7 | 16.9; 11.3 |
| Correct rollouts a core-hour | 951 | 813 | 977 |
| The programs in user mode, while rollouts play | 1,184 | 1,349 (the whole run) | 1,110 (the whole run) |
| Returns and offloads | 254 | 305 | 226 |
| Go's collector | 42, marking alone | 59 | 35 |
| The sweep of second copies | 13 | 14 | 7 |

Stolen time inflates every row, and all three runs had more than the 100 core-seconds that we accept. So they show that nothing broke, and no gain for the whole job.

## A base that the kernel maps
Each return maps all 32,768 pages of the base, though a call that writes touches a tenth of them. Each offload then walks them three times. The pager must do that because it traps minor faults,
which is how it hears of a private page that is absent. Once a process has all its private pages back, that trap only costs time.

[We had believed](pager-roofline.md) that the kernel removes a trap only by unregistering. It ignores a request for fewer traps, but it obeys one for *other* traps.
So a mapping can go back and forth between minor faults with write protection, and missing pages with write protection, and no stop is needed. That is what the prototype does.
It saves 22% of the pager's CPU. The program's own CPU time did not change: 2.59 and 2.62 s for eight rollouts, in one profile of each.
A call that reads everything takes longer, partly because the prototype returns all private pages before it answers the first fault.

It gives wrong bytes in these cases, which a real version must close:
- While only minor faults are trapped, the kernel fills a hole in the base with zeros. The base must be whole, and each of its processes must get all traps back before an eviction. That takes a lock which a sandbox can hold.
- After `MADV_DONTNEED` a program must read zeros, and would read the base. The trap must be back before the event is read, and nothing tells an event from a fault until then.
- A child inherits the state, a mapping can grow in place, and a program's data segment has a file beneath it.

A fork that has no private page yet needs only the last two, since it can go one way, to all traps. It would gain about a third as much, and its first answer would wait for fewer faults.

## Idle cores in the pause and the resume
**The cause is still not known, but it is not a limit on how much we do at once.** We ran `performance.sh preemption` with 32 tasks, and counted the threads that could run 50 times a second.
The second build has about two to four times the groups, captures, bytes in flight, large reads and warmed files at once. The runs alternated.

| | Stolen in the whole run | Pause; resume, s | Cores busy in the middle of each | Threads that could run |
|---|---|---|---|---|
| As it is | 339 | 20.3; 15.6 | 19; 17 | 70; 55 |
| Wider | 412 | 17.6; 9.2 | 19; 18 | 75; 70 |
| As it is | 13 | 11.6; 7.5 | 25; 21 | 65; 71 |
| Wider | 33 | 11.7; 8.2 | 25; 22 | 68; 70 |
| As it is | 233 | 16.7; 12.1 | 18; 17 | 65; 72 |
| Wider | 178 | 14.6; 10.4 | 21; 18 | 75; 75 |

So work is ready, and waits on some cores while others are idle. Every core is about equally busy. The count may include threads that have just gone to sleep, but the kernel's pressure figures agree: a thread waits for 47% of the time.
0.2.0 stays at the same level. Today's resume is slower than that of 0.2.0 because it also [fetches the sandboxes' own pages](warm-resume.md), with no more cores to do it.

**Our wrong guess, or at least an unproven one.** The VMs' kernel has a setting that packs woken threads onto fewer cores, and we blamed that. We did not change it.
In [a control](prototypes/tokens.c) with no Forkyard, 70 threads that ran for 300 µs at a time also kept only 22 cores busy, with short slices or without. But about 9 more were stolen then, and not idle, so it shows nothing.
What is left to try is the same control on a calm machine, with idle time counted and with its threads in CPU cgroups like ours, and the resume without `jail.Hasten`.
`where.py` now prints how many cores were wanted, beside how many were busy.
