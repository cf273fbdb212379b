# What a start and a call cost

## Problem
Storms and mass resumes are bound by the CPU that each start takes. The aim was 12 ms, with the first answer and the teardown. Since 82fd3f2 it had risen instead, and
the seccomp listener, the stubs, `eth0`, the limit files and the pager had all arrived in between.

`test/cost` measures one thing at a time on an idle host, with the main job's task. It counts the whole machine's CPU, since the kernel's own threads do a tenth of a start.
All figures are from VMs of 8 AMD cores on Linux 7.3 and cgroup v1, with the client, the gateway and etcd on the same machine. Their speed drifts by a third, so builds ran in turn.

## What had become slower
Three runs each, in ms.

| | 82fd3f2 | 31a7e53 |
|---|---|---|
| CPU for a start | 25.8, 25.9, 28.4 | 29.5, 31.0, 35.3 |
| Fork 16 until answered | 61, 61, 75 | 74, 77, 92 |
| A first answer | 8.8, 8.5, 8.4 | 10.9, 18.7, 11.1 |
| Asking the background process, which dirties its heap | 17.5, 16.0, 28.8 | 22.9, 30.8, 30.8 |
| Reading a file | 5.9, 5.5, 5.5 | 5.6, 7.5, 6.0 |
| `git status` and `diff` | 23.4, 21.0, 21.3 | 22.5, 31.7, 20.8 |

Only calls that touch the restored heap were slower. Profiles of 480 starts and of 1,200 empty calls gave each suspect's part:

| | CPU, ms |
|---|---|
| The pager maps whole windows of the base at Python's first faults, and the exit unmaps them | 2.0 and 1.1 for a start; 21 for a rollout |
| `eth0`, made and removed | 0.4 and about 0.2 for a start |
| The limit files | about 0.1 for a start ([shown-limits.md](shown-limits.md)) |
| The stubs | too little to see |
| The `sysinfo` that bash calls, answered through seccomp | 0.11 for a call |

**A wrong guess:** we had suspected the calls that the host answers most of all. Six early pairs of runs even showed an empty call a millisecond slower, but eleven later ones did not
(medians 3.0 ms before and 3.2 after). The pager has since been changed to map less at a lone fault, and its 2.0 ms are now 1.2.

## Steps that were removed
**A hand-over for each answered call.** The kernel wakes a receiver on the caller's own core, and the receiver then woke another to write the answer. Now one receiver at a time writes it itself.
A `sysinfo` took 78, 59 and 97 µs in a loop, and takes 25, 30 and 31. After a pause of 2 ms it took 116, 114 and 136, and takes 66, 65 and 59.

**Control groups.** On v1 only the memory group was used again. Making and removing the other four took 1.1 ms, and putting their settings back takes 0.15. Both versions now work alike.

**Upper layers.** Making an ext4 on a loop device and unmounting it took 3.3 ms, and 1.2 more in kernel threads that live and die with it. Emptying one takes 1.0.
The prototype had found 0.8 against 5.4, but it never wrote to its layers, and did not ask what the next user could learn:

| What could show | Remedy |
|---|---|
| Files, or an overlay that is still in use | Every inode and block must be free again, or the layer is thrown away |
| How many files there were: ext4 without a journal passes over inodes that were deleted in the last minute | The cached inode tables are written and dropped. The bitmaps are read back, so that the next start waits for no disk |
| Old contents, after a write that the host's disk has lost | Free blocks become holes of the image |
| Where ext4 would put the next block | `FS_IOC_FIEMAP` is denied, as it already was for inherited files |

A layer that has held over 2 MiB or 1,024 files is not reused. So this helps where sandboxes come and go, and not in a storm or a mass resume, which find no used layers.

| Three runs in turn, ms | Before | With both |
|---|---|---|
| CPU for a start | 29.0, 28.7, 31.2 | 27.7, 24.4, 16.6 |
| Fork 16 until answered | 75, 74, 81 | 65, 55, 59 |

