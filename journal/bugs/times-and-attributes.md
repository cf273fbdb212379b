# Times and attributes change at a fork

**Status.** What is left is a limit of overlayfs. Hiding the `ctime` with stubs was tried, and lost: [hidden-ctimes.md](../hidden-ctimes.md).

**Ids:** DSK-12. **Found by** the review of 20b9ba7. The attributes and the `mtime` are fixed. The `ctime` and `copy_file_range` are open.

**How it shows.** Some `ctime`s and `mtime`s change, an `O_TMPFILE` loses its attributes, and `copy_file_range` gives `EXDEV`.
An independent check found that this reaches git with no write at all: a restore copies up a file that is open for writing, and `git diff-index` then calls it changed.
`test_git_calls_a_file_clean_that_is_only_held_open` in [test_directories.py](../../sdk/python/tests/bugs/test_directories.py) shows it, under `make known`.

**Cause.** overlayfs: a copy-up, the second step of a metacopy, and layers on two file systems. A `Ghost` (`fds/ghost.go`) has no field for attributes.

**Test.** Expected to fail:
- `test_times_attributes_and_copy_file_range_are_as_in_the_parent` in [sdk/python/tests/bugs/test_files.py](../../sdk/python/tests/bugs/test_files.py), run by `make test`

**Fix.** An `O_TMPFILE` keeps its attributes ([bug-shm-attributes.md](shm-attributes.md)). The `mtime` is kept too: the daemon copies the data of
a file whose attributes are up already, as it does for a sparse one, and gives it its times back. That holds for a file which lazyfs is
watching ([bug-mapping-after-chmod.md](mapping-after-chmod.md)), and `TestSandbox/ReadersSeeWritesThatCopyNoData` checks it. At first it left out files with several names;
`test_a_file_with_several_names_keeps_its_mtime_until_it_is_written` failed for either name until they were taken in.

**Why the rest stays.** No call sets a `ctime`, the clock that it comes from has no namespace, and a file cannot be open for writing without a new inode in the upper layer.
[bug-cannot-reopen.md](cannot-reopen.md) has two tries. What remains is to unmount the upper layer after the copies, and to edit its inode tables; every fork would then write
its open files out, and mount twice.

The kernel refuses `copy_file_range` between two kinds of file system. Copying the file's attributes up first was tried on a bare overlay, and still gave `EXDEV`. Only seccomp could
answer the call instead. That would expose every such call to `EINTR` ([KN-15](answered-calls.md)), in new files too, where `EXDEV` is an error that its manual has callers expect.

**Cost.** The first write to a file whose attributes are up takes one more round trip to the daemon, which copies the data itself. Up to 32 MiB of those pages at a time are charged to the
daemon, so a larger file waits for the disk. An unlinked file costs a capture one more call. No format has changed but for the field that [bug-shm-attributes.md](shm-attributes.md) names.

**Attempts to break it.** An independent check reran the first case: the attributes and the `mtime` held, and the rest fails as is said above. An inherited
file of 40 MiB with four names was mapped, changed in mode, renamed, and opened for writing by four threads under four names. Its `mtime`, attribute and bytes
held, every name and the mapping saw a write, and a fork agreed. A set-user-id file with two names kept its mode and `mtime`.

**Also expected to fail,** under `make known`: `test_a_file_keeps_its_mtime_after_thousands_of_other_changes` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).

**Checked again.** This entry shows what a cure would cost, but [does not prove that there is none](../limits-or-bugs.md). So the bug is on the list of known issues.
