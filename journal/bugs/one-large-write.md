# Siblings that each write a large file in one call are lost

**Ids:** LD-5. **Found by** the independent check of afa1f0ce.

**How it showed.** 16 siblings each wrote 400 MiB with one `write`, to a disk of 4 GiB. Ten to sixteen were lost.

**Cause.** A hold is a freeze, so a `write` that is under way runs to its end. The policy assumes that all writers together get at most 1 GiB further.

**Fix.** It is admitted first, as in [LD-4](one-large-read.md), which has the costs and what is left. It needs room for itself, for a pause of what it writes, and half of that GiB.
If it waits for a second while no other is under way, the cache gives way, and then sandboxes are moved to storage.

**Test.** `test_siblings_that_each_write_a_large_file_in_one_call_are_held`, which was an expected failure.
