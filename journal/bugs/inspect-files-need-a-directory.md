# Inspect's file calls need the working directory

**Ids:** WK-4. An independent check found it.

**How it showed.** A model removed its `WORKDIR`. The scorer's `read_file("/answer")` raised a plain `OSError`, and the sample had no score. So it did for a `user` who may not enter that directory.

**Cause.** `read_file` and `write_file` (`inspect.py`) run a command in the default directory. Inspect's provider for Docker runs them in `/`.

**Fix.** They do the same for an absolute path.

**Test.** `test_a_scorer_reads_a_file_though_the_working_directory_is_gone` in [test_rewards.py](../../sdk/python/tests/frameworks/test_rewards.py), under `make known`, which failed without the fix.

**Cost.** None known. A relative path in a directory that is gone is still a plain `OSError`.

**Attempts to break it.** An independent check read and wrote absolute and relative paths, a missing file and a directory, before and after the working directory was removed. All was as said above. Only `/proc/self/cwd` has changed: it now means `/`.
