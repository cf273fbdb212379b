# The first write to an inherited file failed with `EINTR` when a signal came

**Status.** KN-6 and BL-8 are fixed from level 2 on, by stubs that make the call again: [stubs-at-exec.md](../stubs-at-exec.md). The tests that are called expected failures below now pass.

**Ids.** KN-6, BL-8. It is fixed for the thread that copies and for one that opens the file later in that copy. It is open for a traced thread, for the child of a `vfork` that has to wait at the gate,
and for threads that begin to open one file at the same moment. **Found by** our own tests; the review of 20b9ba7 listed it.

**How it showed.** In a fork, a program with a handler for `SIGCHLD` that lacks `SA_RESTART` started short children and opened inherited
files for writing. About 140 of 200 opens failed, and none in the parent.

**Cause.** Any handled signal aborts overlayfs's copy, which our own round trips make long. Only timers' signals were kept away, for small
files, by stopping the whole sandbox.

**Fix.** A thread that handles any signal is stopped for a moment when its copy begins. It makes the call again in a stub, with those
signals blocked, and the stub unblocks them. So it holds for any signal, sender and size of file, and nothing is traced or stopped during
the copy.

A thread that waits for *another* thread's copy sleeps in overlayfs, and was never reported to us. But it asks for the original's attributes
first. So while a file is being copied lazyfs lets nobody cache those, hears of that thread, and it gets the stub too (`lazyfs/watch.go`).

A first write that gave way to another stop, such as a capture or the thaw of a hold, still failed if a signal came meanwhile: the check of
the promises saw that once. The aborted copy returns `ERESTARTSYS`, which a handler turns into `EINTR`. Such a thread is now noted, and its
call always restarts. `TestSandbox/ASignalDuringAStopFailsNoFirstWrite` failed 4 times of 4 without that.

Neither attempt reaches a traced thread, which we cannot stop, nor a waiter that came before lazyfs heard of the copy, or that only changes
the file's name or attributes. The daemon could make a traced thread's copy if its first try could be called off, but overlayfs ignores an
error of the seek, which is all that it asks before it copies the data. A waiter asks nothing of lazyfs but attributes that are cached, so hearing
of every one means caching none: each `stat` of any inherited file would take 15 times as long ([bug-mapping-after-chmod.md](mapping-after-chmod.md)).

**Test.** `TestSandbox/SignalsFailNoFirstWrite`: `open` and `truncate` under `SIGUSR1` from another process, for a file of 64 MiB too.
Without the fix all eleven opens failed. `AMoveDuringAFirstWriteKeepsTheSignalMask` captures a thread that is in the stub.
`test_a_signal_fails_no_thread_that_waits_for_anothers_first_write` failed before the second fix. Its form for CI,
`SignalsFailNoThreadThatWaitsForAFirstWrite`, fails with that fix undone. Expected to fail, in
[test_files.py](../../sdk/python/tests/bugs/test_files.py), run by `make known`: `test_a_signal_fails_no_first_write_of_a_traced_thread` and
`test_a_signal_fails_no_thread_that_begins_a_first_write_with_another`.
So is `test_a_signal_fails_no_chmod_that_waits_for_anothers_first_write` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).
So is `test_a_signal_fails_no_first_write_in_a_vfork_that_meets_another`, in the same file: such a child goes without the stub after 0.2 s at the gate, whose holder may be waiting for its parent. A capture holds the same gate, and has no test of its own.
So is `test_a_signal_fails_no_thread_that_comes_late_to_a_slow_first_write` in [test_slowness.py](../../sdk/python/tests/bugs/test_slowness.py): lazyfs watches a file for only as long as a copy at 16 MiB/s would take, and a second more.

**Cost.** Shells and Python handle signals, so each of their first writes to an inherited file takes a second round trip and a short stop of
that thread. The process gets one more page. On a machine at a load of 110, opening 300 files of 10 KiB took a median of 3.0 to 3.2 ms,
against 1.7 to 1.8 ms for 300 others in turn with them and with signals blocked (three runs). For a second or more after a copy begins, each
`stat` of that file is a request to lazyfs.

**Attempts to break it.** An independent review ran `open`, `truncate`, `rename`, `link`, `chmod` and `setxattr` on 120
inherited files under 5,000 `SIGCHLD` a second, and snapshotted and paused a thread that was copying 30 files of 20 MB under `SIGUSR1`. No
call failed, and its mask stayed empty. After the two later fixes another had one thread open 300 files under a signal every
0.3 ms, through eight snapshots and parks, which held. With three threads that opened the same files at the same moment, over 30 of the
first 170 opens failed.

## During an outage of the store (BL-8)
**Who found it.** An independent check's `make promises` on 8c4e5a2, with seed 417263.

**How it showed.** `first_writes` got `EINTR` once, during an outage of 30 s. That program has one thread, is not traced, and handles `SIGCHLD`. Its command was `Interrupted`, so nothing was scored.

**Cause.** Overlayfs ignores the error with which we call a copy off, and notices the stop only once it has read the start of the file. In an outage that outlasted our wait of 10 s. The thread was let go
with its copy still to be aborted, and a signal that had come meanwhile made that `EINTR`.

**Fix.** After those 10 s we wait on, for as long as nobody else wants the gate, and then have the call restart (`restartLate`).

**What is left.** If somebody does want the gate, as a capture, a thaw or another thread's first write does, we give up as before: keeping them out for a whole outage would be worse. Reading the start of the file
before the copy is announced would cover that. But every first write would then need the chunk cache, or the store, even for a file that is in the page cache.

**Test.** `test_a_signal_fails_no_first_write_that_waits_out_an_outage_of_the_store` in [test_slowness.py](../../sdk/python/tests/bugs/test_slowness.py), run by `make known`, failed twice of twice without the fix.
For CI, `TestASignalFailsNoCopyUpThatStopsLate` and `TestACopyUpThatDoesNotStopKeepsNoCallOut`. `test_a_signal_fails_no_first_write_that_is_captured_in_an_outage_of_the_store` is **expected to fail**.

**Cost.** One thread of the daemon for each such sandbox, which looks every 20 ms until the outage ends. Whoever wants the gate waits up to that much longer.

**Attempts to break it.** An independent check took the store away for 25 s under first writes to plain, mapped, sparse and changed files. All opened, where three of the four had failed before the fix, and a command, a file call, a kill and a destroy 13 s in were not held up.
With a pause at that point the call still got `EINTR`, as is said above.
