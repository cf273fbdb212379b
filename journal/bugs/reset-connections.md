# We reset a command's outside connections, and its failure was scored

**Ids:** KN-3 and HO-5. **Found by** the review of 20b9ba7.

**How it showed.** `curl: (56) Connection reset by peer`, as an ordinary result, after a drain, a move to storage or a fence of 0.17 s.

**Cause.** Only lost time interrupted a command, and only that of a fault that lasted a second. Nothing told it of the reset.

**Fix.** A capture that ends the processes marks the running commands as interrupted if the relay is carrying a connection, in the saved table too. The
relay does the same before it resets one for a fence, and then marks the sandbox's next command as well. A snapshot's children are not marked.

A background job's reset was at first reported to nobody. Such a capture now also leaves a [mark](background-time.md) on every session, which is saved.

**Test.** `TestResettingAConnectionInterrupts` (sandbox). Without the fix neither the pause nor the fence interrupted the command.
`TestResettingAJobsConnectionInterruptsTheNextCommand` is for jobs, whose expected failure was `test_a_background_download_that_we_reset_is_reported`.

**Cost.** A command is interrupted even if the connection was idle or another process's, and also when its own client asked for the pause. So a program can earn this
excuse by holding a connection through a preemption, though it cannot bring one about.

**Attempts to break it.** An independent review tried a running `curl` across a park and a pause, which interrupted it, and across a snapshot, which left it
alone. In a fork of that snapshot it ends with 56 and is not interrupted. That is as meant and [documented](../../docs/process-state.md): two children cannot have one connection.
A background download across a park, a pause and a drain held in the check of the promises.
