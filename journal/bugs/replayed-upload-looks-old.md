# After a replay, an uploaded source looks older than what was built before it

**Ids.** VCL-1, which is open; VCL-5 and VCL-8, which an attempt at it caused. **Found by** reading, in the check of 8c5bf625, and then reproduced.

**How it shows.** A caller builds a file, changes its source and uploads that. After `recover(replay=True)` the source is the older one, so `make` keeps the old build with no error.

**Cause.** An upload keeps its files' times, and whatever a replay writes gets the present time. An upload after the recovery, of a file that was changed before it, has the same fault.

**What failed.** Both clients gave such uploads later times. The check of 36cb4229 broke each form, so that was undone.

| Attempt | What it broke |
|---|---|
| Give every file that was changed between two lost calls the time at which the second began again | A source and its older target tied, and `make` kept the target. |
| Press those times, in their order, into the replay's wait before that call | Two versions of a module fell in one second, and Python ran stale bytecode (VCL-8). |
| Either | A command that printed such a file's time made the replay `Diverged` (VCL-5). |

**What is left to try.** A replay could be `Diverged` if a lost upload has a file that was changed after an earlier lost call began. Or the host could give the files that a replayed call writes their first times.

**Test.** `test_a_replay_keeps_an_upload_newer_than_what_was_built_before_it`, which is expected to fail.
