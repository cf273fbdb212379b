# A sibling whose labels changed while it was paused could not be written again, and failed others' changes

**Ids:** SG-1. The independent check of afa1f0ce found it.

**How it showed.** After a fork, a pause and `update(labels=)`, that sandbox's resume, saves and expiry were `Invalid: duplicate key given in txn request`. So was the resume of its whole job.
Once its time was up, no snapshot expired and `gc` failed, with no problem in `status`.

**Cause.** The index entry of a later label, or of a tombstone, has the same name inside a group and out of it. A member that left had it deleted for the group and put for itself, in one transaction, which etcd rejects.
The rejection then spread: it failed all changes of its batch and bundle, ended each round of expiry, and ended a host if it followed a lost reply or was to record a loss.

**Fix.**
- An entry that the group and the new record both have is left alone (`takeOver` in `ledger/change.go`). Nothing wrong had been stored, so existing records need no repair.
- The changes of a rejected batch or bundle are sent again one at a time. If an earlier try went unanswered, an empty batch on the same lane first shuts it out or finds it, so the outcome is known.
- Expiry, tombstones, tidying, a run's removal and `gc` go on past a record that cannot be changed. Expiry that keeps failing is a problem in `status`.
- A host remembers a loss that etcd will not take, answers `SandboxLost` from that, and keeps its other sandboxes.

**Cost.** One transaction for each change of a rejected batch. While a loss is unrecorded, listings show the sandbox as running; calls to it do not.

**Test.** The three in [rejected_test.go](../../internal/ledger/rejected_test.go), and `TestALossThatEtcdRejectsEndsOnlyItsSandbox`. Each failed without the fix.
