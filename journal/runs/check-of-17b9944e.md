# A check of 17b9944e: several containers, replays, the pager and vectors

**Result.** No call returned a wrong byte of memory or files, no acknowledged save was lost, and no sandbox went back silently.
The check found one likely wrong answer, which was fixed at once, and two unlikely ones, which were left open. **The fixes came after the last run, and were only read.**

The checker had written none of the code, and used the Python SDK as the manual describes it. The cluster had two hosts with a lease of 10 s and one etcd member.
It ran at the lowest priority on two cores of a machine whose load was 90 to 270. The first cases of containers ran on a development build from a few commits earlier.

## Finds
| What happened | State |
|---|---|
| A sandbox from a compose file that had no snapshot came back from `recover` or `resume` with its services never started. It took commands, and `curl` to a service exited with 7, with no error or hint. Every replay was `Diverged`. | Fixed in 5976a784, where `create` ends with a save |
| An `env_file` or `.env` in Latin-1 was retried until the client's patience ended, and was then `Unavailable`. | Fixed in 5976a784 |
| e2837994 charged a daemon that was up to 5 s late as a wait for cores, which raises nothing. Page faults and each `exec` wait for that daemon, so a program's own timer could fire where the command had been `Interrupted`. This was read, and not reproduced. | Taken out in 2a0ae193. The commit's change to the cache stays, and looks safe. |
| A caller started `sleep 2; echo a >>/l`, polled `read("/l")` until the file existed, and then appended `b`. A replay succeeded, and left `b` before `a`. | Fixed later: [CF-3](../bugs/replay-overtakes-a-cancelled-command.md#a-polled-file-cf-3) |
| `lost_calls` listed a command that was saved. | Fixed later: [CF-4](../bugs/retried-call-listed-as-lost.md), and below |
| A loop of recoveries never ended. | Fixed later: [CF-5](../bugs/recovery-loops.md), and below |
| A compose file of 50 bytes in which a mapping merges itself cost the gateway 8.8 s of CPU before it was `Invalid`. | Fixed later: [CF-6](../bugs/yaml-merges-itself.md) |
| The errors of a `create` whose host is lost say that `resume` returns the sandbox, which `create` has destroyed. An unknown `user` is refused without the service's name. | Left as they are. The guide now says to create the sandbox again. |

CF-7 has no marked test yet.

### CF-4: `lost_calls` lists a saved command
The gateway was killed as a command began, and the client's retry returned its result. Two pauses then saved the sandbox. After a crash of the daemon, the recovered sandbox had the command's write, and `lost_calls` had the command too. That happened once.

The cause was read from `History.losses`. A repeat gets no number from the host, and only a snapshot makes a handle forget its calls. The code knows that it cannot tell whether the save has such a call, and it refuses a replay, but it lists the call like any other.
A host could give a repeat the number of the first try. The Go client was not tried.

### CF-5: a loop of recoveries never ends
A snapshot of a sandbox with busy services took 4.7 s, and the next command was `Interrupted`, as "its clocks ran while it was stopped for a slow snapshot". The caller then recovered the sandbox and read a file, and repeated both after each `Interrupted` or `SandboxLost`.
Five and a half minutes later, long after the last fault, it was still making new sandboxes from that snapshot.

The errors inside the loop were not recorded, so the cause is inferred: the snapshot has the fault flag, each new sandbox inherits it, and so its first read or command is `Interrupted`. The example in the SDK's reference had a loop of that shape, and now gives up after four attempts.
`recover` could say that the saved state is flagged. Sandboxes of several containers are the likeliest to meet this, as they always have background jobs.

## What held
The moves were a snapshot, a fork, a park, a pause, a rollback and `recover`.

| What was tried | Result |
|---|---|
| Two services with full TCP and Unix streams in both directions, UDP, short connections, one SQLite database in WAL mode, and a shared mapping on a volume | Right after two rounds of the moves, and in the runs below |
| Writes to a volume's files while another container has them open, mapped or locked through a read-only mount | The reader saw every write, and kept its locks, after each move. |
| A waiter for `flock`, `tail -f`, and a renamed working directory, each across two containers | Right in the parent and in a fork |
| A FIFO, a deleted file, a datagram socket, an unaccepted connection and a passed descriptor, each shared by two containers | Refused by name, as documented |
| `restart: always` after each move and during its delay; `on-failure:2` across pauses and forks | Each restarted once, and the count was kept. |
| Variables, `/tmp`, `/dev/shm`, System V memory, loopback and abstract sockets, also with `network_mode` `none` and `service:` | Separate at the start, in a fork and after a pause |
| `grade` with paths in a container, in a volume and in a sidecar, and from and to an ordinary snapshot; links and `..` toward another container | Right, and nothing crossed. |
| A service that prints 20 MiB for each request; a renamed parent of a mount point; a changed `/etc/hosts` | Right after each move |
| 14 other settings, such as nested volumes, `tty`, aliases and 16 containers | As documented |
| 28 unusual or malformed files: a BOM, CRLF, UTF-16, anchors that expand hugely, and cycles of five kinds | Read rightly or `Invalid`, but for the finds above |
| A killed daemon, then `resume(salvaged=True)` | The latest files of both containers and the volume were kept. |
| Replays with shells, input and file calls in two containers, a timeout, a cancelled command, and output that the caller had waited for | The same state, or `Diverged` |
| Two processes with 47 MiB of mixed pages each, which they change, discard, remap and check from three threads, in three siblings | No wrong page in 113 random moves, of which 37 were offloads. The others included cold resumes. |
| C++ streams and static and dynamic musl, with vectors of 70 MiB, across parks and forks and one offload; the C++ program also with signals, bad vectors and thread cancellation | Right |

## A record under faults
Ten rollouts ran at once, half of them in the sandbox with the two services. Four used `recover(replay=True)`, and the others plain `recover` or `resume`. Each checked every answer against a model of its calls. The store was one MinIO server.
The faults were kills of a host, its daemon or the gateway, and stops of a host (4 and 20 s), a daemon (42 s), etcd (8 to 20 s) and the store (8 to 30 s).

| Seed | Seconds | Faults | Calls sent | Calls that raised `SandboxLost` or `Interrupted` | Found |
|---|---|---|---|---|---|
| 11 | 300 | 12 | 1,736 | 22 | Nothing. `fsck` then found nothing missing or damaged. |
| 12 | 180 | 11 | 962 | 24 | CF-4 and CF-5. The second kept the run from ending, so no `fsck` followed. |

In each run one more rollout lost its host during its setup, which the checker does not retry. The first run's first two faults of a host caused no loss, and may have met no sandbox.

| Promise | How it was checked | Result |
|---|---|---|
| No wrong byte, and each command runs once | Every answer against the model, and the services' own checks | Held |
| No lost save | After each loss, the state has all that the last acknowledged snapshot or pause had. | Held |
| No silent rollback | Every command prints all the earlier ones' writes. | Held |
| No second copy | After a `resume`, or a `recover` with a network, only one process with the rollout's name is running. | Held. It was sampled only then. |
| Only a fault of a host causes a loss | The times of the losses against those of the faults | Held. None followed a fault of etcd, the store or the gateway alone. |

Beside the second run, 50 sandboxes were created from a compose file with dependencies. In 39, each service had started exactly once. The other 11 raised `SandboxLost`, and nothing was left behind.

## Changes to tests
These were read, and not run.

| Change | Is it as strict? |
|---|---|
| cc64e81e and f36ca7de: a background job's lost time | **Yes.** Waits for cores no longer excuse a failed job after the fence. The control accepts such waits, but must still pass. |
| cc64e81e: a listing is bounded in bytes | **Yes,** for bytes. It no longer requires the refusal within E2B's minute. |
| cc64e81e: a checkpoint of verifiers goes on in a fork | **No.** Its assertions are the same, but the harness now waits for the restore. So the test avoids a race that users can meet, in which the rollout starts afresh. That is now CF-7, which is known only from that test. |
| 0b763ff0, 2b032e7e and 1047c4fb: a restore test's roles call no host of the backup | **Stricter for hosts and gateways,** as it now proves that the listed hosts were not suspects. Its five attempts repeat only a run that showed nothing, and never a failure. **Weaker for the janitor,** which now runs only in two short spells. The test before it still covers a janitor's reminders. |
| 2b032e7e: tests of the memory limit | **Stricter.** The lost quotes had killed a worker with an exception, so the tests had passed for the wrong reason. |
| `test_recover.py` and `recover_test.go` | **Stricter.** The cases that required a cancelled command to be replayed had pinned CF-2. Their replacements require `Diverged` and its reason, in more orders. |
| `pinned_test.go` | **Yes.** Only the hash of routines that no capture depends on has changed, and the frozen ones are the same. |
| `stock_test.go` | **Stricter.** It no longer stops the janitor to help the salvage. Its result may now depend on how fast an emulated daemon restarts (RK-3). |

## The manual
The README and seven guides were read against what the runs showed. The commands for deploying and for backups were not run.

| Page | What was wrong or hard to follow |
|---|---|
| README | It listed two bugs that are fixed (US-7 and CF-2). Its wait for `env` never ended if `up` failed. |
| The SDK's reference | The loop of recoveries had no bound, `lost_calls` was said to be exact, and "think time" was not explained. |
| Compose | A failing health check with 2 retries at 100 ms took 60 s, which "as long as Docker would give" did not suggest. `create` refuses `mounts=`. A service within its own `mem_limit` was killed for another's memory. A volume named `v` was refused. A lost host during `create` was not mentioned, and the sentence on `FROM` was unclear. |
| Scoring | "So does", "the first two" and `or_files_only` did not say what they referred to. A new fork can be `Interrupted` again. |
| Lost time | The page did not point to where its terms, such as "sticky pause", are defined. |
| Preemption | It asked for a short lease, and gave neither the reason nor the default. |
| Deploy | It said that a directory is no store, and then used one. The sentence on `proc_mem.force_override` did not say what to do. |
| Backup | "A test deletes nothing" left out OT-1. |
| Training | It did not mention compose files. |

## Not reached
- The final code, with the fixes above and the changes to scheduling that followed 17b9944e.
- Network partitions, replicated etcd or storage, and `make promises`.
- A cold cache, egress, built images, PostgreSQL, the providers and the Go client, each with several containers.
- Whether large vectors are admitted on a small host. Only their results were checked.
