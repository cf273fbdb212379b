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
| The `sysinfo` that bash calls, answered through seccomp | 0.11 for a call; an empty call took 5.1 ms of CPU before and 5.0 after |

**A wrong guess:** we had suspected the calls that the host answers, and meant to answer them on the receiving thread. That could save a fiftieth of an empty call, and was not built.

## Steps that were removed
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
