# A replay lets a later call overtake a cancelled command

**Ids:** CF-2. [An independent check](../runs/check-of-2c40d0ad.md) found it. It is fixed. What is left, below, is CF-3, which is open and has no marked test yet.

**How it shows.** A caller gives up `sleep 1; printf a >>/log; sleep 100` after 3 s, and then runs `printf b >>/log`. The log has `ab`. After `recover(replay=True)` it has `ba`, and there is no error.
The Go client did the same once without the first `sleep`, on a busy machine.

**Cause.** A replay waits only for the endings that the caller had seen. A cancelled command has none, so it gets none of the time that it had, and none of its output is compared.
The manual says so of background jobs, but this caller never asked for one.

**Its kind.** A caller can go on from a command that has not ended in two ways, and a replay kept to neither.

| The caller | Options | Now |
|---|---|---|
| Gave up waiting for the end: it cancelled the call, or a `wait` for a job, or met a fault | Waiting as long as it did proves nothing, since a replay has a quarter of the cores. | `Diverged`, once another change has begun. Seeing the end first, or a save, settles it. |
| Went on when it saw some output, as a server's "ready" | `Diverged` would refuse every rollout that starts a server in that way. | The handle notes the length and checksum of what its caller had been given, and the replay waits for that and compares it. |

The output must come within four times what it first took, and the recovery's `queue`. Otherwise a line that is one digit shorter would hang the replay.
We also found that the 4,097th ending pushed the oldest out with no notice, so that a replay would not wait for it. The calls that depend on it are now forgotten with it.

**What is left.** Reads and think time are not replayed. So a caller that sleeps, or polls a file, until a background job has got somewhere can still overtake that job. An independent check showed that with a polled file.
`Diverged` after any read beside a job would refuse most rollouts that have a server, and would still miss jobs that a shell has started with `&`. The cure is to remember reads, and to repeat each until it gives the same answer.

**Tests.** `test_no_call_overtakes_a_command_whose_caller_gave_up` and the three after it, and two cases of `TestRecover`. They replace two tests which required that a cancelled command be replayed.
