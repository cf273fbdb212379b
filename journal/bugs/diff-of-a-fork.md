# `diff` fails for a fork of a sandbox, and `--files` takes no beginning of an id

**Ids:** CX-16, which is partly open. **Found by** the independent check of afa1f0ce.

**How it showed.** `forkyard diff CHILD` said "there is no sandbox or snapshot", and `create --files /opt=PREFIX` "not found".

**Cause.** The child's parent is the temporary snapshot that `fork` has deleted. `graftFlags` never calls `expandID`.

**Fix.** `--files` and `--mount` take the beginning of an id. A sandbox's record has the state that it came from until its first save, so `diff` takes that if the snapshot is gone or the image has been replaced (UK-7).
A comparison itself saves the sandbox, so `diff` keeps that state as a snapshot for an hour, with the label `forkyard.origin-of`.

That state already has the fork's `files=` and `mounts=`, so `diff` says that it leaves them out (VCL-4, found by the check of 36cb4229).

**Still open.** After any other save, nothing has that state, and `diff` says so. Keeping it would leave a snapshot behind for each `fork`.

**Test.** `test_diff_works_for_a_fork_of_a_sandbox`, `test_diff_outlasts_a_new_image_of_the_same_name` and `test_files_takes_the_beginning_of_an_id`. In the first two, the case of a saved sandbox is expected to fail.
