# After a restore of an etcd with users, running hosts do not log in again, and stay dead

**Ids:** OT-8. An independent check of afa1f0ce found it.

**How it showed.** With `--etcd-user` and etcd's default tokens, every call of a host that outlived the restore timed out.

**Cause.** A token ends in the index of its login in etcd's log, which a restore begins again. etcd waits for that index until the call's deadline, and `kv/login.go` logs in again only at a refusal.

**Fix.** A role also logs in again, beside its calls, once they have only timed out for some seconds. It has one login under way at a time, and waits twice as long before each next, up to 48 s.

**Test.** `TestARoleLogsInAgainAfterARestore`. It failed without the fix.
