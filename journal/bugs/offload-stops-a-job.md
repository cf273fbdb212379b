# An offload to a slow disk stopped a job for seconds, and nobody was told

**Ids.** PAG-2. **Found by** the check of 8c5bf625.

**How it showed.** A server with 600 MiB ticked twice a second, and gave up if it stood still for 5 s. A full host offloaded it to a disk of 20 MiB/s, which took 11 s. The next command found it dead, and raised nothing.

**Cause.** An offload ignored the sandbox's timers, lasted until all pages were stored, and counted as a pause, which marks no job. Unlike a park, it cannot put the clocks back.

**Fix.** An offload that has lasted half a second ends as soon as a sleep is over, a timerfd has expired or a signal is waiting. It frees what it has stored by then.
The policy takes that as it does a sandbox that was not idle: it parks the sandbox, which hides the time, or tries again later.
One of under 64 MiB goes on unless the disk is slow, because it is then waiting for a core, as the program would.
If a slow disk keeps an offload going for over a second past a timer, the jobs are marked. That covers one write that hangs, and an offload that a caller has asked for, which never ends early.

The stop that drops workers' copies already sets its sandbox back by all of its time. The one that counts memory against the limit does not wait for the disk.

**Cost.** A large sandbox with a frequent timer is offloaded in parts, or is parked.

**Tests.** `TestAnOffloadToASlowDiskGivesWayToATimer` and `TestASlowOffloadMarksAJobWhoseTimerFellDue` in `internal/sandbox`, with a sleep, an alarm and a timerfd each. They failed without the fix.
