# /proc/PID/mem gave EIO

**Status.** What is left has no cure: [stubs-at-exec.md](../stubs-at-exec.md#what-is-left).

**Ids.** KN-21, which was among the known issues of 20b9ba7. Part of it is open. **Found** before 20b9ba7, whose review listed it.

**How it showed.** `/proc/PID/mem` gave `EIO` for restored or offloaded memory, unless the reader had attached with `ptrace`.

**Cause.** Such a read cannot wait for the pager, and nothing reports the `open` in time ([pager.md](../pager.md) has the tries with fanotify and inotify).

**Fix.** The filter reports `lseek`, `pread`, `pwrite` and their forms when the offset is from 16 TiB, where files on the disk end, to 128 TiB. If the file is that one, every page is brought in, as for a debugger.

**Still open.** A reader that begins at a lower address, as in Go's heap or that of a program which is not position-independent, still gets `EIO`: there the filter cannot tell it from a reader of any file, and
every reported call can fail with `EINTR`. So does a page that is discarded afterwards, and core files lack absent pages.
`test_restored_memory_at_a_low_address_can_be_read_through_proc` shows it, under `make known`.

**The fix has a bug of its own, and stays because the old one was worse.** At those offsets a signal whose handler lacks `SA_RESTART` can fail the call: about one `lseek` in 100 under 1,000 signals a second, on a busy machine.
To be there a program needs a memfd of over 16 TiB, `/proc/PID/mem` itself, or one in about 75,000 of ext4's cookies for `seekdir`. Without the fix every read of a restored heap through that file failed.
The filter sees no more of a descriptor than its number, and cannot be kept to sandboxes that have paged memory, as a process can have only one listener. Stubs that repeat the call would leave each process's first one exposed, which for
`seekdir` is the only one; and `pread` is a cancellation point, which [no stub may take over](cancel-in-a-stub.md).

**Test.** `TestMemorySurvivesSteps/read_through_proc`, which got `EIO` without the fix. `TestIdentity/ARestoreChangesOnlyTheStubsHeader` no longer attaches before it reads.
Expected to fail, under `make known`: `test_a_core_file_has_restored_memory` and `test_a_signal_fails_no_seek_beyond_16_tib` in [test_clocks_and_proc_mem.py](../../sdk/python/tests/bugs/test_clocks_and_proc_mem.py).

**Cost.** The filter now runs for each `lseek` and `pread`, where the kernel had cached its verdict. Not timed.

**Attempts to break it.** An independent review read and wrote `/proc/self/mem`, and `thread-self/mem` in a forked child, which held. But the first form reported offsets from 512 GiB,
and `pread` and `lseek` in a sparse file of 1 TiB then failed 2,200 times in 40,000 under a timer. Hence 16 TiB, and `TestMemorySurvivesSteps/far_into_a_file`. The review's cases then held.

**Also expected to fail,** under `make known`: `test_a_restored_page_that_is_discarded_can_be_read_through_proc` in [test_clocks_and_proc_mem.py](../../sdk/python/tests/bugs/test_clocks_and_proc_mem.py).

**Checked again.** This entry shows what a cure would cost, but [does not prove that there is none](../limits-or-bugs.md). So the bug is on the list of known issues.
