# A rollback to a descendant's snapshot forgot keys

**Status.** Fixed.

**Ids.** RD-7. **Found by** the independent check of 81adfa8a.

**How it showed.** A keyed command whose work the snapshot had was run a second time.

**Cause.** A child dropped its parent's keys, so its snapshots had none to bring back.

**Fix.** A child keeps the latest 4,096, each XORed with the hashes of both sandboxes' ids. They match nothing there, and are themselves again in the sandbox that was given them. The repeat is `Interrupted`, as the result is gone. No format changes.

**Test.** `test_a_rollback_to_a_descendant_runs_no_command_twice`, in `bugs/test_keys_and_branches.py`.

**Cost.** Up to 32 KiB for each child.
