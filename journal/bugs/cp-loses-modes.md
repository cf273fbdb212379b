# `forkyard cp` loses modes and hard links

**Id.** CX-13. **Found** by the independent check of afa1f0ce.

**How it showed.** Hard links became two files, and a top directory of mode 700 became 755. Out of a sandbox, 1777 and 555 became 755. `cp ID:/LINK/../out` gave the files of `/out`.

**Cause.** It tracks no inodes, and never calls `chmod`. It cleans the paths of a directory's entries.

**Fix.** A listing says which names are one file, and both directions link them. What a copy makes gets its source's mode, but on the client's machine no setuid or setgid bit. Paths are joined with a plain `/`.

**Test.** `test_cp_keeps_modes_and_hard_links`, in `bugs/test_open_in_connectors.py`.

**Cost.** A host of afa1f0ce tells no names apart, so its hard links still come out as copies.

**Attempts to break it.** The check of cc5e363a found EA-3: a second copy wrote through the first one's hard links, and failed in a read-only directory. Such a file is now replaced, and such a directory opened meanwhile (`internal/cli/testdata/cp.sh`). As with `cp -p`, the umask does not count.
