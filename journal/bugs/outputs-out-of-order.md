# Standard output and standard error came out of order

**Id.** CN-5. **Found** by the independent check of afa1f0ce.

**How it showed.** Tests that passed between two markers on standard error were not between them in `logs()`, or for a slow caller.

**Cause.** The host kept no order between the two, and sent them in turn.

**Fix.** It notes how long both were at each change from one to the other, and sends them in that order. Beyond 1,024 changes it merges those in the middle, as markers stand near the ends.

**Cost.** Up to 24 KiB a command, which counts among the host's results. The order is saved from level 3 on, up to 16,384 changes in a sandbox.

**Test.** `test_the_two_outputs_keep_their_order`, in `test_docker.py`, and `test_the_two_outputs_keep_their_order_through_a_pause`.
