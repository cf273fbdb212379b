# A hold for an outage of etcd is scored

**Ids:** RK-5, which is open. **Found by** the independent check of afa1f0ce.

**How it showed.** With `--capacity 40TB` and etcd away for 35 s, a command that allocated 300 MiB under `timeout 20` ended with the plain exit code 124.

**Cause.** A host reserves only 64 to 128 MiB beyond what is unsaved, and can get no more without etcd. The hold is then blamed on the sandbox's growth, which never interrupts.

**Status.** No fix has been tried. Such a hold should count as the host's fault.

**Test.** `test_a_hold_for_an_outage_of_etcd_is_not_scored`, expected to fail under `make known`.
