# Under a limit on file size, a fork could not write to a larger inherited file

**Ids.** TC-8. An independent tester found it. Two trifles that came with it are open.

**How it showed.** Under `ulimit -f`, as judges set, opening a larger inherited file for writing killed the process with `SIGXFSZ`, or gave `EFBIG`. SQLite then called its database read-only. It needed a fork or a resume.

**Cause.** Overlayfs copies the file up in the opener's context, so the copy counts as that process's own writing.

**Fix.** If the file has more data than the limit, the call is called off and the daemon opens the file for writing, while the sandbox stands still. The thread's own call then follows, under its limit (`process/copyup.go`).
Lifting the limit for a moment would take `CAP_SYS_RESOURCE`, which a host may lack. It does not help a thread that is traced, or a file that is opened through a link in `/proc`, or one that passes the limit only by its holes.

**Still open.** A zombie that had dumped core comes back without that bit in its status: the kernel sets it only once it has written a core file, and that would be one of init's memory.
`FS_IOC_GETFLAGS` gives `ENOTTY` on an inherited file, as the lower layer keeps no such flags.

**Test.** `TestSandbox/ACopyUpIsNotHeldToTheLimitOnFileSize`, whose shell was killed without the fix. Expected to fail, in [test_kernel_state.py](../sdk/python/tests/bugs/test_kernel_state.py):
`test_a_zombie_has_still_dumped_core` and `test_an_inherited_file_has_flags`.

**Cost.** Each copy-up reads the thread's limits. Such a one stops the sandbox for as long as it takes, and an inotify watch sees one more open and close.

**Attempts to break it.** Nobody else has tried.
