# A command waits for a park that nobody needs any more

**Ids.** J-7, T-5. **Found** by CI on 3ef53f4, where `TestAKillAtAnOuterLimitIsALoss` [waited four minutes for a command](../flaky-tests.md#two-failures-of-ci-on-3ef53f4). Two causes are fixed. That run left no log, so it is not proved that they were its causes.

**How it showed.** After the kernel had killed one of two sandboxes, the other's process of 520 MiB was stopped under ptrace, and its next command waited. We recorded the host's samples in eight runs of the test, in an emulated guest that was short of cores.
In several, the host began to park the survivor as idle just before its next command came. In one, a wake had it parked while busy, which took 10 s. None took over 64 s.

**Causes.**
- A call calls an idle park off. But the loop that copies memory asked its context only when its buffers were full, and once called off its writers emptied those at once. So it read all the rest, while the call waited.
- A busy park ran under the governor's own context, and so went on after the shortage had ended.

**Fix.** The loop checks its context for each MiB. The policy calls off a busy park that has taken 8 s, if a call waits for it and memory is no longer short.
A quicker park is left to end, as its wake hides the stop from the program. One that is called off cannot hide it, so it interrupts if a timer was due.

**A wrong guess (XHO-3).** We first took a busy park that was called off to have stopped its sandbox from its very start. But one that keeps being refused lets the programs run between its tries,
so a mixed load on a host of 1 GiB had five needless interruptions in four runs. It now counts only the time for which all threads were stopped, as an idle park does.
That check's other interruptions are waits for a turn, which come in runs where the load overfills the host. 8c5bf625 had 0, 0, 6 and 12 in four runs, and this build 0, 1, 6, 6, 9 and 17. With these parks' calling off and the sparing of small sandboxes taken out, it had 0, 0, 10 and 14.
So those are not the cause, but the runs are too few to show that the two builds are equal. Resumes with no `queue` were refused in five of those six runs, and in none of the release's.
A host refuses for 5 s after its memory was spent, and a pause no longer waits that long for sandboxes that cannot be captured, which is probably why the resume now came within that time.
A resume now counts only the sandboxes that are staying, and a stopped one has no turn and waits for none (`testdata/scripts/emptied`). Four more runs then had no refusal, and 0, 0, 2 and 9 interruptions.

**XHO-3 is a regression, and is open.** The check's load ran four times on each build, alternately, on four cores of a busy machine. 8c5bf625 had 0, 1, 1 and 0 interruptions, and 38235754 had 9, 8, 11 and 9, with fewer commands done.
All of the latter's were jobs that had waited for a turn. Such a job's clocks have really run, so the report is true, and the question is why the host now overfills. That was not found.
`test_a_job_that_waits_for_its_turn_voids_no_command`, under `make known`, shows the interruption on a host that is overfilled on purpose, and is expected to fail.

**A change to the test.** Since [growth is measured on a calm host](growth-is-forgotten.md), the neighbour's command sometimes waited for its relative to be parked, and nobody was killed: one run of six.
The neighbour is now a fork, and so of another family, which is admitted at once as before. Its sizes, limits and checks are the same.

**Tests.** `TestACaptureThatIsCalledOffReadsNoMoreMemory`, and `testdata/scripts/park-called-off` in `TestScripts`.
