# A trial at its own limit had no reward, or too high a one

**Ids.** CON-7, which is partly open. **Found by** the check of 8c5bf625.

**How it showed.** After `cat /dev/zero >/big` Harbor could not upload the tests. With 4,096 threads left running its `rm` got 137. Neither had a reward, and in a task of
two steps the failed step was dropped, so the trial had 1.0 in place of 0.5.

**Cause.** The verifier shares the agent's limits. Docker has none on processes, and keeps the logs on a mount.

**Fix.** If the tests do not fit, the trial goes on in a fork with 1 GiB more. A verifier that still cannot start fails the whole trial, so no step is dropped.
**Still open.** A trial at its limit on processes has an error in place of a reward of 0. A larger limit would not help, as a program that starts threads for ever takes
the reserve at once. It needs a reserve that only the verifier's commands can use.

**Test.** `test_harbor_at_limits.py`, whose row for processes is expected to fail.

**Cost.** None.
