# A restore is planned once, and its processes work side by side

## Problem
A fork of Chromium and PostgreSQL, 18 processes with about 120 threads, took 0.6 to 1 s, and so did the trial of each snapshot. We expected the cost to lie in ptrace's round trips.
Timing each stage of `BenchmarkStart/browser` on four busy cores showed otherwise:

| Stage, ms | Before | After |
|---|---|---|
| Decode and plan | 12 | 1 |
| Find and fill the [templates](bugs/restore-unshares-workers.md) | 364 | 1 |
| Clone the tree | 107 | 14 |
| Map and fill memory | 205 | 44 |
| Descriptors and threads; credentials and registers | 38; 32 | 17; 12 |
| Open files, copy up those that are open for writing, fill unlinked ones (not changed) | 103 | 64 |
| The whole start | 960 | 189 |

Every library's data page was a template. Each was read, hashed and filled in turn, for each sibling, and every process was cloned with all of them and then unmapped them.

## What was done, and each step's gain
One run each, on those cores:

| Step | Fork, ms | Snapshot, ms |
|---|---|---|
| Before | 795 to 960 | 1,195 |
| A host keeps each image's plan for a minute (`process/plan.go`), and the smallest areas get no template | 317 | 522 |
| Sixteen processes, or sixteen threads of one, run their calls at once (`tracee.RunAll`), and pages are copied for all together | 189 | not timed |

A capture asks threads and scans page tables in the same way; that was not timed alone. All of it, in three alternating runs on five idle cores of an AMD EPYC, in ms. The benchmark has no gateway, etcd or store.

| | Before | After | Bar |
|---|---|---|---|
| Browser and database: fork | 560, 633, 672 | 192, 155, 169 | 150 |
| ... until both have answered | 744, 811, 858 | 391, 326, 344 | |
| ... a later snapshot, with its trial | 867, 865, 780 | 441, 415, 422 | 250 |
| Python with 128 MiB: fork 1, answered | 24.5, 22.0, 22.5 | 22.0, 20.4, 21.4 | 15 |
| ... fork 16, answered | 104, 111, 91 | 97, 88, 87 | 45 |
| ... CPU of each of the 16 | 31.0, 34.1, 27.7 | 29.3, 27.8, 26.7 | |

**Every bar is missed,** and the gain for one small process is within the noise.

## What it costs
- Areas without a template are copied into each process: at most 16 MiB for a sandbox, and only if over 32 groups of areas repeat. Its limit is raised by as much.
- Plans take up to about 32 MiB of the daemon. They hold no pages, so damage and compaction need not know of them.
- A restore changes timers, pending signals and locks in its state. So each gets a copy of all but the areas and the searched files.

## Not built
- **One table for a whole process.** A Python's restore has about 28 stops, and is a quarter of a start's CPU. The jail, the disk, the pager and the programs are most of the rest.
  Counting shows that joining neighbouring batches saves four stops. Eight in all would take slots for descriptors and results, and might save a tenth of a start. It is the next step for small sandboxes.
- **Reading `smaps` before the freeze.** That needs proof that no thread has run since, and counts of switches or of runs do not give it. A thread that wakes between our look and our interrupt,
  calls `madvise` and enters the same call again has blocked once, as has one that only our stop woke.
- **Copying files up side by side.** Init opens them one after another, and that is most of the largest stage that is left.
- The first answer is slow for another reason. Each first write to a file that some process has open stops all 120 threads, which was a sixth of all CPU.

## Not every write is a chore
Writing the stubs' headers from other goroutines passed every test here and on Linux 6.12. On Debian's 7.3, `make stock` failed: no sandbox of several processes could be restored, for `EIO` from `/proc/PID/mem`.
A kernel can be built to override a page's protection only for the very thread that traces the process. Those writes are back on that thread. The figures above are from before that.
