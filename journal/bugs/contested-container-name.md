# Two creates with one name were both refused

**Id.** CY-30. **Found** by the check of 81adfa8a.

**How it showed.** Both were told that the name was in use, and no container had it.

**Cause.** Each looked for a namesake after its own fork, saw the other, and gave way.

**Fix.** One that has given way looks again, and starts afresh if the name is free. The last to give way always finds it so.

**Cost.** One more listing for each create with a name.

**Test.** `test_a_name_goes_to_one_container`, in `test_docker.py`, which used to accept that all were refused. The check's own script was not kept.
