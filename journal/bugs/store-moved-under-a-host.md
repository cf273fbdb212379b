# A running host saved into a store that the cluster had left, and `fsck` of a wrong store called everything missing

**Ids:** UO-4, UO-5. An independent check found them. They are siblings of [TO-1](wrong-store.md).

**How it showed.** The janitor was moved to a whole copy of the store. A host that had not yet been restarted acknowledged a pause into the old one, and the sandbox was then `Corrupt` (UO-4).
With a slip in one janitor's bucket, `fsck` reported every snapshot as missing, and `status` named no problem (UO-5).

**Cause.** A host checked its store only until that had once succeeded. A janitor told of a wrong store only whoever asked it to collect.

**Fix.** With each probe of the store, every 10 s, a host asks for the cluster's latest mark. If that is not there and a listing agrees, it refuses work as one does that starts so (`recheckStore`).
A janitor reports a wrong store to `status`, and `fsck` says so with what it finds missing. It still lists that, as a store that was put back to an older copy needs the list.

**Test.** `TestARunningHostNoticesThatTheClusterHasLeftItsStore` and `TestAJanitorWithTheWrongBucketSaysSo`. They call what the fixes added, so it is the check's two scripts that failed before and pass now.

**Cost.** One more read of etcd and one of the store for each host, every 10 s. A new field in `FsckResponse`. A host cannot know of a move before the janitor has raised the mark in the new store and its own next probe has come, so [operations.md](../../docs/operations.md) says to stop the hosts first. A store that loses its mark stops all saves and creates (XO-3, below).

**Attempts to break it.** An independent check moved the janitor to a copy, back, and to an empty store: hosts noticed the copy after 32 s and worked again after `fsck`, and `status` and `fsck` named the empty one. On Ceph, 94 collections in a minute raised no false alarm.
Both tests fail with the bodies of their fixes taken out, but the host's still passes if the probe no longer calls `recheckStore`.
**A further cost (XO-3):** if the right store loses its mark, running hosts now refuse every save until `fsck` accepts it, which it does not while anything else is missing.
