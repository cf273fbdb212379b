# A repeated rollback hides a later loss

**Ids:** WO-6. An independent check found it, with `make promises` on seed 229680.

**How it showed.** A rollback took a sandbox from generation 3 to 4, and its host was killed before it had answered. Other callers resumed the sandbox, as generation 5. The rollback's next try then answered 5.
Its caller takes that generation, and is never told of the loss. With no loss between, a repeat gives the first answer. That breaks P20. No wrong bytes were seen.

**Cause.** `Host.Rollback` (`host/life.go`) knows a repeat by its key, and answers with the record's present generation. The record does not say which generation the rollback made.

**Fix.** A repeat that names a generation is answered with the next one, which is what its first try made. A caller that names none has asked to hear of no loss.

**Test.** `TestARepeatedRollbackHidesNoLaterLoss` failed without the fix. So did `test_a_repeated_rollback_hides_no_later_loss` in [test_found_by_the_check.py](../../sdk/python/tests/bugs/test_found_by_the_check.py), under `make known`.

**Cost.** None.

**Attempts to break it.** An independent check sent one rollback six times at once, and repeated it after a pause and after a loss and a resume on another host. It was done once, each repeat that named a generation answered 2, and a call with that generation was told of the loss.
After a second rollback a repeat of the first is refused as a loss and changes nothing, as before the fix. A restore of etcd between the tries was only read.
