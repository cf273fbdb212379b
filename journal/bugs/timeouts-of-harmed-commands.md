# A command that waited for a harmed job ended as E2B's own timeout

**Ids.** CLI-1. **Found by** the check of 8c5bf625.

**How it showed.** A pause of 3 s reset a background download. The next command waited for it, and E2B's SDK raised the `TimeoutException` that is to be scored.

**Cause.** The gateway asked only how much time the command had lost. A harmed job or a reset connection costs it none, and the host's verdict came only with the
command's end. The providers judged a cancelled command in the same way.

**Fix.** The first event of an attach says whether the command's end would be interrupted, and both the gateway and the providers take that as an excuse.

At first one fault could excuse a second timeout: a command that had been given up as interrupted ran on as a marked job. CI found that in `test_e2b_deadline_that_a_stall_has_used_up_is_no_timeout`, on 3a621ee7 and a24ab6e.
A mark on a command whose caller heard of the fault as it left now excuses no other command. That knowledge is not saved, so after a pause the mark can excuse again.

**Test.** `test_a_wait_for_a_harmed_job_is_no_timeout`, in `test_outside_connections.py`.

**Cost.** None.
