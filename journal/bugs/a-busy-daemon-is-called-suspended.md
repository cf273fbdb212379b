# A daemon that was only short of CPU was called suspended

**Ids.** LIM-6. **Found by** the check of 8c5bf625.

**How it showed.** 480 sandboxes resumed on one core, beside a process at nice -10. Nothing was stopped, and 200 of 960 commands were `Interrupted`.

**Cause.** Only one goroutine's beat counted as life. It waited 500 ms for a lock whose holder had been preempted, and as long again for its own turn, while the daemon worked without a break.

**Fix.** While a beat is overdue on a host that is not idle, eight timers and every use of the accounts count as life too, and take no lock for that. A gap of 0.3 s in all of those is a standstill as before, and so is a beat that is 5 s late.
That is the rule that lazyfs has. The rest of a late beat is a wait for cores, so timeouts stop and `max_lost` sees it.

[An earlier try](../standstills.md) was taken out because `timeout 2 program` could then fail for a late daemon, and be scored. So a command that has lost over a second in this way is still `Interrupted` if it ends with 124 or by an alarm.

**Cost.** Any other timer of a program can now fire unreported while a running daemon is up to 5 s late, as it can when neighbours have the cores. `max_lost` covers both.

**Test.** `TestALateBeatOfADaemonThatRunsIsAWantOfCores` in `internal/sandbox/stall`, on a set clock. The tests of real standstills are unchanged.
