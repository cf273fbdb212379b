# After a restore of an etcd with users, running hosts do not log in again, and stay dead

**Ids:** OT-8. An independent check of afa1f0ce found it. It is open.

**How it shows.** With `--etcd-user` and etcd's default tokens, every call of a host that outlived the restore timed out.

**Cause.** A token ends in the index of its login in etcd's log, which a restore begins again. etcd waits for that index until the call's deadline, and `kv/login.go` logs in again only at a refusal.

**What a fix needs.** None has been tried. It should also log in again after repeated timeouts, without flooding an etcd that is only slow.

**Test.** `TestARoleLogsInAgainAfterARestore`. It is marked as expected to fail.
