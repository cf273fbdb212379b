# An independent check of /proc's text, alarms, group records and the rest

The check was independent of the work on the code. It found five differences, three of them new wrong answers. Those three have ended.

## What the trials found
Scripts ran outside a sandbox, in one that was left alone, and in one that was forked or paused about every second.

| Id | What | Ending |
|---|---|---|
| CK-1 | `cp` and `install` refused `/proc/PID/maps` and `mountinfo`, as "replaced while being copied". | [Fixed](../bugs/fdinfo-numbers.md), and tried again |
| CK-2 | A program that read its own `maps` by pid was shown a buffer of the stub, and got `SIGSEGV` there. | The same |
| CK-3 | With alarms put off, `timeout 2 sleep 3` exited with 0, and `alarm(2)` missed `sleep(5)`. That was 6 of 9 tries on a busy host, and none outside. | [The delay was taken out](../own-timers.md). Not tried again. |
| CK-4 | After a capture, `pthread_cancel` of a thread in a half-done `recv(MSG_WAITALL)` skips its cleanup handlers, if it was built with `-fexceptions`. We infer that the stub cannot be unwound. Older builds were not tried. | Open |
| CK-5 | 4 of 15 pauses by label with a short deadline blamed a healthy etcd, in place of naming the unsaved. | Fixed. Not tried again. |

Smaller, and left: a copy of `/proc`'s text is open for writing by `F_GETFL`, and gives `epoll` no first event. After a fork its `fstat` differs from its path's `stat`.
A `recv` under `SO_RCVLOWAT` that a capture has met returns only the minimum.

## What found nothing
- **The text of /proc:** gdb and `gcore`, AddressSanitizer, Java, Node, psutil, `findmnt`, `df`, `mountpoint`, `pmap` and `tar`.
- **Half-done TCP transfers** with an end, a shutdown, a reset or a timeout, through 35 moves.
- **Saves** after pauses that were cut short, holds, a store that refused writes and a rollback.
- **Group records:** 5 times 36 siblings made 700 lone calls beside 16 pauses of all. Times to live were right across a snapshot, a renewal and a pause.
- **25 s without etcd,** for new, idle and just resumed sandboxes, files, the CLI and a new client.
- **Images by reference, and `host --join`** on one machine.
- **On their branches:** the parallel restorer (16 processes of 9 threads that check their own state, and pools), the gateway's stream to hosts, and warm branches (48 generations of random changes to files).

**Not tried:** Go programs, Chromium and sshd; Python's stream; salvage; compressed offloads; leaving a hung gateway.

## The promises
[Two runs](promise-runs.md) played 13 of the 45 scenes whole, without the programs in the load. They shared five cores with the trials, on a machine at a load of up to 290.
They showed no wrong byte and no lost save. `expiry` and P94 to P96 held. The second reached its end, so P6, P34 and P65 were judged, and held.
Of the scenes that [the last check](check-of-the-cures.md) owed, "large directories" was not run, and "refusals and boundaries" was cut short.

P55 broke as a sandbox that filled its own memory was `Interrupted`. So were 41 calls to others in that minute, and a host logged that its disk did not answer.
We take that, and the one read of P56, for real stalls of a shared disk. The record has no causes for commands, so only a run on an idle machine can show it.

## The changed tests
They were read up to c6533587, and are as strict as before, with these exceptions.

| Test | What it no longer asked | Now |
|---|---|---|
| `TestDrainOfARestartedHost`, `TestRetries` | A fork or a drain just after a crash of the daemon alone | The former has that too. The latter has not, so no such fork leaves the choice of host to the gateway. |
| The scene "programs through a fence and a drain" | A fence: it was unchanged, but an outage of etcd no longer makes one | It takes the store away too |
| `gradeThroughEtcdOutage` | It has a second excuse, the store's outage, which may hide the plant "a fence that is not reported" | That plant has not been run since |
| The row P28 | That sandboxes freeze and thaw. P94 asks more while the store is there. | No row says it of an outage of both |
