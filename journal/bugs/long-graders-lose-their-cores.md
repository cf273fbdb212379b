# Graders that ran or queued for two minutes were interrupted by the next

**Ids.** UCN-3 and UCN-4. **Found** by the check of the clients, of 9b7acf00. Both are what [USR-1's fix](graders-interrupt-each-other.md) had left. They are fixed.

**How it showed.** On two cores, a right suite of 145 s lost 65 s, because the next grader started beside it at its 120th second. And once a second task's graders had queued for two minutes behind the first task's, they ran in pairs, and 4 of 7 attempts were `Interrupted`. A suite that failed early was scored, so the drops were biased.

**Cause.** A reservation ended after two minutes. And [the way out of the queue](../way-out.md) opened after two minutes in which no sibling had gone ahead, although other tasks' graders had.

**Fix.** After two minutes a reservation shrinks to the cores that its command uses, and lasts for half an hour. No bounded command takes the way out while the unreserved cores are fewer than the largest reservation, since it would probably be interrupted. Any bounded command that goes ahead counts as progress for all that wait.

**What the first fix left (VHO-2),** found by the check of 36cb4229. It closed the way out only while every core was reserved, so on three cores two suites of two workers still met. The test now has hosts of one to five cores.

**The cost.** Endless graders that use nearly every core of a host now keep other graders waiting until their `timeout`, or for half an hour, where that was two minutes. Those others were then interrupted, and now they are scored. The script `slots-bounded` asserted the two minutes, and now asserts the half hour.

**What we did not do.** The command's own `timeout` would be a better bound than half an hour, but the frameworks keep their time limits to themselves, and cancel the call.

**What is left.** On a host of two or three cores, a suite that has one thread at its third minute can have another grader started beside it.

**Tests.** `TestGradersThatRunForMinutesDoNotInterruptEachOther` and `TestGradersKeepWaitingWhileThoseOfAnotherTaskGoAhead`.
