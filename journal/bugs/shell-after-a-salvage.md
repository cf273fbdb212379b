# After a salvage a shell silently began afresh

**Ids.** RD-6 (CY-19). **Found by** the check of 81adfa8a. Its scripts are gone, and were not rerun.

**Cause.** A shell's state is in the sandbox's shared memory, which a salvage or a start with the files alone does not keep. Nothing told that from a new shell.

**Fix.** Each shell that has run has a key among the commands', which outlasts the others, forks and a crash. If it has one and no state, its next script is `Invalid` and does not run.

**What is left.** A shell that has not run since the upgrade has no key.

**Test.** `test_a_shell_says_that_a_salvage_has_lost_its_state`, which failed without the fix.

**CI-9, which this fix caused.** CI of ee07c278 found it: a script that overtook a shell's first, before that had written to its files, was told that the state had gone. The host now leaves that trace itself (`test_a_shell_whose_first_script_left_no_trace_has_lost_nothing`).
