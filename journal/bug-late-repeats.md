# Three calls forget their keys

**Ids:** PR-13, CHK-8

**How it showed.** A late repeat of a resume, an update or a snapshot can end a hold, open a network again, or bring a deleted snapshot back.

**Cause.** A resume that found its sandbox live records no key. `Update` never reads its key. A snapshot's key is only its record.

**Fix.** A commit can spend a key (`Commit.Once`), which etcd then keeps for 15 minutes. Updates and both kinds of snapshot do. The repeat of an update changes
nothing, and that of a deleted snapshot is `NotFound`. A resume that finds its sandbox live, and likewise a pause that finds it paused, writes its key into the record, beside that of the last real one.

**Test.** `TestALateRepeatUndoesNothing` in [test/bugs/repeats_test.go](../test/bugs/repeats_test.go). All six of its cases failed without the fix.

**Cost.** Two small keys for each update and snapshot, in the same transaction. One write for a pause or a resume that has nothing to do. Records have `idle_keys`.

**Attempts to break it.** A reviewer who did not write the fix tried late repeats of an idle resume and of an idle pause with a hold, which held. As yard.proto says, the repeat of a resume before the last still ends a hold.
The new write could [fill etcd](bug-full-etcd.md), which is fixed; when etcd is two thirds full such keys are not written.
