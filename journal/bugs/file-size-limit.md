# Under a limit on file size, a fork could not write to a larger inherited file

**Status.** What is left has no cure: [stubs-at-exec.md](../stubs-at-exec.md#what-is-left).

**Ids.** TC-8. An independent check found it. It is open under a debugger and through `/proc`, as is one trifle that came with it.

**How it showed.** Under `ulimit -f`, as judges set, opening a larger inherited file for writing killed the process with `SIGXFSZ`, or gave `EFBIG`. SQLite then called its database read-only. It needed a fork or a resume.

**Cause.** Overlayfs copies the file up in the opener's context, so the copy counts as that process's own writing. A `chmod`, `mv` or `ln` copies no data, but gives the new file its size, and failed too.

**Fix.** If the file is larger than the limit, it goes the way of a sparse one (`process/sparse.go`): the call is called off, the daemon copies the attributes up, and then any data while the thread waits in its second try.
At first the daemon opened the file for writing instead, which missed the calls that copy no data. Lifting the limit for a moment would take `CAP_SYS_RESOURCE`, which a host may lack. It does not help while a debugger has
the thread or a process that maps the file, nor a file that is opened through a link in `/proc` other than the thread's own `fd/N`, or does not fit on the disk. An independent check found that `/dev/fd/N` was missed (BL-2).
`FS_IOC_GETFLAGS` gave `ENOTTY` on an inherited file, so `lsattr` and `chattr` failed; lazyfs now answers as ext4 does for a file with no flags.

**Still open.** A zombie that had dumped core comes back without that bit in its status: the kernel sets it only once it has written a core file, and that would be one of init's memory.

**Test.** `TestSandbox/ACopyUpIsNotHeldToTheLimitOnFileSize`, whose shell was killed without the fix, and `ALimitOnFileSizesFailsNoCopyUp`, which failed with the first one. `test_an_inherited_file_has_flags` got `ENOTTY`. Expected to fail, in [test_kernel_state.py](../../sdk/python/tests/bugs/test_kernel_state.py):
`test_a_zombie_has_still_dumped_core`.

**Cost.** Each copy-up reads the thread's limits. Such a one stops the sandbox for a moment, and an inotify watch sees one more `IN_ATTRIB`.

**Attempts to break it.** An independent check reran the first script, whose case of `ulimit -f` passes, as does that of `lsattr` after 8d91c05.
Another made nineteen kinds of first change, also with two names and as another user, which held, but for an open through `/dev/fd` (BL-2).
After bcb64f6 all twenty held.

**Also expected to fail,** under `make known`: both rows of `test_a_file_above_the_limit_on_size_can_be_opened_for_writing` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).
With a first form of that test, whose debugger swallowed `SIGXFSZ`, the program had not ended after three minutes. Why was not looked into.

**Checked again.** This entry shows what a cure would cost, but [does not prove that there is none](../limits-or-bugs.md). So the bug is on the list of known issues.
