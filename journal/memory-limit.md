# A memory limit that counts what is shared or offloaded

## Problem
A sandbox's limit was its cgroup's, and a cgroup knows only of the private pages that are present. After a park, an offload or a pause, the
rest cost nothing. An outside check grew a sandbox of 128 MiB to 640 by parking it between steps. So whether a rollout was killed depended on how
full its host was. `LimitCountsAllMemory` fails in that way for all three on the commit before this one.

## Options
1. **Lower the cgroup's limit by what is absent.** A write to a shared page moves it into the cgroup without telling anybody, and the page would then
   count twice. A program within its limit would be killed, which is worse than the defect.
2. **Raise the limit again as the pager hands out pages.** Exact for offloaded pages, but shared pages that have been mapped count for nothing, so a
   sandbox could have twice its limit.
3. **Have the pager hear of every first write.** Exact, at a round trip of about 50 us for each page.
4. **Keep the cgroup's limit, and enforce the sum from outside** (chosen).

Only the last was built.

## How it works
The cgroup's usage plus the absent bytes is an upper bound that costs one read. It is looked at before the room that is left could be filled at
4 GiB a second, at each call, and less and less often while the sandbox does not run. A sandbox with nothing absent is never looked at. When the bound
passes the limit, the sandbox is stopped and counted exactly, from its page tables and the pager's. If it is over, its largest process is killed, and
that is reported as the kernel's own kills are.

The pager brings the opposite error. Processes that shared pages since a fork each get a private copy when those come back, and the kernel would kill
a pool of workers that only read. So the cgroup's limit is raised by what can be copied in that way, and the exact count takes such pages once.
`LimitSparesThoseWithinIt` covers both.

## The raised limit
At first the cgroup's limit was raised at each fork by all that the child might copy, and never lowered. So 100 idle children were worth 2 GiB of anything:
an attack review held 1,000 MiB of page tables under a limit of 128. `ForksRaiseNoLimit` and `AllowanceEndsWithTheCopies` fail in that way.

| Option | |
|---|---|
| Cap the raise, and kill beyond it | Kills an honest pool of workers that only read. Not built. |
| Cap it, and offload beyond it | Such a pool would then fault on every access, and time out. Not built. |
| **Raise it as copies are installed, and lower it to what is measured** | Chosen (`allowance.go`). Forks alone raise nothing, so the kernel enforces the limit. |

While the limit is raised, the estimate includes the kernel's memory, and the exact count always includes page tables. What remains is that the copies themselves are
real memory beyond the limit, which the host's policy offloads like any other. If they are about to outgrow the host, they are dropped at once
([bug-offload-multiplies-workers.md](bugs/offload-multiplies-workers.md)).

## What is not exact
- A program can pass the limit between two looks: by a few milliseconds of allocation, or by up to two seconds if it had been idle and no call is under way.
  One that passes the limit and exits within that time is not killed, where it would have been without the pager.
- Absent pages at the same address in two processes count once, unless each process had its page to itself ([why](bugs/workers-pass-the-limit.md)).
- The exact count leaves out the kernel's memory, but for page tables. The rest is bounded by the cgroup's limit. Cgroup v1 refuses to lower that below what the group
  holds, so pipe buffers that were filled in the moment after copies were freed stay until they are closed.
- A sandbox that is near its limit at a capture, an offload or a restore may pass it by what we took, and 1 MiB ([why](bugs/capture-unshares-workers.md)).
- The exact count allows 96 KiB for each process, for what we take in it ([why](bugs/counted-our-pages.md)).
- A restore raises the limit by what it could not share again, for as long as other processes than the largest hold that much ([why](bugs/restore-unshares-workers.md)).
- A sandbox under a debugger cannot be stopped. It is counted as it runs, and may pass its limit by 16 MiB, by what it has moved, and by the pager's copies ([why](bugs/memory-limit-not-kept.md)).
