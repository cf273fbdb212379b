# Under musl, a cancellation could be lost

**Ids.** MEM-12. **Found by** the review of 20b9ba7.

**How it showed.** Under musl, a `pthread_cancel` that arrived while its thread was in one of our stubs was lost.

**Cause.** musl's handler acts only if the thread is between `__cp_begin` and `__cp_end`, and that call's stub was outside the range.

**Fix.** The search knows the instructions before that call, and leaves it alone. No call that stubs translate is a cancellation point. glibc 2.41 is meant to have the same instructions; that was not run.

**Test.** `TestAThreadInAStubCanBeCancelled`, which was expected to fail until this fix.

**Cost.** None.

**Attempts to break it.** An independent review paused musl programs, static and dynamic, with 16 blocked threads. Each then cancelled those and 8,000 more at random moments, in `read`, `sleep`, `close` and loops of `stat`. None was lost.
