# A destroy or a rollback ends a forwarded connection cleanly

**Ids:** SD-14, which is open. **Found by** the independent check of afa1f0ce.

**How it showed.** 9 of 104 clients got half an answer and an ordinary end.

**Cause.** Only a capture dooms the network first. `Jail.kill` kills the programs before it ends the network, so the kernel's close can win.

**Status.** No fix has been tried. `Jail.kill` should doom it too.

**Test.** `test_a_destroy_resets_a_forwarded_connection`, expected to fail under `make known`.
