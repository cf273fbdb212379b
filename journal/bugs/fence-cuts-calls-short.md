# The fence cut system calls short

**Ids:** KN-1, and KN-26 for fences. **Found** before 20b9ba7, whose review listed it.

**How it showed.** `python3 -uc 'print("x"*999999)' | slow-reader | wc -c` printed 65537 and exited with 0, after a fence of 0.06 s. A background job
got that after a fence of any length.

**Cause.** The freezer ends a call as a signal does. `HideFreeze` restarts such calls, but the warden thawed the group of all sandboxes without it.

**Fix.** After each freeze the warden asks the daemon to take over, and does not thaw before it has. The daemon freezes each jail by itself, whatever excuse
that has. Once the warden has thawed, it lets them go through `HideFreeze`, a bounded number at a time. The renewal waits for none of this, and since the
warden begins the exchange, a fence that closes just before a renewal is covered too.

A capture, a restore or a copy-up holds the gate that `HideFreeze` needs. One that has every thread now says so, and the thaw goes ahead under it. One
that a fence meets halfway catches the remaining threads itself. If a thread still cannot be caught, as under a debugger, or a jail cannot be frozen within 5 s, the sandbox's running
commands and its next one are `Interrupted`.

A sibling turned up: a freeze that failed, as for one traced process, did not restart the writes that it had cut short in the others. It does now.

**Test.** `TestABackgroundJobCannotTellAFence` (test/e2e), `TestFreezesCutNoCallShort` (sandbox) and `TestThawsOnlyOnceTheDaemonHasTakenOver` (warden). Without
the takeover the first counted 65536 bytes. So did `AFenceDuringACapture` and `ARefusedCapture`, each without its part of the fix.

**Cost.** After a fence each sandbox's threads are stopped once, and that time is charged as `fence`. Warden and daemon exchange three new messages; they are
always the same binary.

The mark for the next command was at first not saved, so that a pause or a fork lost it. It is now one of the [marks](background-time.md) of the command table.
`TestACallThatAFenceCutShortIsReportedAfterAPause` was the expected failure for that, and is a plain test.

**Attempts to break it.** An independent review tried three fences in a row over background jobs blocked in `write`, `writev`, Unix and TCP `send`,
`MSG_WAITALL`, `epoll_wait`, `sigtimedwait`, `semop`, a terminal write, `sendfile`, 100 writing threads, a `vfork` and `getrandom`; in a plain sandbox, one whose capture had been
refused, and three forks. No call was cut short. We ran `TestFreezesCutNoCallShort` on cgroup v2 as well, in the guest with Linux 6.12, and
three fences over 120 forks in blocked writes, eight of which were being snapshotted or parked.
