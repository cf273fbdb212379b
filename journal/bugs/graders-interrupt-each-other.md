# A group's graders interrupt each other on an idle host

**Ids.** USR-1, SDK-9, and a part of J-9. **Found** by the checks of real coding tasks and of the clients, both of 8c5bf625. It is fixed.

**How it showed.** Sixteen rollouts were graded at once on four cores, with a suite that builds serially and then uses two. All twelve right solutions were `Interrupted` at all three attempts. The four broken ones failed at once, and were scored.

**Cause.** A bounded command was admitted if the others left it one core, by their present demand. Its bound counts any shortfall from its `cpus`, which is 2 by default. Each retry joined the same crowd.

**Fix.** A bounded command reserves its sandbox's `cpus`, and starts only if those fit (`policy/bounded.go`). A smaller one does not pass it.
It keeps them through a sleep as long as it has computed, up to 5 s, so graders that only wait for a remote judge still all run at once.
If a command computes after it has given them back, the host remembers its text, and its retries keep theirs for twice as long as it slept.

**A bug of the first fix (XHO-1),** found by the check of be7f63f2. Such retries kept their cores through any sleep, and waits for a reservation counted as backlog. So two graders that hung asleep had an idle host grade nothing,
and refuse forks, for two minutes. That wait now counts only while commands want three quarters of the cores. `TestGradersThatHangAsleepKeepNobodyWaiting` shows it.

**The cost.** Graders with one thread and the default `cpus` run half as many at a time, unless their task has `cpus=1`. On a host of two or three cores, one endless grader now keeps the others waiting until its timeout, or for two minutes.

**What we did not do.** A reservation that shrinks to what the command has used fails a suite with a long serial build, at every attempt. One that is held through any sleep would grade one sleeper at a time on a small host.

**Tests.** `TestGradersDoNotInterruptEachOther` and `TestGradersThatSleepFirstAreScoredInTheEnd`. `TestGradersThatOnlySleepKeepNobodyWaiting` and `TestALargeGraderIsNotPassedForEver` guard the fix.

**What is left of J-9.** Endless graders keep their reservations, even if they use only one core each. `TestEndlessGradersKeepNoOtherFromIdleCores` is marked as expected to fail.
