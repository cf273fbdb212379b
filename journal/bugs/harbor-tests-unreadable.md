# A verifier could not read private tests, and two compose settings were misread

**Ids:** XK-2, XK-3. An independent check found them. XK-2 came with [the fix of UK-3](harbor-compose-order.md), and XK-3 is what was left of that bug. Docker was not run.

**How it showed.** A verifier that was not root could not read a test of mode 0600 or 0640, so a correct solution got 0 or no reward. `mem_limit: -1` was refused (XK-2).
With `pull_policy: never` or `missing`, a compose file's `image` dropped the Dockerfile, and a correct solution got 0 (XK-3).

**Cause.** `/tests` had become root's, with the modes of the checkout. The compose file's limit had begun to be read. And Harbor always builds first, so those policies find the built image.

**Fix.** If the verifier is not root, everybody may read and run what the tests' owner may. For root the modes stay, so that what a task means for root alone stays closed. A limit of -1 leaves task.toml's. Only `pull_policy: always` drops the Dockerfile.

**Test.** `test_private_tests_are_opened_only_for_a_verifier_that_is_not_root`, `test_a_memory_limit_of_minus_one_is_none` and `test_a_tasks_file_is_laid_over_harbors`, which failed without the fix. The check's seven tasks now get 1.

**Cost.** Where the verifier is not root, any other user can read the tests too. Another name for uid 0 counts as not root. One more read of etcd for each upload of the tests.

**Attempts to break it.** An independent check ran 13 Harbor tasks: private tests with numeric users and a compose file's `user`, limits given twice or as -1, and three pull policies. All did as said above. A task with a `pids` limit, which used to be ignored, is refused by name.
