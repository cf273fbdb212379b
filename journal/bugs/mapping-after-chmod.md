# A shared mapping kept old bytes if a `chmod` came before the first write

**Status.** What is left has no cure: [stubs-at-exec.md](../stubs-at-exec.md#what-is-left).

**Ids.** KN-16, and the second half of DSK-10. It is open for a descriptor in flight, under a debugger, and after thousands of other changes.

**Found by** our own tests; the review of 20b9ba7 listed it.

**How it showed.** In a fork, a program mapped an inherited file, and another changed its mode or name and then rewrote it. The mapping showed the old
bytes. For an empty file it gave `SIGBUS`.

**Cause.** Once a file's attributes are up, a first write that has no data to copy neither seeks nor lists in the original, so lazyfs never heard of
it.

**Fix.** Every copy-up asks for the original's attributes. So lazyfs keeps the kernel from caching those of a file whose attributes alone have been
copied up, and announces the request of a thread that opens it for writing (`lazyfs/watch.go`). That holds for readers who come after the `chmod` too,
which copying the data at the `chmod` would have missed.

Files are shared between sandboxes, and each `stat` of a watched one is a request. So only the latest 4,096 are watched. Watching each until its
sandbox has gone would be exact, but one `chmod -R /` would slow all of a host.

A descriptor in flight belongs to no process, so there is no table in which to replace it. It would have to be taken from its socket and sent again, with all that is queued behind it and in its sender's name.
That would lose messages if it failed halfway, and would have to search every socket at each first write. It was not built.

**Test.** `TestSandbox/ReadersSeeWritesThatCopyNoData`, and two tests in [test_files.py](../../sdk/python/tests/bugs/test_files.py) that failed before.
Expected to fail there, run by `make known`: `test_a_mapping_shows_a_write_in_rarer_cases`.

**Cost.** A `stat` or an `open` of a watched file takes a round trip to lazyfs or two, in every sandbox of the host that has that file. On a machine
at a load of 350, `os.stat` took 61 to 104 us against 4 to 6, and opening and reading a small file 290 to 760 us against 16 to 23.

**Attempts to break it.** An independent review ran 144 combinations of a change (mode, owner, times, attribute, rename, link, rename
of the directory) before or after the mapping, a kind of write, and one name or two, in a fork and with a park or a pause between. All showed the new
bytes.

**Also expected to fail,** under `make known`: both rows of `test_a_later_mapping_shows_a_write_that_was_made_under_a_debugger` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).
A traced process cannot be stopped, and so cannot be given a new descriptor ([KN-17](first-write-hurts-readers.md)).

**Checked again.** This entry shows what a cure would cost, but [does not prove that there is none](../limits-or-bugs.md). So the bug is on the list of known issues.
