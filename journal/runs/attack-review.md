# Attack review

Made by an independent review, from commit 9257a3b: first by reading `jail`, `sandbox`, `process`, `tracee`,
`disk`, `image`, `host`, `wire` and the E2B layer, then by attacking local clusters. It is about Forkyard's own logic. No
kernel bug was looked for. Tests are in `test/attack` unless a package is named.

## Found, seen to work, and fixed
| Attack | What happened | Fix | Test |
|---|---|---|---|
| **A restartable sequence that covers all memory** | The kernel sent the thread to the program's abort handler in place of our trampoline, while seccomp was suspended. `keyctl` returned 0. Any snapshot was enough. | The sequence is ended before each of our calls; a capture's batches run with seccomp on | RseqCannotHijackACapture |
| Another thread turns `syscall` into `jmp .` under the cure | The tracer waited for ever. The sandbox, and the one paused with it, could not be paused | A thread that spends user time in a single call is killed | RewrittenCodeCannotHangTheCure |
| `mremap` of 16 TiB, mostly untouched | The cure read it page by page, and had not finished after 90 s | Over 16 GiB is `ENOMEM` | VastMappingCannotHangTheCure |
| `kill(-1, SIGSTOP)` in a loop | A new command stopped before its `exec`; init waited for it, holding the gate | Such a child is killed after 1 s | StoppingANewCommandCannotHangInit |
| An image whose `/dev/shm` links to `/proc` | A bind of `/proc` without its masks. A linked `/proc` could also be swapped under a restore | Imports drop such links; jails refuse them | ImageCannotRedirectMounts |
| A link to `/`, then a file call on `link/proc` | The daemon removed mount points, and so the mounts | Mount points are known by inode | MountPointsStayPut |
| `prlimit` on init | Allowed, as root has init's uid: a way to wreck a sandbox on demand | Seccomp | InitKeepsItsLimits |
| `PTRACE_TRACEME` in a command | Its first stop was reported as exit code -1 | Stops are not exits | StopIsNoExit |
| A process name that is not UTF-8 | The refusal could not be encoded, and became `Unavailable` | Messages are made valid | NameThatIsNotUTF8SpoilsNoBatch |
| 400 pipes that share one MiB by `tee` | 400 MiB in the daemon, and a pause that could not be resumed | A budget for descriptors | SharedPipePages |
| 160,000 mappings of a long path | All their `smaps` text was held at once | A budget for mappings | LongMappedPaths |
| 64 TiB of empty System V segments | Attached in the daemon, and a pause that could not be resumed | A budget; restored without reserve | VastSegments |
| 90,000 hard links to long symbolic links | 360 MB of targets in a listing and in a capture | Budgets for both | ManyHardLinks |
| A tar with hard links to a file with large attributes | They were counted once and stored for each name | Counted for each name | HardLinksMultiplyNoAttributes |
| `Authorization: Bearer KEY` on a request to a port | The sandbox was handed the API key | It is removed | TokensOpenOneDoor |

## Found by reading, and fixed without first being run
- Egress could reach gateways. They now leave their address in etcd (TestEgress, which also tests the rest of the shield).
- Eight sandboxes could take all of a host's outside connections, and with them every port (`jail`).
- A registry could send the gateway to a metadata server, or claim a configuration of any size.
- A panic on a tracer's thread would end the daemon, and so every sandbox (`tracee`).
- These have **no test**: one capture could spend a pause's whole 5 minutes, failing its group (now 2); two clouds' metadata
  addresses are not link-local; a lease on a memfd could hold a capture for 45 s; one stale file mapped many times could fill the
  scratch disk; message queues and semaphores were outside any budget.

