# A stopping host gives up after two tries on a sandbox that cannot be captured

**Status.** Open.

**Ids.** LED-6, J-5. **Found by** the check of 8c5bf625 on old leads.

**How it shows.** An obstacle that would have passed in 40 s costs the sandbox all its processes at a shutdown. Its files are saved, and the loss is explicit.

**Cause.** `host/leave.go` allows two tries.

**What was considered.** Waiting longer is a change of one line, but a host does not know its notice. On a machine that is killed after 30 s it would lose the files too, which it now saves after 11 s.
So the files must be saved first, while the processes run on. That needs a capture of files under the cgroup's freezer, as a traced process cannot be stopped with ptrace. It was not built.

**Expected to fail,** under `make known`: `test_a_stopping_host_outlasts_state_that_cannot_be_captured_for_a_while`.
