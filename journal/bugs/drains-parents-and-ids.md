# `tcdrain` failed, `pread` was short, `..` led to the root, and ids came again

**Status.** Some forms are fixed or refused by name ([unread-input.md](../unread-input.md)), and the rest have no cure ([state-the-kernel-hides.md](../state-the-kernel-hides.md)). What follows is the record up to then.

**Ids.** UC-6, XC-2. The first three are fixed, and the rest is open. **Found by** an independent check.

**How it showed.**
- Under captures, `tcdrain` gave `EINTR` in a program with no handler, and `pread` of `/dev/zero` or `/dev/urandom` returned short.
- After `rm -rf build` under a running job and a restore, the job's `..` was the sandbox's `/`, so `rm -rf ../*` would have hit that.
- **Still open:** after a restore, the id of a removed System V object or inotify watch is given to the next. `/proc/PID/coredump_filter` and a `chmod` of `/dev/pts` are lost. `mincore` calls restored pages that were never touched resident.
  A first write to a file that has a reader gives a watch one more `IN_CLOSE_NOWRITE`.

**Cause.** The two calls were not in the lists of those that a stop ends. A removed directory whose parent had gone too was made again in the root. The kernel's next ids are not saved.

**Fix.** `tcdrain` restarts, and `pread` is finished as `read` is. Up to 32 removed parents are made and removed again with the directory. They are root's, with mode 755, and not shared with other removed directories.
Nothing has been tried for the rest.

**Test.** `TestBusyProgramsDoNotNotice/devices` failed without either of its fixes, and `keeps_the_removed_parents_of_a_removed_directory` in `fds/testdata/files.py` without its own.
`test_the_id_of_a_removed_segment_is_not_given_to_the_next` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py) is **expected to fail**, under `make known`.

**Cost.** A stop that finds a thread returning short from `pread` looks at its file. The saved name of a removed directory may have slashes.

**Also expected to fail,** under `make known`: the five rows of `test_a_small_thing_is_as_in_the_parent` in [test_small_differences.py](../../sdk/python/tests/bugs/test_small_differences.py).

**Attempts to break it.** An independent check forked and parked 23 kinds of removed tree, among them inherited, deep, on a full disk and with sockets. All were restored, and `tcdrain` and `pread` held through 72 snapshots, pauses and offloads.
But if a removed parent had been made again, `..` led to the new one, and to the root if a file or a link had its name or the tree was in `/dev` (XC-2). And `tcsendbreak` with a duration still got `EINTR` (XC-5).

**XC-2 is fixed** [with WC-4](removed-names-lead-elsewhere.md). All rows of `test_a_removed_directorys_parent_stays_empty` in [test_small_differences.py](../../sdk/python/tests/bugs/test_small_differences.py) now pass.

**XC-5 is fixed.** An independent check found that `tcsendbreak` with a duration got `EINTR` as `tcdrain` had. It now restarts too, at no cost. `TestBusyProgramsDoNotNotice/devices` failed before.

**Attempts to break it (XC-5).** An independent check ran XC-5's case again: 5.6 million breaks with a duration got no `EINTR` through 58 snapshots, pauses and offloads. Nor did 1.2 million `TIOCSBRK` through 19.
