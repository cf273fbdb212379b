# In Python, a resume by label rolled rollouts back in silence

**Ids.** CL-5. **Found by** the review of 20b9ba7.

**How it showed.** After a host had died, `resume(labels=...)` took back rollouts that had made no call meanwhile, and their next command ran without their work. A command's handle joined the output of two generations.

**Cause.** Every handle adopted the new generation, and a command took its sandbox's at each `wait`.

**Fix.** By label, a handle adopts a higher generation only once it has raised `SandboxLost`. A command keeps the generation in which it was first seen.

**Test.** `test_commands.py`: `test_resume_by_label_hides_no_loss` and `test_command_does_not_follow_a_rollback`. Each failed without the fix.

**Cost.** None.

**Attempts to break it.** An independent review tried two rollbacks by another client, then a hold, two resumes by label, `info` and a listing. The next call still
raised `SandboxLost`.
