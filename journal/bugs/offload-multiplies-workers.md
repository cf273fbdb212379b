# After an offload, workers that only read were killed

**Ids.** MEM-7, HO-7. **Found by** the review of 20b9ba7.

**Status.** A pool's workers share their memory again (the last section). Others are still slow, and their timeout is `Interrupted` ([the meter](../one-meter.md)).

**How it showed.** 15 workers shared 150 MiB under a limit of 512, on a host of 2 GiB. They were offloaded, all read, and one was killed as if by its own fault.

**Cause.** The pager gives each process its own copy. The cgroup's limit is raised for those, but only as far as the host's size.

**Fix.** An offload leaves the pages that pagemap says another process maps too. A resume gives at most 64 MiB of such copies, and maps the rest from bases, which
the host can evict. Workers that are forked *after* an offload still get a copy each. When those bring a sandbox to three quarters of what its
host can give one, the pager slows down and the sandbox is offloaded again, even during a command. If that fails, and the kernel kills a worker while the raise is capped, the sandbox ends
as `SandboxLost`, so that nothing is scored.

**Test.** `TestForkedWorkersStillShareTheirMemory/offloaded`, `paged_and_offloaded` and `resumed_changes`, and in `TestSandbox`,
`CopiesAreDroppedInTime` and `AKillForCopiesIsALoss`. All failed without the fix.
`TestDeltasOfManyProcessesAreBounded` demanded that an offload write shared pages once for each process. Its processes now make the pages their own after
the capture and before the offload; its limits are as they were. That is as strict: the capture still meets eight tables over shared pages, and the offload
still has eight heaps that could all be deltas, of which a quarter must go to disk.

**Cost.** Only a park frees memory that workers share. An offload reads pagemap once more. Workers whose copies do not fit the host read from its disk again and again, and that time is not
reported as lost.

**Attempts to break it.** An independent review forked 12 readers after an offload, on a host of 1 GiB, and lost the sandbox. Dropping the copies came of that.
Another offloaded 14 kinds of pool, which all held, and found by reading that the changed test is as strict.

**Still open.** That lost time. On a host of 1 GiB, 12 workers that were forked after an offload each read 100 MiB 200 times. Left alone that took 0.4 s; offloaded, it ended as `CommandTimeout` after 60 s, on a loaded machine.
No fix has been tried. `test_workers_that_read_offloaded_memory_again_and_again_are_not_scored` in [test_memory_and_clocks.py](../../sdk/python/tests/bugs/test_memory_and_clocks.py) is expected to fail, under `make known`.

**A sleep is enough.** With [the meter](../one-meter.md), dropping the copies sets a command back, and any timer that falls due before it has caught up interrupts it. The drops of
`test_workers_that_are_forked_after_an_offload_share_their_memory` take about 1.4 s on two cores, which is just what its workers' `sleep(5)` allows. It failed in CI on 2c9ba6be, and on shared cores in 3 runs of 5 on b26c0424.
That form is now `test_workers_that_are_forked_after_an_offload_can_sleep`, marked with this bug. CI's form keeps the workers alive for as long with no timer, and still allows no loss, kill or interruption.
**A review of that change found it less strict, and did not approve it:** CI no longer asks that such workers can sleep. The system has not been fixed. Once the drops are quick or needless, the mark must come off.
With twelve runs at once, on two cores each, it failed in 2 of 4 on b26c0424 and in 7 of 8 on 267fad7f. So it may have grown worse.

## Sharing again
We had taken the 1.4 s for a few slow drops. Timing them showed seven of 0.2 s, of which 0.11 was the kernel freeing pages. Reading less ahead might have halved their number, but a busy machine would have undone that.

So the copies are now avoided (`pager/workers.go`). When a process has a second living child that has not called `exec`, the sandbox is stopped, and the parent is given back up to 256 MiB, for at most a second.
Later children inherit those pages. That happens once for each offload, only for 16 MiB or more, and stops deadlines as an offload does.

| Rejected | Why |
|---|---|
| Trapping `clone` | Every fork would pay, and the filters of saved sandboxes do not have it. |
| Installing pages while the fork's event waits | The kernel refuses them. |
| Acting at the first fork | A large process that forks only to `exec` would read its whole heap back. |

Eight readers of 64 MiB now take 264 MiB with their parent, in place of nine copies. The third child is already on its way when the stop comes.
The test that sleeps failed just before the change, and has lost its mark: it passed in three runs at once that shared two cores.
Three tests need copies that do not fit. Their readers are now grandchildren, which still get one each; the sizes and limits are as they were.

## On crowded cores
The test that sleeps failed once in CI, so we ran its program on 8c5bf625 and on 8e725301 in turn, 35 times each, on two cores that other tests and a busy loop used too.

| | Median time lost to the host, in the last 25 | The most | Interrupted for copies | For a slow offload |
|---|---|---|---|---|
| 8c5bf625 | 0.32 s | 2.3 s | 1 | 0 |
| 8e725301 | 0.17 s | 2.7 s | 2 | 1 |

So the fixes between them have not measurably worsened it. The last column is new: the program polls while it is offloaded, and [a long offload now says so](offload-stops-a-job.md).
`test_the_first_workers_that_are_forked_after_an_offload_share_their_memory` counts the copies, and is expected to fail.
