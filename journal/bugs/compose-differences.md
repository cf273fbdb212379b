# A compose file was not read as Compose reads it

**Ids:** TK-10. An independent check found it.

**How it showed.** `no` became `false` and `12:30` became 750, the task's `.env` was ignored, and an `ENTRYPOINT` was killed once it had logged 256 MiB. Each gave a valid reward of 0.

**Cause.** PyYAML reads YAML 1.1. Nothing read `.env`, and the `ENTRYPOINT` had a command's usual limit on output.

**Fix.** Those scalars stay strings, `.env` is read, and the limit is lifted. What Compose does is from its documents; it was not run.

**Test.** [test_compose.py](../../sdk/python/tests/test_compose.py), whose three tests failed without the fix.

**Cost.** A value in `.env` with escapes, variables or several lines is refused by name, if the service uses it.

**Bugs of the fix.** An independent check found that `disable: no` then counted as true, and that an unused line of `.env` refused a task (BK-8). Both are fixed, with tests that failed before.
**Attempts to break it.** An independent check reran the first script, which passes, and gave 17 small files to the reader alone. **Three things broke that had worked** (BK-8): a health check's `disable: no` disabled it, and `privileged: no` and `read_only: off` were refused. A `.env` with a `$`, a lone name or a byte order mark also refuses a task that has an `environment` and uses none of that file.
