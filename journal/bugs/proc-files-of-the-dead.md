# An open `/proc` file of a process that had ended lost the sandbox

**Ids.** ST-8, and the row of ST-12 on processes that are not dumpable. **Found by** the review of 20b9ba7.

**How it showed.** Every restore failed if a program held a zombie's `io`, `fd` or `mountinfo`, watched a reaped process's file with epoll,
or had called `chroot` since opening a file of `fdinfo`. A `mountinfo` whose opener had gone could no longer be read. Any open file in
`/proc` made every process dumpable.

**Cause.** A zombie was taken for a thread, so its files were opened after it had died again. Late files were opened by their path, in the
holder's new root. A dead `stat`, which cannot be polled, stood for every file of a reaped process.

**Fix.** The state lists the zombies, and their files are opened while they live. A descriptor of `/proc` holds each late file's place, and
the file is opened relative to it. `mountinfo`, `mounts` and `net/*` are opened by their own names, through a stand-in. A watch on a `stat`
may fail. Processes are made undumpable again before they get their own setting.

**Test.** The cases of `fds/testdata/procfiles.py`, and `TestSandboxes/watched_stat`. All failed without the fix.

**Cost.** `State` has a new field; older saves read as before. A restore with a file in `/proc` runs two more batches in each process.

**Attempts to break it.** An independent review held every file of `/proc/PID` open, for a zombie, a reaped process, an ended
thread and a live one. All were restored; the contents were not compared.
