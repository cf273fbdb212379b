# A ceiling that stalls, on cgroup v1

*What this entry says of cgroup v2, and of how kills are told apart, is overturned by [cgroup-v2.md](cgroup-v2.md).*

## Problem
Siblings grow together. Rule 7 says that the host's ceiling then stalls them and kills none, and a stalled sandbox must
still be capturable, since parking is how room is made. cgroup v2 has `memory.high` for this. The machines that we have use v1.

## Tried
The test: four sandboxes each want 200 MiB under a ceiling of 600 MiB, and take it through `read`. Nobody parks them until
all have stalled. The machine was shared, with a load average of 75-175 on 32 cores.

1. **The limit with `oom_kill_disable`, alone.** It stalls only page faults taken in user mode. One taken inside a system
   call fails, so **3 of 4 programs got a short read and died**. That is a wrong answer, not a stall.
2. **A brake: poll `memory.stat`, and freeze each sandbox at 92%** (commit 6699a58). Again 3 of 4
   died. We guessed that the poll was late. In fact the figure was stale: `total_rss` stood still for 1.5 s while
   `usage_in_bytes` reached 579 MiB. A script with one process two levels down showed the same, 226 MiB while it grew to
   389. Our reading of it: the kernel sums a group when enough has changed beneath it, and a child that has had enough stops
   reporting, which can leave its parent just short until the periodic sum. Our jails lay under an intermediate group,
   which could do that to the ceiling for all of them at once.
3. **The brake, with jails directly beneath the ceiling**, and private memory taken as the exact total less the page cache.
   Two more guards went in with it, for a brake that does run late. Above 85% the hard limit gives way by a sixteenth, which
   also leaves room for captures. And near the ceiling a CPU quota allows only as many cores as would need 50 ms to fill
   what is left; the kernel enforces that whether or not the daemon runs. Usage stopped at 566-586 MiB, no charge failed,
   and the test passed 5 of 5 times. With the brake off it still fails.

We chose 3, but it was still a race, and its loser got a wrong answer: one run in ten failed with `EFAULT` at a load of 240.

## When the brake is outrun
CPU contention on four cores did not bring that back (24 of 24 passed, with 6 to 32 spinners, the daemon at nice 19, or the
daemon alone on the busy core). Stopping the daemon for 300 ms of every 350, for 7 s, did: **4 of 4 failed** with a short read.

4. **Keep the limit's errors, and detect them.** Not built. With `oom_kill_disable` a failed charge leaves no mark on its
   sandbox: `failcnt` also counts ordinary reclaim.
5. **The kernel's killer as the last resort, further away.** Chosen. No limit has `oom_kill_disable`, the host's outer one
   included, so a charge succeeds or a process dies. The kernel signals an eventfd on the ceiling, then counts the kill in the
   victim's group, then kills. Output, calls and captures check both before they answer, and such a sandbox ends as a whole with
   `SandboxLost` (`sandbox/overrun.go`). The hard limit no longer waits for the brake to move it: it lies a sixteenth above the
   ceiling from the start, but at least 256 MiB and at most 2 GiB. The outer limit is unchanged, and sandboxes have an
   `oom_score_adj` 500 above the daemon's own (at most 1,000) so that they die there before the daemon.

With the daemon stopped in the same way, the unchanged test passed 8 of 8 times, with nothing killed. OverrunEndsWholeSandboxes
turns the brake off and checks the last resort. We first kept the ceiling's own figure in `soft_limit_in_bytes`, which Linux 7.3
accepts and ignores.

**The guard can still be late.** In one run of CI, at a load of 170 to 350 and with up to 40% of the machine's CPU stolen, two fault tests saw a host at 545 and 561 MiB where 544 is the most allowed. No sandbox was harmed.
The cause was not proved. The guard set its quota before it froze anything, and counted its sleep from after that. At that load, setting a quota took 14 ms at p99 and 30 at worst, in 240 tries, of the 50 that the guard allows for.
It now freezes first, and counts its sleep from the reading. A guard that gets no core for longer than 50 ms is late all the same.

**That is MEM-15, and it is open** (`test_open_memory.py`, which stops the daemon for 3 s). Seven programs that each fill 96 MiB take a ceiling of 512 MiB to its freeze in a quarter of a second. We stopped the daemon once for 300 ms on the way, on five cores, one run each:

| Stopped at, MiB | 100 | 200 | 300 | 380 | 440 | Never |
|---|---|---|---|---|---|---|
| The most that they reached, with the usual quota | 704 | 703 | 704 | 682 | 704 | 492, in 0.24 s |
| With a quota for a surge | **704** | 499 | 495 | 497 | 508 | 495, in 1.3 s |

Once memory had grown by a quarter of the ceiling within 2 s, and less than 512 MiB of room was left, that quota allowed for 400 ms in place of 50. It passed `TestAdmission`, `TestOutagesThatLoseNothing` and `TestAnOverfullHostMakesProgress`, once each.
**It was taken out again** (the commit "sandbox: take out the quota for a surge"). It adds four thresholds, makes quick growth on a small host a second slower, and still fails if the guard stops before it has seen the surge.

