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
