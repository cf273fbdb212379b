# cgroup v2, and whose fault a kill is

## Problem
Every current distribution has only cgroup v2, and our code for it had never run. An outside check booted Debian 13 under QEMU and found three faults.
- **No hard limit.** The ceiling was `memory.high`. Four sandboxes that each mapped 400 MiB with `MAP_POPULATE` took a host of 1 GiB to 1.8 GiB, and a
  bystander answered nothing for three minutes. On another kernel the daemon missed its term, and all five were lost.
- **Silent kills.** Under a limit like a pod's, a neighbour got a sandbox's background server killed. The next command exited 0, and a snapshot of that
  state was acknowledged. A kill by the machine was silent on both versions.
- **Start-up raced** with any process of the caller's group that forked (18 failures in 40), and moved the caller's shell for good.

`OverfillInOneCall` and `OuterLimitIsALoss` repeat the first two. Both failed in that guest before this change.

## The ceiling
[ceiling.md](ceiling.md) took `memory.high` for the better tool, and that was our wrong guess. It delays a thread inside its system call, where it can be
neither frozen nor captured, so nothing can make room, and the group grows on meanwhile. The ceiling is now `memory.max`, used as v1's limit is.
`memory.high` remains for the page cache of the host's own processes, since lowering `memory.max` kills where lowering v1's limit only fails. (That limit has since [gone](policy.md#what-was-deleted).)

## Whose fault
1. **Count overruns above the sandbox**, as we did on v1, by summing `oom` over the groups above it. That needs evidence of every outside cause, and there is none
   for the machine, or for a limit beyond the root of a cgroup namespace, which is where a pod's is.
2. **Read the kernel's log.** It names the limit, but only after the signal has been sent, and it drops lines.
3. **Compare a group's kills with its own overruns.** Several threads can overrun for one kill, which leaves credit that hides a later kill. And v1 signals one overrun for several kills.
4. **Ask for evidence that the kill was the sandbox's own.** Chosen. Its own limit must have been overrun within 10 s, and no limit above it. Every other kill is a loss.

This also ends an old gap: a kill at a sandbox's own limit used to count as the host's if the host had overrun at any time since the sandbox woke.
Sandboxes that nobody calls are visited only while `oom_kill` in `/proc/vmstat` rises. A call reads one file of its sandbox's group before it answers.

**What is left.** A kill by the machine or by a hidden limit, within 10 s of the same sandbox passing its own limit, is taken for its own.
A kill at its own limit within 10 s of an overrun of the host is reported as a loss. On v1 each resident sandbox costs one more descriptor.

## Start-up
A v2 group cannot hold both processes and children with limits, so a process that shares its group with a shell must move somebody.
1. **Move everybody one level down, and retry.** It ends the race, but changes a group that belongs to systemd, and moves the shell.
2. **Make our group beside the caller's.** It moves nobody, but escapes the caller's limits, and systemd may take controllers away from it.
3. **Ask systemd for a delegated scope**, in the same slice and with the same limit on memory. Chosen where systemd runs and has not delegated our group.

In a container without systemd only 1 is possible, and the log says so.

## Reusing groups
Removing a memory group stalls every fork ([scale-kernel.md](scale-kernel.md)), so v1 keeps them. On v2 a spare is the whole group: its seven settings are put back, and
its CPU time and refused forks are subtracted. A v2 group cannot be renamed, so the last user's handle is made to act as if the group had been removed.
We have only emulated v2 machines, so the gain is assumed from v1, and not measured.

## Five mismatches that were found by reading
A comparison of 7865d2df with the kernel's source named five. We tried four in the guests of `make stock`. The machine was overloaded, so the times mean little.

| Mismatch | Result |
|---|---|
| `memory.oom.group` takes the whole host | It showed, and is fixed. |
| Lowering a limit kills a second process | It showed on a bare cgroup, but not through a whole sandbox. It is fixed. |
| An outer `memory.high` is ignored while running | It showed in the figure that the host uses, and is fixed. |
| A sandbox's own limit throttles its writes (CG-3) | The throttling showed, and [is now counted](bugs/held-back-writes.md). A scored timeout did not show. |
| Each read of `cpu.stat` flushes statistics | Not tried. It is a matter of speed, and needs thousands of sandboxes on real hardware. |

### One kill took the whole host
The kubelet sets `memory.oom.group` on each container. We set it on the host's unit and had the kernel kill once. It killed the warden and every sandbox, and systemd started a new host.
`Own` now clears the flag on the group that is ours to arrange. A group above is not ours, so `doctor` only names one that has it. Failing to clear it does not stop a host, and `doctor` names that too.
With the change, the same kill took one process, and a bystander still answered. `TestAKillAtOurContainersLimitTakesOneProcess` failed in 5 runs of 5 before the change.
**Not tried:** a real kubelet on v2. A runtime that updates a running container's resources may set the flag again, and the host clears it only as it starts.

### Lowering a limit killed a second process
The limiter relies on v1, which refuses a limit below what a group holds. On v2 that write kills until the group fits, and passes over a process that is already giving its memory back.
We killed a process of 200 MiB and lowered the limit to 32 MiB as it exited. The kernel killed its small neighbour in 5 runs of 5, on Linux 6.12 and 7.3.

Through a whole sandbox it did not show in seven tries. A restored parent had forked readers, and then another process passed the limit. In four tries the kernel killed it before the limiter did.
In three the limiter killed it, and the kernel counted no overrun. An emulated program allocates slowly, so it was probably caught before the group held more than the lower limit.

1. **Wait for the victim before lowering.** That covers one caller, but the limit is also lowered after a capture and after a restore.
2. **Write `memory.high` first, and see whether the group fits.** It never kills, but it puts the other processes to sleep meanwhile. Not tried.
3. **Refuse in `SetMemory`, as v1 does,** if the group holds more than the new limit that the kernel cannot reclaim. Chosen. Every caller already copes with that on v1.

A raise costs one more read, of `memory.current`. The check and the write are two steps, and the kernel's statistics lag, so a group within a few MiB of the new limit can still have a process killed.

### An outer `memory.high`
A host read `memory.high` when it started, but only `memory.max` when it asked what its neighbours had left. Under a `memory.high` of 96 MiB, beside a neighbour with 32, `LeftByOthers` gave 989 MiB.
Both now take the lower of the two. The stall that the wrong figure would lead to was not tried.

### Writes are throttled by the sandbox's own limit
On v2 the kernel allows a group dirty pages in proportion to its own free memory, and on v1 in proportion to the machine's. We sampled where `dd` slept as it wrote 120 MiB under `timeout 18`, once for each row.
An emulated writer is slower than the disk and never slept, so the loop devices were held to 4 MB/s.

| Limit | Most dirty memory | Samples asleep for dirty pages | Result |
|---|---|---|---|
| 3,000 MiB | 69 MiB | 0 of 229 | It ended in 8.9 s. |
| 256 MiB | 38 MiB | 326 of 535 | It timed out, and was `Interrupted`. |
| 3,000 MiB, after neighbours had taken 2,800 of the host's 4,096 | 120 MiB | 0 of 100 | It ended in 3.5 s. |

The timeout was not scored, because the host judged its disk to be slow, and then counted 14 s as [lost time](max-lost.md). But `stall.Judge` counts a wait for the disk only while the disk is slow.
So on a healthy disk that neighbours share, the same wait is in no account, and `max_lost` does not see it. That part was read, and not seen.
We had expected a full host to throttle a sandbox with a large limit too. It did not, but we did not check whether the host had offloaded the neighbours by then.

It was first left open because the wait is partly the sandbox's own doing, as in any container with that limit. Counting all of it would let a program void its grade by writing.
Counting only the neighbours' share needs figures from a real disk on v2.

Three cures were worked out later, by reading alone. The first [has since been built](bugs/held-back-writes.md).

| Cure | What stands in the way |
|---|---|
| Count the neighbours' share of the disk's bytes, for a thread that waits in `balance_dirty_pages`. Its own are in its loop device's counters, so a sandbox that is alone would earn nothing. | That is right only if the disk is what limits the writer. A heavy writer's loop device is [held to four requests](hogs.md), so on a fast disk it would be charged for neighbours that cost it nothing, and could void its grade whenever any of them writes. A disk's counters do not show whether it is saturated. |
| Mount the upper layer without cgroup writeback, so that v2 throttles as v1 does | Reclaim on v2 does not wait for dirty pages as it does on v1, so we expect kills in place of waits. |
| Raise `memory.max`, from which the kernel derives the threshold, and enforce the limit from `memlimit` | Every sandbox's limit would then be polled, and a program could pass it between two looks. |
