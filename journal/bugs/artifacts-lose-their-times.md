# Our Harbor provider loses the times of artifacts

**Status.** GK-2 has since been fixed: [copies.md](../copies.md).

**Ids:** GK-2. An independent check found it. It is **open.**

**How it shows.** A task had a separate verifier, and `/app` as its artifact. The agent edited `main.c`. The verifier built it again only if it was newer than `program`, as `make` does. It was not, so the old program was tested, and a right answer was scored a valid 0.

**Control.** The same task through E2B scores 1.

**Cause.** `download` and `upload` keep no times. Each file gets the time of its upload, and files are sent roughly in the order of their names. Harbor's E2B provider copies with tar, which keeps them, and so does `docker cp`.

**A fix was tried, and undone** (69fa652d). `download` gave each file its time, and our provider set those with `touch` after an upload. The test passed, but another independent check found four ways in which that was worse.
- Every directory was newer than every file, which scored a right answer 0 (GL-2).
- So did an edit that was older than the verifier's image, which Harbor builds after the agent has run (GL-3). E2B's provider does the same, and no safe cure is known.
- Long names made the upload fail, so that an agent escaped its score (GL-4).
- An agent's own `touch` ran as root in the verifier (GL-5).

**Test.** `test_a_separate_verifier_sees_which_artifact_is_newer` in [test_rewards.py](../../sdk/python/tests/frameworks/test_rewards.py) is expected to fail, under `make known`.