Two waits have left the guard's loop: evicting a base, which waits for its readers, and restoring the priority of each sandbox that it had frozen.
We do not know which of the three CI met.

| Not taken | Why |
|---|---|
| The long allowance at all times | A host of 1 GiB would have half a core. A host that stays full took 185 s for the rounds of `TestAnOverfullHostMakesProgress`, in place of 76. |
| Keeping the low quota for 3 s after a surge (fe00b686) | The runs above did not need it. |
| A quota with a period of a second, which the guard refills every 25 ms, so that sandboxes stop by themselves when it is away | Not built. It would close the gap with no slowdown. But by the kernel's source each refill walks all the machine's groups under one lock, and forgives each core what it has overdrawn, up to 4 ms. That is as much as the whole allowance near the freeze. |

## A wrong turn
The test first read `/dev/zero`, and still failed under 3, with no charge having failed. Freezing looks like a signal to a
system call, and a read of `/dev/zero` then returns what it has. For a while the test read a regular file instead. That hid a
wrong answer, so each thaw now happens under ptrace and the calls are finished ([attack review](runs/attack-review.md)).

A second review saw StallsGoUnnoticed fail twice, with `EINTR` from `epoll_wait`: a thaw had given up waiting for the last one to
be mended. We guessed at a slow machine and raised the wait from 250 ms to 3 s, and it still gave up in 2 runs of 6. Mending
can run `mmap` in a thread, and a freeze in the middle of that waits for the very thaw that waits for it. Now all threads are
held, and the next freeze with them, until those that can stop are mended. It then never gave up in 8 runs, and logs it if it does.

## Costs and gaps
- A thread that cannot be caught at a thaw (it is traced, or waits for a page in the middle of a call for over 2 s) can still notice the brake as it
  would SIGSTOP and SIGCONT, and any thread can notice the fence so: a short read of a device, or EINTR from `epoll_wait`. The
  host begins to park at 60%, so the brake is for emergencies.
- Only `read`, `write`, `send` and `recv` are finished after a short count; `writev`, `sendmsg`, `sendfile` and `getrandom` are not.
- A daemon that is starved for long enough costs sandboxes, largest first, and so do host processes that outgrow their share.
  Until a victim is found, at the brake's next look, its other processes can still talk over the network.
- A kill at a sandbox's own limit is taken for the host's if the host has overrun since the sandbox woke, unless it had failed a
  command before that. The kernel signals no overrun while a sandbox is being killed for its own limit; that victim's command
  fails with `OutOfMemory`, or goes on. Both are from reading, as is the order of the kernel's steps. No test reaches the outer limit, and [one run that did](#a-host-lost-at-its-outer-limit-not-fixed) lost the host.
- Each sandbox is frozen by itself, so that one can be let go for a call or a capture. The fence freezes the ceiling.
- If nothing can be parked, sandboxes take 50 ms turns up to 96%, and then wait until one is destroyed or times out.
- On a 14 GiB ceiling with 32 cores the quota begins at about 83%. Its cost on the main job has not been measured.
- v1 counts cached directory entries as kernel memory, so private memory is overstated until the kernel reclaims them.
- The v2 code has not been run: no machine of ours has its controllers.

## A stall in the middle of a cure
In a fault run with full hosts, "thawed before all its threads were caught" was logged twice. We had put it down to the faults. Reading found a cause that
needs none. A cure or a copy-up holds the sandbox's gate while it runs calls in a thread. If the brake freezes that thread meanwhile, the thaw waits for the gate,
gives up after 3 s, and nothing is mended. `StallsAmidDiscards` discards restored memory while it is stalled 50 times: its programs saw a short read, a short write
and `EINTR`, with that same line in the log. So it was a wrong answer.

A cure or a copy-up now waits out a stall, and keeps the next away for up to a second. It cannot simply be excused as a capture is: thawing needs the gate, and a program
whose threads cure in turn would never be stalled. The test then passed 12 times of 12. One that takes over a second, during a stall, can still be noticed.

## A host lost at its outer limit: not fixed
A benchmark on a host of 4 GiB ran short of disk by accident. Parking and shedding were then refused, memory stayed full for minutes, and at the pause the daemon was killed. All 214 sandboxes were
reported lost, with whatever they had not saved; no answer was wrong. We made it happen again (as e69c215, with `bench weight --tasks 11`, keeping the disk at 1 GB free, and pausing everything once the host was full).
The kernel's log then named the outer limit, and this time killed lazyfs. A pause at 3.9 GB had survived. Two things combine:
- **The brake looks only at the sandboxes' ceiling.** They had crawled to 95% of it, 3.3 GiB, while the host's own processes held 670 MiB where 512 are left for them. A pause took them to 950 in the run that survived.
- **The host had been started with an `oom_score_adj` of 1,000**, so sandboxes could not be put above it, and the kernel took the largest process. With a lower score it should take sandboxes one at a time; we did not run that.

The brake should count what the host's own processes take beyond their share, and a pause should wait for its memory. Both change when every small host stalls, and there was no time to test that.
