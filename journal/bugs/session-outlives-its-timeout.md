# Processes outlived their command's timeout

**Status.** Fixed.

**Ids.** RE-4. **Found by** the independent check of 3375b683.

**How it showed.** In 14 of 25 tries, with a runner that was starting jobs under `timeout`.

**Cause.** The session's groups were listed once, and then killed. One that was made meanwhile lived.

**Fix.** They are listed again until none is new, up to 16 times.

**Test.** `test_a_timeout_leaves_nothing_of_a_session_that_makes_groups`, in `bugs/test_ends_of_commands.py`.

**Cost.** One more listing at each timeout.
