# `diff` fails for a fork of a sandbox, and `--files` takes no beginning of an id

**Ids:** CX-16, which is open. **Found by** the independent check of afa1f0ce.

**How it showed.** `forkyard diff CHILD` said "there is no sandbox or snapshot", and `create --files /opt=PREFIX` "not found".

**Cause.** The child's parent is the temporary snapshot that `fork` has deleted. `graftFlags` never calls `expandID`.

**Fix.** `--files` and `--mount` take the beginning of an id. `diff` is open: keeping that snapshot would leave one behind for each `fork`.

**Test.** `test_diff_works_for_a_fork_of_a_sandbox` and `test_files_takes_the_beginning_of_an_id`. The first is expected to fail under `make known`.
