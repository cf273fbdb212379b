# Our Harbor provider gave the agent its tests, and read three compose settings otherwise than Docker

**Ids:** UK-3. An independent check found it, from Harbor's source; Docker was not run.

**How it showed.** With `USER` in the Dockerfile, an agent's background job could rewrite `/tests`, and a wrong answer got 1. A compose file's `mem_limit` lost to task.toml's, its `image` dropped the Dockerfile, and an entry of `build.args`
with no value was dropped. Each gave a correct solution 0.

**Cause.** Uploads belong to the sandbox's user. And the task's compose file was not laid over Harbor's own, as Docker lays it.

**Fix.** `/tests` is uploaded as root. The compose file's limits win, its `image` only names what a Dockerfile builds unless its `pull_policy` says otherwise, and an argument with no value takes the environment's.

**Test.** `test_the_tests_do_not_belong_to_the_images_user` and `test_a_tasks_file_is_laid_over_harbors`, which failed without the fix.

**Cost.** A verifier that is not root cannot write in `/tests`, as under Docker. Other uploads still belong to the image's user, where Docker's are root's; agents that work now may lean on that.

**Attempts to break it.** An independent check ran tasks with a user that is not root, with two steps, a separate verifier, a job that rewrites `/tests`, and compose files with limits, `image` and `args`, and those were scored rightly. **Two things broke that had worked** (XK-2): such a verifier cannot read a test of mode 0600 or 0640, so a correct solution gets 0 or no reward, and `mem_limit: -1` is refused. With `pull_policy: never` or `missing`, `image` still dropped the Dockerfile (XK-3); Docker was not run. All three are [fixed](harbor-tests-unreadable.md).
