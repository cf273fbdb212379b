# Returning offloaded pages quickly

**The problem.** On a full host nearly every call that dirties the heap is followed by an offload. The next such call then has 50 to 70 faults served in turn before a sweep begins.

**The choice.** A process that came to a sweep after one offload is swept at its first fault after the next, with the windows that it touched on the way (`pager/habit.go`).
The prototype did that for ever, so one large call would have made each tick of a timer read a whole heap back. Now the habit is followed three times and must then be shown again.
It is not followed while the disk is [busy](compressed-offloads.md), when a wrong guess costs most.

`BenchmarkReturn` on 16 cores of an idle VM, in turn, three runs each. A call takes 18 ms with no offload.

| | A call after an offload, ms |
|---|---|
| Before | 59, 53, 50 |
| With the habit | 48, 45, 49 |
| And eight windows at once, in place of four | **42, 41, 46** |

So the added time falls from 35 ms to 24, for the same CPU. Offloads keep four at once, as each holds 2 MiB while it waits for the disk.
The prototype reached 13 ms, and also read slots a MiB at a time. That part holds all of a process's slots in buffers, and is not built. The main job was not run on this change.

## The daemon's buffers
On a full host of 4.5 GiB, our own processes had 625 MiB of anonymous memory, and all the sandboxes 585. Of the daemon's 174 MiB of live heap, 59 were the pager's pooled buffers, and Go lets as much garbage lie
beside what is live. They now lie outside the heap, and are emptied after a second or two without use (`pager/buffers.go`). What that gives back was not measured.
