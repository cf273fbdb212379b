# A late try by id alone landed after a loss or a rollback

**Status.** Fixed.

**Ids.** RD-20, and BY-5 from the check of f41f8997. **Found by** the check of 81adfa8a.

**How it showed.** A write or a command by id alone was answered, as done or as `SandboxLost`. After a rollback or a resume, a try that had been held up landed.

**Cause.** A sandbox's keys go back with its state, and such a call has no generation to stop it.

**Fix.** Its first try notes the sandbox's generation in etcd, under the call's key, and every try carries that (`gateway/pin.go`). This covers commands, input, signals, changes of files, updates and rollbacks, from any client. A command with `key=` is left out, as it is meant to run anew. A [ticket](late-tries.md#tickets) guards that.
At first that made overlapping rollbacks `SandboxLost` (EB-3), so a rollback is now noted only if it fails.

**Cost.** A handle's first change takes two reads and a write of etcd, unless it came from a fork or has a generation. That was not timed.

**Limits.** Nothing is noted while etcd is silent for over a second, or holds a third of its quota. A rollback by id with `key=` that has failed needs a new key, or a handle, once the generation has risen.

**Tests.** `test_a_call_by_id_that_was_undone_does_not_land_again`, `test_a_write_that_was_answered_as_lost_does_not_land_later`.
