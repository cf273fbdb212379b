# Short silences of lazyfs were overcharged, or missed

**Ids.** BZ-2 and BEND-1. Independent checks found both, by attacking the fix before.

**Status.** Both are fixed by [the meter](../one-meter.md), which replaces the probe below.

**How it showed.** BZ-2: `TestSandbox/SharedMemoryCounts` was `Interrupted` in two runs of CI at a load of 90, though the test had seen lazyfs stall for under half a second. That this bug was the cause is inferred.

BEND-1, a wrong answer: lazyfs was stopped twelve times for 0.4 s, 30 ms apart, and so held a command for 4.8 s of 5.2. The command was scored in 5 runs of 5 once BZ-2 was fixed, and in 1 of 4 before, when the overcharge hid part of it.

**Cause.** When lazyfs is silent, the host looks at each sandbox to see whether it waits. A sandbox was charged until the next round of looks, however much sooner the answer had come.

And a silence counted once a question had been open for 300 ms. But the host asks only every 100 ms, and after a silence it spent one more round on reading the late answer. So a silence of up to 0.5 s could go unseen,
and its time then paid off the others. The daemon's own silences had the same gap, of 50 ms.

**Fix.** The charge ends with the answer, also for a sandbox that is looked at later. A question is overdue after 200 ms, a late answer is followed by a new question at once, and 300 ms without a beat are a silence of the daemon.
A silence of lazyfs is still charged from the question, so never for more than it lasted.

**Test.** `TestASilenceCostsWhatItLastedWheneverItsSandboxIsLookedAt`, `TestEverySilenceOfTheFileServerIsSeenWhereverItFallsBetweenTwoQuestions`, and `TestCharges`. Each was seen to fail without its fix.
The check's script, on a real cluster: series of stops of 0.31, 0.36 and 0.4 s were `Interrupted` in 9 runs of 9. One stop of 0.8 s, three of 0.25 s and twelve of 0.1 s were scored.

**Cost.** Some silences that are shorter than 0.3 s now count too: from 0.2 s for lazyfs, and from 0.25 s for the daemon. A starved host may so interrupt a little more often.

**Attempts to break it.** An independent check stopped lazyfs nine times under the first half of BZ-2's fix: see [flaky-tests.md](../flaky-tests.md).
Another ran the whole of it on a real cluster. Single stops were charged truly, stops of 0.45 to 0.7 s in quick succession added up, and a held background job was reported once. Those runs may not have reached a late look. They found BEND-1.
A third stopped lazyfs or the daemon ten times for 0.31 to 0.33 s, at most 0.12 s apart. The command that waited was `Interrupted` in all three patterns, and had been scored before the fix of BEND-1. A command that only slept was not charged for lazyfs, and single or shorter stops interrupted nothing.
