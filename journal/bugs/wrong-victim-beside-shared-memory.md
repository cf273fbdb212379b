# After a pause, the memory limit killed a small command in place of the process with the shared memory

**Ids.** RD-14. **Found by** the check of 81adfa8a.

**How it showed.** A server held most of the limit as shared memory. Left alone, it is the one to be killed when a command passes the limit. After a pause or a park the command was, and that is scored.

**Cause.** The kernel counts shared memory for a process only where it is in its page tables, and a restore left those empty. Our own choice of a victim did not count it at all.

**Fix.** From level 3 a capture notes which shared pages each process has touched, up to its 256 longest runs, and a restore touches them again. Our own choice counts them.

**Cost.** Such a restore fills those page tables, and shared pages of zeros take memory again, as they did before the capture.

**Test.** `test_the_memory_limit_kills_the_process_with_the_shared_memory`.
