# A short silence of lazyfs can interrupt a command

**Ids.** BZ-2, which is half fixed, and BEND-1, which is open.

**How it showed.** `TestSandbox/SharedMemoryCounts` was `Interrupted` in two runs of CI at a load of 90, though the test had seen lazyfs stall for under half a second.
That this bug was the cause is inferred. An independent tester found its second half by reading the first fix.

**Cause.** Once lazyfs has been silent for 300 ms, the host looks at each sandbox to see whether it waits. A sandbox was charged from the start of the silence until the next
round of looks, however much sooner the answer had come.

**Fix.** The charge ends with the answer. The first fix, 999a55f, does that only for sandboxes that are looked at before it. A second, d840b03, charges one that is looked at later up to the time of the answer.
**The second is in the history, and not in the code.** It was taken out again because CI on it stopped at [another test](flaky-tests.md), before most of its stages. `internal/sandbox` had passed. It should be applied again.

**Test.** The first fix has none in the tree. d840b03 has one for both: `TestASilenceCostsWhatItLastedWheneverItsSandboxIsLookedAt`. Without the second fix, a silence of 0.5 s that was looked at after 2.5 s cost 2.5 s, and interrupted.

**Cost.** The overcharge hid part of an older hole, which is now wider: BEND-1, below.

**Attempts to break it.** That tester stopped lazyfs nine times under the first fix: see [flaky-tests.md](flaky-tests.md).
Another ran the second fix on a real cluster. Single stops were charged truly, stops of 0.45 to 0.7 s in quick succession added up, and a held background job was reported once. Those runs may not have reached a late look.

**Still open: BEND-1,** a wrong answer, which that tester found. lazyfs was stopped twelve times for 0.4 s, 30 ms apart, and so held a command for 4.8 s of 5.2. The command was scored in 5 runs of 5 with both fixes, and in 1 of 4 before the first fix.
Stops of 0.36 s were scored before it too. By reading, a silence is timed from the question, which comes up to 100 ms after it began, so one of under 0.4 s can go unseen. It is [KN-8](bug-short-stalls.md) with a higher threshold than is promised.
No fix has been tried, and this form has no marked test. The one to try is to time a silence from the last answer, or to ask more often. If that fails, these fixes should be undone, as a false `Interrupted` is the lesser bug.
