# Inspect scored a sample whose time limit a fault had used up

**Id.** CN-11. **Found** by the independent check of afa1f0ce.

**How it showed.** lazyfs stood still for 5 s. With a slow scorer that never calls the sandbox, the score was 0 with no error.

**Cause.** The providers read a cancelled command's lost time from `Started`, which had it only while the command ran.

**Fix.** `Started` has it for one that has ended too. E2B's deadlines read the same field.

**Test.** `test_a_provider_counts_what_an_abandoned_command_lost_though_it_has_ended`, in `test_interrupted.py`.
