# A trial at its own limit had no reward, or too high a one

**Ids.** CON-7. **Found by** the check of 8c5bf625.

**How it showed.** After `cat /dev/zero >/big` Harbor could not upload the tests. With 4,096 threads left running its `rm` got 137. Neither had a reward, and in a task of
two steps the failed step was dropped, so the trial had 1.0 in place of 0.5.

**Cause.** The verifier shares the agent's limits. Docker has none on processes, and keeps the logs on a mount.

**Fix.** If the tests do not fit, the trial goes on in a fork with 1 GiB more. If they still do not fit, the whole trial fails, so no step is dropped.
At the limit on processes the provider removes the old rewards with file calls, lets the tests try, and writes a reward of 0 if they have written none. That limit is the task's own,
as it counts as set with the memory. A later step that cannot be set up at that limit fails the whole trial.
The verifier's first command also makes `/logs/verifier` again. Under Docker that is a mount, and after `rm -rf /logs/*` a trial had no reward.

**Other ways.** A larger limit would not help, as a program that starts threads for ever takes the reserve at once. Ending that program would change what is graded.

**Test.** `test_harbor_at_limits.py`.

**Cost.** A right solution that leaves its sandbox at the limit gets 0.
