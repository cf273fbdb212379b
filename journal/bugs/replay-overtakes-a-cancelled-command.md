# A replay lets a later call overtake a cancelled command

**Ids:** CF-2. [An independent check](../runs/check-of-2c40d0ad.md) found it. It is fixed. So is CF-3, but for [what is left](#what-is-left).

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

**Tests.** `test_no_call_overtakes_a_command_whose_caller_gave_up` and the three after it, and two cases of `TestRecover`. They replace two tests which required that a cancelled command be replayed.

## A polled file (CF-3)
A caller started `sleep 2; echo a >>/l`, polled `read("/l")` until the file existed, and appended `b`. The replay made no reads, and left `b` before `a`.

| Option | |
|---|---|
| `Diverged` after any read beside a job | It would refuse most rollouts that have a server, and miss jobs that a shell has started with `&`. |
| Wait for the last answer of each poll | A lock file is missing both before a job and after it, so the replay would not wait at all. |
| Accept a file that begins with what was read, as for output | An empty file begins every file, and files can shrink. |
| **Repeat each read until it gives each of its answers, in order** | Taken. An answer that is the same as the last since the caller's last change is not remembered. |

A handle keeps a length and a checksum for each of 1,024 reads, and for a `stat` or a listing leaves out times and the sizes of directories. `NotFound` and `Invalid` are answers too. A tar has times all through it, so `ReadArchive` refuses a replay.
The replay polls through a handle of its own. Otherwise the new sandbox's handle would remember answers that no caller has seen, and a second replay would wait for them.

**Cost.** A replay that misses a passing state of a file is `Diverged`, although it might have ended in the same state, and only after `queue`. How often real rollouts meet that has not been measured.

**Tests.** `test_a_replay_waits_for_the_file_that_its_caller_had_seen` and the three after it, and two cases of `TestRecover`.

## A caller that only sleeps (CF-3)
A caller started `sleep 2; printf a >>/log`, slept, and appended `b`. The replay repeated a second of that wait, and left `ba`. Polling `commands` or a file's time had the same effect.

| Option | |
|---|---|
| Repeat every wait in full | A replay would take as long as the model had thought, in every rollout. |
| Repeat it while the sandbox has more threads than at the start | An idle server would cost every wait, and a job that ends would hide one that begins. |
| **Repeat it while a program has work, or a timer in it** | Taken. The host already asks that for a job that it has displaced, and `Target.await_jobs_us` lets a listing of commands wait for it. |

**Cost.** Beside a server with a periodic timer, a replay repeats each wait for up to `queue` or a minute. A host of 0.3.0 does not wait.
Nor does a sandbox with `still_between_calls`. At first it did, which gave a parked job time that it had never had (VCL-2, found by the check of 36cb4229).
The same check found that the first wait reached back over a rollback (VCL-6), and that one which began at a command's own snapshot was skipped (VCL-7). Both are fixed.

**Tests.** `test_replay_of_jobs.py` and `TestAReplayKeepsCallsAndJobsInOrder`.

## What is left
Waiting as long proves nothing, so a job that is slower in the replay can still be overtaken. So can one that the caller had slept for longer than `queue` and a minute.
The first wait after a pause or another's save is not repeated, as the client does not know how much of it came after the save.
`test_a_replay_waits_for_a_job_that_the_save_has_caught` is expected to fail for that.
