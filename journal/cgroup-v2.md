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
