# `save_every` saved nothing while output was being followed

**Ids:** CO-2. **Found by** the independent check of afa1f0ce.

**How it showed.** A REPL whose output a client kept open was never saved, and nothing warned of that. The loss of its host took all eight steps.

**Cause.** Saves are made between calls, and an open stream counted as one.

**Fix.** A stream keeps saves away only while its caller seems to be waiting for the command's end. It is not if it has attached, if the command keeps its input open or has a terminal,
or once a later command or change has ended. The last covers E2B's background commands, which are ordinary calls.

**Cost.** Such a sandbox is saved every period, even if it is idle, and those captures do not give way to a call. A saved state can have a command that is halfway, if its caller has made others beside it.

**Test.** `test_a_caller_that_only_follows_output_keeps_no_save_away`, whose first case was seen to fail without the fix.
