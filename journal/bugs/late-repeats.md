# Three calls forget their keys

**Ids:** PR-13, CHK-8. The review of 20b9ba7 and its check of the promises found it.

**How it showed.** A late repeat of a resume, an update or a snapshot can end a hold, open a network again, or bring a deleted snapshot back.

**Cause.** A resume that found its sandbox live records no key. `Update` never reads its key. A snapshot's key is only its record.

**Fix.** A commit can spend a key (`Commit.Once`), which etcd then keeps for 15 minutes. Updates and both kinds of snapshot do. The repeat of an update changes
nothing, and that of a deleted snapshot is `NotFound`. A resume that finds its sandbox live, and likewise a pause that finds it paused, writes its key into the record, beside that of the last real one.
A record also keeps the keys of earlier pauses, resumes and rollbacks (`ledger/repeats.go`): all of the last 15 minutes up to 128, and at least four. It used to keep only the last of each, so the repeat of
an earlier resume ended a hold, that of a pause paused again, and that of a rollback which named no generation threw work away.

**Test.** `TestALateRepeatUndoesNothing` in [test/bugs/repeats_test.go](../../test/bugs/repeats_test.go). All nine of its cases failed without their fixes.

**Cost.** Two small keys for each update and snapshot, in the same transaction. One write for a pause or a resume that has nothing to do. Records have `idle_keys`, at 31 bytes for each key.

**Attempts to break it.** An independent review tried late repeats of an idle resume and of an idle pause with a hold, which held. The repeat of a resume before the last still ended a hold, which has been fixed since.
The new write could [fill etcd](full-etcd.md), which is fixed; when etcd is two thirds full such keys are not written.
An independent check made 20 each of rollbacks, pauses and resumes on a real cluster, moving between two hosts, and then repeated all 60 keys. None did anything twice.
A sandbox with keys from the build before went through 150 more pauses and resumes. Nothing broke it.
