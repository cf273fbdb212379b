# After CPU was stolen, a host spends its cores on offloads and does not catch up

**Ids.** LIM-9. **Found** by the check of one host's limits, of 8c5bf625. It is open.

**How it showed.** Groups arrived at 60% of a host's capacity, and waited 1.3 s. Two thirds of the CPU were taken for 30 s. 80 s later, groups still waited 13 to 17 s. It showed in one run of two.

**Cause.** A backlog makes rollouts live longer, so the working set passes the mark from which they are offloaded between turns. That spends the CPU which is short. New groups are held back only after a queue of 4 s, and then come in together.

**What was tried.** The check held back, on busy cores, any group that did not fit below that mark. Groups then waited 3 s, but the host still made 361 offloads of 519.
We have not taken that: the main job's full hosts are always above the mark, so it would refuse their groups at each busy moment. It needs alternating runs of that job.

**Tests.** `TestAHostThatOffloadsOnBusyCoresTakesNoGroup` is marked as expected to fail. It shows the admission, and not the slowdown.
