# Reads of `/proc/1/environ` killed the daemon

**Ids.** GRD-2. **Found by** the independent check of 8c5bf625.

**How it showed.** A sandbox with a megabyte of short fields in each of `/etc/passwd` and `/etc/group` read `/proc/1/environ` from 64 loops. The daemon grew to 2 GiB and was killed, and all the host's sandboxes were lost. Before that, a neighbour's `free` took 8 s.

**Cause.** Each read looked the default user up, and each look-up parsed both files into tables, 84 MiB in all. The only bound was 64 readers for the whole host, which one sandbox could take.

**Fix.**
- A look-up scans the files, and keeps one line at a time. Commands and file calls for a named user make the same look-up.
- The text is worked out once for each container of a run, as a real first process's environment does not change either.
- A sandbox has four of the 64 turns for the files of `/proc` and of its cgroup that the host serves (`lazyfs/procstat/turns.go`).

**Cost.** More than four such reads by one sandbox wait for each other.

**Tests.** `TestLongListsOfAccountsCostTheDaemonLittleMemory` allocated 1,426 MiB without the fix, and allows 32. `TestOneSandboxsReadersLeaveTurnsForOthers` failed without it too.
