# After `forkyard exec ... | head`, the next command failed as a fault

**Ids.** SDK-7, class D. It is fixed. **Found by** the independent check of 8c5bf625.

**Cause.** `SIGPIPE` ended the program before it could tell the host that it had left, so the host took it for cut off. The Go client also said nothing if a writer failed, and `Close` did not wait for that message.

**Fix.** `exec`, `shell` and `attach` take the failed write as an error, and exit with 141. The client leaves the command when a writer fails, and `Close` waits up to three seconds for that. The command runs on, as before.

**Test.** `TestAReaderThatHasEnoughIsNoFault` failed without the fix.
