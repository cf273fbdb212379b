# `forkyard cp` loses modes and hard links

**Id.** CX-13. **Found** by the independent check of afa1f0ce.

**How it showed.** Hard links became two files, and a top directory of mode 700 became 755. Out of a sandbox, 1777 and 555 became 755. `cp ID:/LINK/../out` gave the files of `/out`.

**Cause.** It tracks no inodes, and never calls `chmod`. It cleans the paths of a directory's entries.

**Fix.** None yet. Joining those paths with a plain `/` cures the wrong directory.

**Test.** `test_cp_keeps_modes_and_hard_links`, in `bugs/test_open_in_connectors.py`, which is expected to fail.
