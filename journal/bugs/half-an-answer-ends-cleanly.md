# A destroy or a rollback ended a forwarded connection cleanly

**Ids.** SD-14. **Found by** the independent check of afa1f0ce.

**How it showed.** 9 of 104 clients got half an answer and an ordinary end.

**Cause.** Only a capture doomed the network first. `Jail.kill` killed the programs before it ended the network, so the kernel's close could win.

**Fix.** `Jail.kill` dooms it too.

**Test.** `test_a_destroy_resets_a_forwarded_connection`.
