# A hold for an outage of etcd was scored

**Ids.** RK-5. **Found by** the independent check of afa1f0ce.

**How it showed.** With `--capacity 40TB` and etcd away for 35 s, a command that allocated 300 MiB under `timeout 20` ended with the plain exit code 124.

**Cause.** A host reserves only 64 to 128 MiB beyond what is unsaved, and can get no more without etcd. The hold was then blamed on the sandbox's growth, which never interrupts.

**Fix.** A hold for a store that is not known to be short is the host's fault.

**Test.** `test_a_hold_for_an_outage_of_etcd_is_not_scored`.
