# A parked sandbox held more scratch than its bound

**Found by** CI on c0de52df, where `ScratchStaysWithinItsBound` saw 157 MiB against 156. The code was the same in 8c5bf625. It is fixed.

**Cause.** All of a base counted as live, though up to a quarter of it may have been overwritten. With 69 MiB of memory, the count alternated between 69 and 86 MiB, and at 86 nothing was compacted until 180.
Passing runs came within 1 MiB of the test's limit. Our first guess, that the files' packs had an allowance of their own, was wrong: they held nothing.

**Fix.** The decision takes three quarters of that count.

**Cost.** A park compacts sooner, and so more often. That was not timed.

**Test.** The same test, unchanged. Its workload is random, and it failed only now and then.
