# Two groups whose tests never end stop all other commands

**Ids.** LIM-2. **Found** by the check of one host's limits, of 8c5bf625. It is fixed.

**How it showed.** 32 sandboxes ran an endless loop on one core. None of eight other sandboxes answered `echo` within 200 s.

**Cause.** Each pair of loops held the slots that are kept open for 3 s times the square of the overload, and the loops that had not begun were ahead in the queue.
Once the queue was behind, an express slot needed a record of quick commands, which no new or rested sandbox has.

**Fix.** A sixth of the slots is kept for families that have no long command, and their commands hold those by the square of the number of such families, not of all long commands.
While long commands fill the host, a sandbox with no record may also take one of a few express slots. A command gets none if one with the same text has proved long, or if one that came in the same second has and no texts are alike.
So a sibling of the loops is answered too.

**The cost.** More slow commands of different families run at once. [The figures](../way-out.md#the-cost) are from a model.

**Tests.** `TestEndlessLoopsStarveNobody`. `TestSlowCommandsDoNotPileUp` bounds the cost.
