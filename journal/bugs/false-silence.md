# On a busy machine the daemon blamed lazyfs for a wait of its own

**Ids:** CI-1. **Found by** CI. **Partly fixed.**

**Status.** Fixed by [the meter](../one-meter.md): lazyfs is silent only while a thread of ours waits for it inside the kernel.

**How it showed.** Now and then `TestSandbox/SharedMemoryCounts` was `Interrupted` because "its host's file server did not answer". The test asks lazyfs too, over the same connection, and had had every answer in time.

**Cause.** The host put each question from a new goroutine. With `TestSandbox` on four busy cores, those were open for up to 2.7 s, and the test's, from one lasting goroutine, for at most 0.32 s.
That the new ones waited to help the garbage collector is inferred: the waits came in bursts, and stacks showed some in an allocation.

**Fix.** One goroutine puts all the questions. In one run each way, those of over a second fell from 21 to none, and those of over half a second from 41 to 12, in 226 and 154 s. The load differed between the runs.

**What is left.** A daemon that gets no processor still cannot tell its own wait from lazyfs's. The command is then `Interrupted`, and not scored, but the reason names the wrong part.

**Test.** `TestSandbox` under such a load, unchanged. No test forces the timing.

**Cost.** None.

**Attempts to break it.** An independent check stopped lazyfs for 0.4 s, for 3 s, and eight times for 0.4 s. A command that waited for it was charged 0.3, 3.0 and 2.8 s, and was `Interrupted` in the last two. One that slept was charged nothing, and nor was either before or afterwards, at a load of over 100. The false silence itself was not forced.
