# A restored etcd rolls paused sandboxes back in silence

**Ids:** PR-8, UO-9. The review of 20b9ba7 found it, and an independent check the restores that went unnoticed.

**How it showed.** After etcd is restored from a backup, paused sandboxes go back to an earlier state with no error.

**Cause.** `declareRestored` (`ledger/mark.go`) voids incarnations only. A record that was paused in the backup keeps its generation, and its packs usually survive.

**Fix.** Declaring a restore now also raises every sandbox's generation, to the time in milliseconds: clients may have seen any number of later ones, those of an
earlier restore of the same backup too. Nobody can register until that is done, and all older incarnations are void, so nothing runs meanwhile. A host looks at the store's
mark before it registers, so that it cannot serve an old state before a janitor has noticed. If the store is away just then it starts anyway, and looks before it first resumes anything.

**Test.** `TestARestoredEtcdRollsNothingBackSilently` in [test/bugs/restored_etcd_test.go](../../test/bugs/restored_etcd_test.go), which failed without the fix, and
`TestNoGenerationIsUsedAgainAfterARestore` in the janitor.

**Cost.** One write for each sandbox after a restore, and one listing when a host starts. Sandboxes that had not changed since the backup report a loss too.

**Attempts to break it.** An independent review tried three variants on a real cluster. A snapshot and a command by an old handle after a noticed restore were
refused; its pause of the paused sandbox succeeded. **Two broke it:** an old handle reads the earlier state with no error if no collection ran between the backup and
the restore, as the store's mark is then not ahead; and if the backup was taken while an earlier restore was still declared, as `NoticeRestore` then does nothing. Both are in
[unnoticed_restore_test.go](../../test/bugs/unnoticed_restore_test.go), in `make known`, and pass since the second fix.

## The second fix: witnesses
Only a collection left a sign in the store. Now a host does too (`host/witness.go`): it raises a count in etcd, and puts an empty object named for it. A store with a later witness than etcd's
count means a restore, also while an earlier one is declared. Declaring begins a new *era*, which puts etcd ahead again. The count is not etcd's revision, as any role raises that, and would hide a restore within seconds.

A sandbox starts from a claim or a rollback only once a later witness is stored. So a backup that goes unnoticed has each sandbox on the incarnation that last ran it, or as that left it. If that
incarnation is gone, the sandbox is lost as usual. If it lives, its next renewal finds that etcd has forgotten a renewal or a witness. A save waits up to a second for a witness too, so that its packs are not collected after a restore.

**Test.** `TestARestoreIsNoticedFromAResumeAlone` in [restored_etcd_test.go](../../test/bugs/restored_etcd_test.go), which failed without it, and `TestAWitnessShowsARestoreOnce` and
`TestAHostThatOutlivesARestoreMissesItsWitness` in the janitor.

**Cost.** One write to etcd and one to the store before a snapshot, pause, resume or rollback is answered, shared by those that come together on a host, and one deletion afterwards. **A resume or a rollback waits while the store is away or refuses
writes,** where one whose data was cached used to go on; forks still do. The store has new names under `mark/`, about one for each host, and etcd two new keys. Hosts of an earlier build write no witness.

A gateway has no store. Between a restore and the start or renewal of the first host or janitor, its listings are the backup's, and no sandbox runs. A snapshot of the last saved state, which needs no host,
is `Unavailable` until some host or janitor has been seen to renew (`TestNoSavedStateIsHandedOutBeforeARestoreCanBeNoticed`, which failed before). So on a gateway that has just started it waits about a second.

## A resume hid it (TO-4)
An independent check found that a handle whose first call after a restore was `resume` took the new generation, and so the older state, with no error. That is what a trainer calls first after a preemption.

A handle of either SDK that has not reported a loss, and is resumed over more than 1,000 generations, now reports one first. Only a restore leaps so far. For a caller with no handle the record notes that
its state is from a backup (`from_backup`), and every resume until the next save returns a warning. The resume itself succeeds, since it is what a caller does on hearing of a loss.

**Test.** `TestARestoredEtcdRollsNothingBackSilently`, whose new part failed without the fix, and `test_resume_after_a_restore_of_etcd_hides_no_loss`.

**Cost.** One more field in a record. A Go handle that is resumed first needs a second `Resume`.

Another independent check broke that (BC-2): a new handle that woke the sandbox by a call, and E2B's `connect`, got the older state with no word. A sandbox that a restore has left paused now counts as lost, for every
caller, until an explicit `resume`, as after its host's death. The same test shows it, and failed before. So after a restore somebody must resume each sandbox, which two other tests now do.
**Attempts to break it.** An independent check tried the witnesses and TO-4's fix on real clusters. TO-4's first script now reports the loss to each old handle. Three restores in a row under two running hosts, with etcd down for 0 and 11 s and with or without
an `fsck` between, were all noticed; with no time down, some live sandboxes first answered from their latest state. Two resumes in a row, and a pause between them, hid nothing from a Python handle. A resume, a rollback and a wake waited out 15 s of refused writes and lost nothing.
**One broke it (BC-2):** E2B's `Sandbox.connect` took a paused sandbox back to the backup's state with no error or warning, as did a new handle that woke it with a command. That is fixed, as above.

A snapshot of the last saved state that named no generation, as `forkyard fork` takes of a paused sandbox, still got the backup's if it had begun before the restore was declared (BL-7, by an independent check).
It is now `SandboxLost` until a resume (`TestAStateFromABackupIsNotHandedOutAsTheLastSaved`, which failed before).
Another check tried BC-2's fix with new handles. A command, a read, a snapshot, a rollback, a call under a hold or after a pause, and E2B's `connect` were refused. After a resume, by id or by label, a sandbox worked, also through pauses, a park and a restart.
**One thing broke it (BL-7):** `forkyard fork` of a paused sandbox, begun before any host or janitor was up, waited and then forked the backup's state with no word. After dd2b334 their script is refused, in two tries of two.
Another independent check read the fix of BL-7 and reran its script: both forks were refused as lost.

## With the store away (UO-9)
An independent check restored etcd while the store was away, and `forkyard fork` of a paused sandbox took the backup's state again. Hosts and janitors register even if they cannot look at the store, and their renewals counted as a sign that they had.
Their `Load` now says `store_unchecked` until they have, and such renewals do not count. `TestAJanitorVouchesForEtcdOnlyOnceItHasSeenTheStore` failed without that, as did `test_a_fork_after_a_restore_of_etcd_does_not_go_back_in_silence`, under `make known`.

**Cost.** A new field. If every host and janitor has started while the store is away or is the wrong one, a snapshot of a last saved state is `Unavailable` until one has reached it.

**Attempts to break it.** An independent check restored etcd while the store was away, once under running roles and once with the host and janitor restarted. Both forks were refused as lost, the second after a wait.
With no restore, a fork after such a restart succeeded.
