# A daemon that stood still for 7 s was killed

**Ids:** HS-1. **Found by** the independent check of afa1f0ce.

**How it showed.** After `SIGSTOP` for 7 s every sandbox was lost, although the warden had frozen them in time.

**Cause.** The timer that keeps rule 5 when the warden cannot run was the daemon's, and only its owner can call one off.

**Fix.** The timer belongs to a fourth process, the *backstop*. It has the daemon's deadlines, and rests from the warden's word that the sandboxes are frozen until the warden is about to thaw them.
The timer kills the backstop, which closes a pipe, at which the kernel kills the daemon. So no process has to run for that. The warden's log now names this cause. The backstop locks its code in memory.

**Options.** In the warden, the timer would end a host whose warden alone stands still, which costs nothing today. A timerfd can be shared, but sends no signal. A longer `Grace` breaks rule 5.

**Cost.** One more small process for each host, and a round trip to it before each thaw. A backstop that alone stands still for 6 s ends its host.

**What remains.** If the warden stands still with the daemon, as when the whole machine is paused, nobody has frozen the sandboxes. They are killed 1.5 s after the term, as before.

**Test.** `TestAStoppedDaemonLivesOnceItsSandboxesAreFrozen`; without the fix its daemon is killed, as in `TestKernelKillsAStoppedDaemonWhoseWardenIsSilent`, which now also stops the backstop.
`test/model/fence.pml` shows that no sandbox outlives the grace and no frozen host is killed, and catches four broken variants.
