# A harness that met the default limit on output was scored

**Status.** Fixed.

**Ids.** CI-14. **Found by** the check of 3375b683, by reading.

**How it showed.** In verifiers, a harness's program that was killed for its output had the exit code 137, though its task set no limits.

**Cause.** `_await_program` passed over every `LimitExceeded`, and not only that of a fork which lacks the start of the output.

**Fix.** It passes over that one alone.

**Test.** `test_a_harness_that_meets_a_default_limit_on_output_is_not_scored`, with a limit of 1,000 bytes in place of the default.
