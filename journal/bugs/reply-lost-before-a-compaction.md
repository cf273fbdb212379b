# A host that missed one reply of etcd ended all its sandboxes

**Ids:** SG-4. The independent check of afa1f0ce found it.

**How it showed.** A host was cut off just after a commit had landed, and etcd was compacted before it was back. Its daemon exited with "the write's outcome is unknown".

**Cause.** The lane showed that the batch had landed, but each change's outcome was read from etcd's history.

**Fix** (`ledger/lane.go`). A change that is refused puts a key of its lane, in the same transaction. After a lost reply those keys say which changes were applied, and the others are sent again. No history is read.
Ending only that commit's sandboxes would have spared the bystanders, and still lost those.

**Cost.** One put for each refused change, and at most 36 empty keys for each lane, which go after it. A change may have 47 guards in place of 48.
The outcome is still unknown if the lane is gone: after a restore of etcd, or an hour's absence.

**Test.** `TestALostReplyIsSettledWithoutEtcdsHistory`, which failed without the fix.