With the pager's changes too (be4d475), and seven more mounts for `/dev` and `/proc/stat`, most of the loss is won back, but not all. Four runs in turn on one machine, and three on another:

| ms | 82fd3f2 | 31a7e53 | be4d475 |
|---|---|---|---|
| CPU for a start | 24.2, 20.0, 22.8, 23.5 | 28.2, 31.2, 28.4, 26.5 | 23.6, 31.7, 25.8, 26.8 |
| The same, on the other | 20.9, 25.9, 23.7 | | 33.3, 31.6, 25.6 |
| Fork 16 until answered | 59, 47, 58, 57 | 74, 80, 77, 68 | 54, 84, 62, 62 |
| A first answer, on the other | 7.2, 9.6, 8.4 | | 11.0, 10.6, 11.2 |
| Kernel memory for a fork that has answered, KiB | 310, 328, 313 | | 350, 365, 377 |

## 12 ms is missed
One profile of be4d475, which found 35 ms in all where the runs without one take about 26:

| ms | |
|---|---|
| 5.2 | The first answer's own `bash` and `cat`, from the fork to the exit |
| 3.1 | Python's answer, its page faults and its exit |
| 4.2 | The client, the gateway and etcd |
| about 3.5 | The network namespace with its two devices, made and removed |
| about 5 | The restore: the tracer, and the calls that init makes for it |
| 2.4 | The overlay, mounted and unmounted, and emptying its upper layer |
| about 2.5 | The rest of the jail: its other namespaces, mounts, cgroup and kill |
| 1.2 | The pager |
| about 2.5 | The Go runtime in the daemon: scheduling, stacks and garbage |
| about 5 | Everything else, in pieces of under 0.7 |

The first three rows are over a third of it, or about 9 ms without the profiler, and no change to a start can remove them. A host would have to do all the rest in 3 ms.

Not kept, or not built:
- **Reusing network namespaces**, which is the largest step left. Their counters in `/proc/net` cannot be reset, so each sandbox would see how much its predecessor had sent.
- **An empty group that stays frozen** ("cgroup, jail: an empty group stays frozen"; taken out). On v1 the first freeze and the last thaw make the kernel rewrite its own code, which
  profiles put at 0.3 to 0.9 ms of a kill, and 1.8 of a park. But five pairs gave 27.9, 28.2, 25.9, 25.5 and 22.3 ms for a start without it, and 29.0, 22.6, 24.6, 21.6 and 27.7 with it.
- **Decoding the kernel state once for 16 siblings** would save 0.15 ms each. The manifest and the prefetch are shared already.
- **The host's second read of the records** is one request for all 16, and is what makes a late message harmless ([fork-path.md](fork-path.md)).

## lazyfs after a mass resume
At full size a fifth of its CPU was garbage collection. At a quarter of the size, a fifth of its garbage was directory nodes that many goroutines decoded at once, each to look up one path of a
working set. Another fifth was copies of chunks that had just gone whole into the page cache, and those pushed the nodes out of the cache. Now all who want a node wait for the first, a chunk is kept only
if it was used in part, and a small directory's entries are not copied. For the host that resumes, until 75 s after it has answered, with three seeds:

| | Before | After |
|---|---|---|
| Allocated, MiB | 2,440, 2,195, 2,149 | 1,448, 1,471, 1,554 |
| Collections | 38, 31, 32 | 26, 27, 26 |
| CPU, s | 20.2, 18.6, 18.6 | 18.4, 19.0, 18.3 |

So the garbage fell by a third, and **no gain in CPU was shown**: at this size collecting is a tenth of it or less. The full size was not run.

Programs also pay about 9 µs to look a file up again after `ShedNames`. That frees 0.9 KB a file and leaves 0.3, which is the upper layer's record that the file is not in overlayfs's index.
Freeing those too made the next walk of 20,000 files take 254 ms instead of 178 (one run), so they stay.
