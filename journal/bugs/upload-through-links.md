# An upload wrote through the links that a sandbox had left

**Status.** BK-4 has since been fixed: [copies.md](../copies.md).

**Ids:** TK-5, and BK-4, which is open without Harbor's provider. Independent checks found them.

**How it showed.** Under Harbor, an agent that ran `ln -s /dev/null /tests/check.py` got 1 for an unsolved task. Hard links gave two uploaded files one content.

**Cause.** The files of a directory were opened and truncated. `docker cp` removes what has the name first.

**Fix.** So do `upload` and `forkyard cp` now, for the files in a directory. A link over a directory is an error. A link in the place of a directory is followed, as `/bin` must be. An independent check earned the reward with one (BK-4), so Harbor's provider replaces those at and beneath `/tests`
(`test_an_agent_cannot_have_the_tests_written_over_its_answer`). Replacing them in every upload but one to `/` was tried first, and undone: another check's upload to `.` deleted `/lib` (BL-6).

**Test.** `test_upload_replaces_what_has_a_files_name` and [cp.sh](../../internal/cli/testdata/cp.sh), which failed without the fix.

**Cost.** One or two more calls for each file. A file that is replaced gets the sandbox's user as its owner.

**Attempts to break it.** An independent check reran the first script, in which the agent now gets 0, and uploaded over a FIFO, a running program, `/etc/hosts` and `/bin`, and as a user other than root. Those held. **A link to a directory still earned a reward:** after `ln -s /app /tests/expected` the expected output was written over the agent's, and an unsolved task got 1 (BK-4). So it did with `/tests` itself as a link.
Another check broke BK-4's first fix: an upload to `.` or `/.` removed the links `/bin` and `/lib`, and no command ran afterwards (BL-6). After e9b97d8 those uploads hold. With the option that Harbor's provider uses, but without Harbor, a link at `/tests` or beneath it and a hard link earned nothing.
An agent that makes its answer a link to the expected file still passes such a test, whatever the upload does.
Another independent check reran the scripts of TK-5, BK-4 and BL-6 on the last fix. Under Harbor the agent got 0 with each of the three links, and uploads to `/`, `.` and `/.` left the system working.
A plain `upload` to `/tests` still goes through a link to a directory, as is said above, so a trainer that uploads its tests without Harbor's provider is open to BK-4.

**Expected to fail,** under `make known`: both rows of `test_an_upload_does_not_go_through_a_sandboxs_link_to_a_directory` in [test_operations.py](../../sdk/python/tests/bugs/test_operations.py).
