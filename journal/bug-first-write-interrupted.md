# The first write to an inherited file failed with `EINTR` when a signal came

**Ids.** KN-6

**How it showed.** In a fork, a program with a handler for `SIGCHLD` that lacks `SA_RESTART` started short children and opened inherited
files for writing. About 140 of 200 opens failed, and none in the parent.

**Cause.** Any handled signal aborts overlayfs's copy, which our own round trips make long. Only timers' signals were kept away, for small
files, by stopping the whole sandbox.

**Fix.** A thread that handles any signal is stopped for a moment when its copy begins. It makes the call again in a stub, with those
signals blocked, and the stub unblocks them. So it holds for any signal, sender and size of file, and nothing is traced or stopped during
the copy. Still open: a thread that waits for *another* thread's copy of the same file is never reported to us, and a traced thread cannot
be stopped. Their signals can still give `EINTR`.

**Test.** `TestSandbox/SignalsFailNoFirstWrite`: `open` and `truncate` under `SIGUSR1` from another process, for a file of 64 MiB too.
Without the fix all eleven opens failed. `AMoveDuringAFirstWriteKeepsTheSignalMask` captures a thread that is in the stub.

**Cost.** Shells and Python handle signals, so each of their first writes to an inherited file takes a second round trip and a short stop of
that thread. The process gets one more page.

**Attempts to break it.** Nobody who did not write the fix has tried yet.
