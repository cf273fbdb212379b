# A restored process keeps its resident size

## Problem
A restore or an offload leaves a process's pages with the pager, and the kernel counts only those in its page tables. In a fork, `ps` showed no process over 150 MB where one held 200 MiB.
A task such as "stop whatever uses the memory" then has no right answer.

## Options
1. **Load the pages.** That gives up lazy restores. Not built.
2. **Show the size that it had at the capture.** It would never fall when the program frees memory. Not built.
3. **Work it out from `smaps`,** as the paged mappings' size less their resident part. A mapping that is mostly unused would count in full. Not built.
4. **Ask the pager which of its pages the process lacks** (chosen). The server of [`/proc/PID/stat`](start-times.md) asks the daemon at each read, and adds that to the kernel's figure.

`ps` reads `status`, `top` and psutil read `statm`, and Node reads `stat`, so all three are covered. The server reads the first thread's own files for them, and translates the ids in `status`, which the kernel gives it as the host's.

## Cost
Only a process with 8 MiB or more in the pager gets the two further mounts. A count walks the pager's table, so it is reused for ten times as long as it took, and for 100 ms at most, unless 2 MiB have arrived since.
A read counts again afterwards, as [pages that arrive during it](bugs/resident-size-counts-twice.md) would be shown twice. The times below are from before that second count.
With one process of 200 MiB, in three alternating runs on a busy machine, a read of its `status` took 0.4 to 1.4 ms, against 0.02 to 0.03.
The median of 100 forks was 25, 19 and 13 ms, against 27, 23 and 16. That includes [two more mounts](as-a-container.md) and other changes, so only a large cost could have shown.

## What is left
- Nothing tells us of a fork, so a child that is forked after the restore has no cover. Nor have `smaps` and the threads' files.
- An offload does not cover `stat`. That file's name holds a start time, and the pid could be given to another process just before the mount.
- An offload drops pages of zeros, which then stop counting.

`TestASandboxHasAContainersFiles/ALargeProcessStaysLarge` follows a heap through a park, an offload and a pause, as it is written and freed.
