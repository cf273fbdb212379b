# A cancelled script of a shell undid all that followed it

**Id.** SD-6. **Found** by the independent check of afa1f0ce.

**How it showed.** `sleep 4` was cancelled, and a later `cd` and `export` succeeded. When the sleep ended, both were gone.

**Cause.** Only a lock in the handle made scripts take turns, and each saves the whole state at its end.

**Fix.** The host has a shell's callers take turns, whatever their handle or client. The turn is the command's, known by its tag: one that belonged to the call was lost in a pause (BA-3). Each script notes that it is the latest to begin, and one that no longer is saves nothing, and says so.

**Other ways.** Waiting for an abandoned script could take for ever, and killing it would break a repeat of its key.

**Cost.** Two handles of one shell no longer run scripts at once.

**Test.** `test_scripts_take_turns_and_an_abandoned_one_undoes_nothing`, in `test_shell.py`.