## Tried, and held
Denied calls and socket families; namespaces by `unshare` and `clone3`; reading, tracing, signalling or taking descriptors
from init; sysctls, masked files, devices, whiteouts and overlay attributes; leaving a `chroot`. All again from a restored
process, whose capabilities and descriptors were unchanged, and with `FORKYARD_MAP_LAYERS=1`. Memory, files, locks, System V
objects and signals between siblings. Absolute, relative, magic and racing links, and a FIFO, under file calls and a pause.
Egress to the host, loopback and metadata, and reopening it by a fork, rollback or resume. Every public method without a key;
every port without a certificate; tokens of another sandbox, purpose or generation. 40 requests of extreme values for each
method but the nine that destroy, wait or act on the whole cluster.

Read only: forged process state (no API takes one, and `process` has its own tests), signed URLs, and `mremap` within a memory
file, which holds only bytes of that process's own past. Not covered: cgroup v2, lazyfs's request handling, the peer cache, the
console. What stays open is under "Not defended" in [security.md](../../docs/security.md).

## Two tests that had been changed
**TerminalSurvives** is as strict. It expects the same bytes and exit code, and the size still comes from `stty` in a child.

**The ceiling test was weaker, and hid a wrong answer.** Under a cgroup that was frozen and thawed, `dd if=/dev/zero bs=8M
count=1500` copied `1496+4` blocks and exited 0, and 9 of 800 blocking writes to a pipe came back short. Without the freezes
there were none. A CPU quota would be unnoticed, but lets each sandbox grow on, so the brake still freezes. Each thaw now
happens with the threads under ptrace, which finish their calls as after a capture (`process/thaw.go`). The test reads
`/dev/zero` again, and StallsGoUnnoticed is new.

That test then failed in 3 runs of 11, through a bug in capture itself. A thread stopped just after the kernel has set it to
restart a `write` has 1, the call's number, in `rax`. That was taken for one byte written, and a byte was skipped. With the
check, 24 runs passed and met the case 3 times. My first version held the jail's lock until all threads were mended, which
delayed the next freeze; the second let another goroutine thaw, by when the mender had given up.

With the final code the ceiling test failed once with `EFAULT`, at a load of 240: the hard limit was reached before the brake
acted. It passed the other nine runs that had disk space. A late brake no longer gives a wrong answer ([ceiling](../ceiling.md)).

The fence's freeze is not mended: the warden thaws it, and knows nothing of threads.

## Noisy neighbours
TestOffendersHarmNoNeighbour runs a memory hog, a disk filler, a fork bomb, a spinner on every core and an output flood on each
of two hosts, beside the smoke profile. Each offender gets its error every time, and every answer is right. The disk filler's
first check was wrong: after `ENOSPC`, one write of 8 MiB once found room. It now demands `ENOSPC`, and that 32 MiB be refused.
A second review found that neither version bounded what the disk had taken, so it now also checks that the file is within 1 MiB
over the limit (it was 256.17 MiB in 74 of 74 fills). Why the 8 MiB found room is not known.

    go test ./test/attack -run '^$' -bench Neighbours -benchtime 1x

**The bar of at most double is missed, on a machine that was never idle.** Its 32 cores were shared with other work, at a load
of 104 to 495 in the runs without offenders and 461 to 624 in those with, whose own processes count. Milliseconds, without and with:

| | p50 | p99 | p99 ratio |
|---|---|---|---|
| Group wait, runs 1 and 2 | 2,015, 5,039 | 2,312, 8,399 | 3.6 |
| Runs 3 and 4 | 2,331, 8,951 | 3,061, 10,675 | 3.5 |
| Runs 5 and 6 | 5,143, 7,316 | 5,745, 11,813 | 2.1 |
| read, all runs | 30, 108 | 712, 1,051 | 1.5 |
| edit | 50, 225 | 787, 1,342 | 1.7 |
| grade | 738, 1,875 | 1,663, 5,729 | 3.4 |
| fork 16 | 263, 937 | 2,370, 8,003 | 3.4 |

An earlier set, as loaded, gave group-wait ratios of 4.0, 1.4 and 2.1. No p99 here has 500 samples, and a run has only five groups.
[It was run again on an idle machine](../hogs.md). Two suspects, neither measured then: a spinner takes an equal share of whatever CPU the host
gets, and the daemon and gateway carry an output flood at their own weight, not the offender's.
