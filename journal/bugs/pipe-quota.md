# A sandbox that had used up its quota of pipe buffers was lost

**Ids.** ST-4. **Found by** the review of 20b9ba7.

**How it showed.** With 64 pipes of 1 MiB, at the kernel's default quota, every restore said `sizing a pipe: operation not permitted`.

**Cause.** Init made and sized every pipe, so all counted against one user. Before, the daemon had made some, and each user its own.

**Fix.** The daemon, which is exempt, sets the capacity.

**Test.** `TestSandboxes/pipes.keeps_pipes_past_the_quota` in `fds`. It failed without the fix.

**Cost.** A restore runs one more batch for each pipe.

**Attempts to break it.** An independent review made 1,500 pipes as `nobody`, and asked for 1 MiB in 40 of them. It held.
