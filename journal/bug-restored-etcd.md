# A restored etcd rolls paused sandboxes back in silence

**Ids:** PR-8. It is open for a restore that is not noticed.

**How it showed.** After etcd is restored from a backup, paused sandboxes go back to an earlier state with no error.

**Cause.** `declareRestored` (`ledger/mark.go`) voids incarnations only. A record that was paused in the backup keeps its generation, and its packs usually survive.

**Fix.** Declaring a restore now also raises every sandbox's generation, to the time in milliseconds: clients may have seen any number of later ones, those of an
earlier restore of the same backup too. Nobody can register until that is done, and all older incarnations are void, so nothing runs meanwhile. A host looks at the store's
mark before it registers, so that it cannot serve an old state before a janitor has noticed. If the store is away just then it starts anyway, and can run only what it has cached until a janitor has looked.

**Test.** `TestARestoredEtcdRollsNothingBackSilently` in [test/bugs/restored_etcd_test.go](../test/bugs/restored_etcd_test.go), which failed without the fix, and
`TestNoGenerationIsUsedAgainAfterARestore` in the janitor.

**Cost.** One write for each sandbox after a restore, and one listing when a host starts. Sandboxes that had not changed since the backup report a loss too.

**Attempts to break it.** A reviewer who did not write the fix tried three variants on a real cluster. A snapshot and a command by an old handle after a noticed restore were
refused; its pause of the paused sandbox succeeded. **Two broke it, and are open:** an old handle reads the earlier state with no error if no collection ran between the backup and
the restore, as the store's mark is then not ahead; and if the backup was taken while an earlier restore was still declared, as `NoticeRestore` then does nothing. Both are in
[unnoticed_restore_test.go](../test/bugs/unnoticed_restore_test.go), in `make known`, marked as expected to fail.
