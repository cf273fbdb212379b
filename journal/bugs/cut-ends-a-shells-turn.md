# A gateway's restart ended a shell's turn

**Ids.** RD-5 (CY-20). **Found by** the check of 81adfa8a. Its scripts are gone, and were not rerun.

**How it showed.** The next script ran early, and the running one's changes were dropped, with exit code 0.

**Cause.** The host could not tell a cancelled call from one that was cut off, and took both for cancelled.

**Fix.** Our clients now say when they go on purpose (`AttachRequest.leave`). Any other script keeps its turn until it ends, or a minute after the next has come.
That word could overtake a script that was just starting (EA-6), so the Python SDK then repeats it for some seconds. The Go client sends none before the start.

**Cost.** After a trainer's death, or a cancel by an SDK of afa1f0ce, the next script waits up to that minute.

**Test.** `test_a_script_keeps_its_turn_through_an_outage`, which failed without the fix.
