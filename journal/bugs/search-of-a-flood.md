# With `replay_ignores`, a rollout's output took the trainer's memory

**Ids.** SDK-3, class E. It is fixed. **Found by** the independent check of 8c5bf625.

**How it showed.** 20 MiB from `yes` took 1 GiB, and stopped the event loop for 3 s.

**Cause.** At a command's end the Python SDK made an object of each of its lines, all at once.

**Fix.** It searches each piece as that arrives, and both clients give up beyond 16 MiB.

**Cost.** A longer output is compared as it is, so its replay is `Diverged` if it has a time in it.

**Test.** `test_a_flood_of_short_lines_takes_little_more_memory_than_itself` failed without the fix, at 301 MiB.
