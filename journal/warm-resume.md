# A resume fetches the own pages of sandboxes that were in use

## Problem
After a preemption each rollout's first large call read its own pages from the store. In a full-size run of 16a5dea9, the 16 slowest rollouts waited 1.6 s for the store, of 8.0 s in all.

## Options
| | Outcome |
|---|---|
| Fetch them behind the resume's answer | Not built. The same work would compete with the first turns, and the slowest rollouts would still wait for it. |
| Fetch them for every sandbox | Not built. On a real host most sandboxes have been idle for long. |
| A new field in the manifest that says when the sandbox was last called | Not needed. The saved table of commands already has the time at which each ended, so saves of every level work. |
| Install the pages in the processes | Not built. They do not fit in memory. |
| **Fetch them into the disk's cache before a batch resume answers,** if a command had run within 30 s of the capture | Kept: `process/own_pages.go` |

The pages are then where offloaded pages were before the pause, on the host's disk and compressed. A request has up to a whole pack, since Ceph takes 22 ms of CPU for 4 MiB and 9 for 1 MiB.
One sandbox gets at most 256 MiB, and all together three quarters of the cache, so that they do not push each other out. A sandbox that is resumed alone fetches nothing ahead.

**This moves time from group wait into the resume,** so both are reported.

## Figures
`test/cost -preempt 3 -seed 4242` on four cores of a busy VM, with the store on tmpfs: 64 sandboxes, one run each. The new builds also have compressed offloads and other changes, which explain the pause.

| | Pause, s | Resume until answered, s; core-s | The next turn of all, s; core-s |
|---|---|---|---|
| 16a5dea9 | 4.65 | 3.44; 10.0 | 0.57; 1.7 |
| With the fetch | 3.22, 3.68 | 3.33; 10.6, and 4.51; 13.8 under a profiler | 0.30; 1.0, and 0.35; 1.1 |
| And written past the page cache | 3.70 | 3.47; 10.8 | 0.32; 1.1 |

In the profile, 18% of the resume's CPU went to putting those pages into the page cache, which a full host must then free again, at the cost of files in use. So they are now written directly.
That shows no gain above, where memory is plentiful, and it has not been timed on a full host. Nor has the second change: a host makes up to three reads of the store for each core at once, and at least 32.
A quarter of them may be large. Eight reads of 4 MiB at a time would need about 10 s for a full host's 7 GiB, if each takes Ceph 40 ms.

At full size, in one calm run each on different VMs, the 16 slowest rollouts waited 1,594 ms for the store at 16a5dea9 and 206 ms at 0c206651, which has the fetch but neither later change. Resuming all took 8.6 and 9.5 s, and pausing 17.0 and 13.5.
