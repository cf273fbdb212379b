# A fork with a key gave a generation that hid a loss

**Status.** Fixed.

**Ids.** SD-2 and OP-2. **Found by** the independent check of afa1f0ce.

**How it showed.** SD-2: a trainer replayed its keyed calls after a rollback. The commands ran again, the rollback did not, and the undone turn was back.
OP-2: after a restore of etcd, a repeated fork made a child with the old id, and an older handle went on in it from the start.

**Cause.** A repeated fork answered with its children's present generations. And every child began at 1, though its id comes from its key.

**Fix.** A repeat answers with the generation of birth, so a replay across a rollback or a loss is `SandboxLost`. After a restore, the children of a fork with its caller's own key begin at the restore's era.
Other forks stay at 1, as E2B's and Docker's layers take any other generation for lost. Carrying commands' keys over a rollback would report work that was undone.

**Cost.** Two reads of etcd for a fork with `key=`. A replay that goes on after `resume` has accepted the present state, and must not repeat what was rolled back.

**Limits.** Clients of afa1f0ce do not say that a key is their own. A snapshot's id also comes from its key, and can mean other bytes after a restore.

**Tests.** `test_a_replay_does_not_bring_back_what_was_rolled_back`, and the end of `TestNothingResumesAfterARestoreUntilEarlierHostsAreWaitedOut`.
