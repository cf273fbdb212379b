# `forkyard up` deleted a directory called `env`

**Ids:** TO-6. An independent check found it.

**How it showed.** `forkyard up --dir .` in a project deleted its `env/`, without a word.

**Cause.** `up` removes the last run's `env` file, and did that with `RemoveAll`.

**Fix.** It refuses to start if `env` is anything but a file that it wrote.

**Test.** `TestAClusterDeletesNoEnvButItsOwn`, which failed without the fix.

**Cost.** None.

**Attempts to break it.** An independent check reran the first script, whose directory is now refused. A user's file and a link to one were refused and kept, and `up` started again after it was killed. Only a link that led nowhere was replaced.
