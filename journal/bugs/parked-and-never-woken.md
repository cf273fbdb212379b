# A parked sandbox with a running command never woke

**Ids:** ST-2, HO-4. **Found by** the review of 20b9ba7.

**How it showed.** A client and server on loopback, a terminal read with `VTIME`, or a command waiting for an HTTP answer was parked, stayed so on an empty host, and
ended as `CommandTimeout`.

**Cause.** A park set its alarm from the programs' own timers. These waited for one of the kernel's, or for a connection that the park had just reset.

**Fix.** A sandbox has no time to sleep if a TCP socket is connecting, has bytes on their way, or has heard anything since it was seen to be idle; if a thread reads a
terminal with `VTIME` or waits for a lease; or if it has an outside connection. It is then not parked as idle, and after any other park it asks to wake at once. If the
park reset a connection, its running commands are `Interrupted`. For timers that nobody has thought of, a sandbox with a running command
wakes within 4 s while a call waits for it.

**Test.** `TestAParkedCommandWakes` (sandbox). Without the fix every case stayed parked.

**Cost.** A command that sleeps for long is woken every 4 s if the host keeps parking it. Up to 4 s that a command loses to an unknown timer count against its
timeout. A sandbox whose loopback connection is full is never parked as idle. The policy does not prefer sandboxes without connections.

**Attempts to break it.** An independent review tried `TCP_CORK`, `SO_SNDTIMEO`, `accept` with `SO_RCVTIMEO`, a lingering `close`, `TCP_DEFER_ACCEPT`, `VTIME` with
`readv` and `semtimedop`, in commands and background jobs. Those held. **One did not:** a loopback connection with a full window and `TCP_USER_TIMEOUT` times out in 4 s, and after a park had not in 20.
That sandbox does wake: it is [another bug](backlog-crosses-at-a-restore.md), which has been fixed since.

**A thread that exits just before the freeze.** In one run of CI, a sandbox that ran `while sleep 0.3; do ...; done` got no periodic save for a minute.
The capture judges each thread that it has stopped against an earlier look. If `sleep` exits after its shell has been stopped in `wait4`, only the shell is left to judge, and it seems to wait for ever.
A park uses the same answer, so by reading it could leave such a job standing until the next call. 0.2.0 has the same code.
The capture now also counts the threads that were asleep, and reports work if one is missing. With twelve such loops around `sleep 0.003` for 28 s, three went unsaved for 9 s before the change, and none after it.
That was one run each, and the machine was busier in the first.

**A second reading found three more of the kind,** each of them an event that comes after we have stopped the thread that it would have roused.
The count left out a child that was stopped when it was killed. An alarm that fired during the freeze left a pending signal and no deadline, and a timerfd left only its ticks. In all three the sandbox seemed to wait for ever.
The capture now looks for each thread by its id, and reports work for a signal that was not pending at the earlier look and for any timerfd with unread ticks.
A sandbox that never reads such a timerfd is therefore not parked as idle.
`TestAnExitAfterTheLookIsWork` and `TestATimerThatFiresInTheFreezeIsWork` (process) force the order. All four cases failed without the count, and three with it.
