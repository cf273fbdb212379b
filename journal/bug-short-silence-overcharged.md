# A short silence of lazyfs can interrupt a command

**Ids.** BZ-2.

**How it showed.** `TestSandbox/SharedMemoryCounts` was `Interrupted` in two runs of CI at a load of 90, though the test had seen lazyfs stall for under half a second.
That this bug was the cause is inferred. An independent tester found its second half by reading the first fix.

**Cause.** Once lazyfs has been silent for 300 ms, the host looks at each sandbox to see whether it waits. A sandbox was charged from the start of the silence until the next
round of looks, however much sooner the answer had come.

**Fix.** The charge ends with the answer. The first fix did that only for sandboxes that were looked at before it. One that is looked at later is now charged up to the time of the answer.

**Test.** `TestASilenceCostsWhatItLastedWheneverItsSandboxIsLookedAt`. Without the second fix, a silence of 0.5 s that was looked at after 2.5 s cost 2.5 s, and interrupted.

**Cost.** None known.

**Attempts to break it.** That tester stopped lazyfs nine times under the first fix: see [flaky-tests.md](flaky-tests.md).
