# A check of 2713ecba: execs, wakes, sleepers and replayed reads

**Result.** No call returned a wrong byte, and no acknowledged save was lost. **A program with threads was killed, with no error, if it ran `exec` just after a restore.** That bug is older than these changes, and is fixed.
The changes since 2b7b2049 brought three regressions, of which one is fixed. The checker had written none of the code, but wrote both fixes, and **nobody else had checked those when this was written.**

Several runs shared 14 cores at any time, so the times are those of a crowded machine.

## Finds
| Id | What happened | State |
|---|---|---|
| LR-1 | A restore traces its threads with `PTRACE_O_EXITKILL`, and lets them go in waves. One that ran `exec` killed a sibling that was still traced. Its detach then failed, the tracer's thread ended, and the kernel killed the new program. The command ended with 137, and raised nothing. | Fixed in fd8993a9: a release first clears that option. `TestAnExecDuringAReleaseDoesNotKillTheNewProgram` failed 10 times of 10 before. |
| LR-2 | With `WithReplayIgnoring`, Go's client searched every download whole. 64 MiB took 7.2 to 8.5 s, where 2b7b2049 took 0.2 to 0.3 s. | A regression, fixed in 0cd26fc2: as in Python, only reads of up to 4 MiB are searched. It now takes 0.7 to 0.9 s, beside 0.4 s without the option. `TestOnlyASmallReadIsSearchedForWhatAReplayIgnores` failed 3 times of 3 before. |
| LR-3 | [The date of a moved sleeper](../bugs/moved-sleeper.md) can be early. The count of switches is noted by thread id, and a thread that runs `exec` takes its leader's id. A program that matched the leader's count on purpose, and had itself moved, woke after 1.99 s of 6. By reading, an id that is reused between two looks would do the same. | Open, class C, with no test. Noting the time that the thread has run beside its count would tell the two apart. |
| LR-4 | A handle forgets its reads only at its own snapshot without a key. After a poll and then a pause or a snapshot with a key, a replay waits for the poll's first answer, which the saved state will never give. It is `Diverged` after `queue`. The SDK of 2b7b2049 replayed both rightly. | Open, class D, with no test. The client cannot tell which reads came before such a save. |

The providers read files through commands, except for Harbor's downloads and the paths of its uploads. So by reading, `FORKYARD_RECOVER=replay` changes only for Harbor.
Between a download and the next snapshot, a replay is now `Diverged` if a file holds a time, or if there were over 1,024 files. The SDK's manual says both. A handle's reads do not count toward the client's 256 MiB.

We also read the wake's share of the gate and the fix of [the take-over](../bugs/take-over-undone.md). We found no deadlock, no missing run, and no way for collection to stay unlocked without an operator's take-over.

## Every run
"Fixed" is a build with the fix of LR-1 and that of the take-over. A move is a snapshot, a park, a pause or a fork.

| Run | Build | Result |
|---|---|---|
| [The last check's record](check-of-2b7b2049.md#what-was-promised-and-how-the-checkers-own-record-tested-it) of clients' calls, seed 242132 | 2713ecba | **Failed** in one of 28 promises, in 3,528 calls under 22 faults. One sandbox was lost while the record had it on a healthy host. See below. |
| The same seed, with the record asking where a sandbox is after a resume | Fixed | All 28 held, in 3,453 calls under 22 faults. |
| Twelve programs under 5,605 moves in 100 s: eight loops of `exec` with threads in C, Go and Python, Java's spawns, two of timed waits, and gdb across an `exec` | 2713ecba | **Failed:** four of the C loops were killed (LR-1). No move was refused. None of 1,144 waits ended early, and the scheduler had erased the start of 16. Some were over a minute late, which we take for sockets' timeouts (KN-33). |
| Eight C loops for 25 s, each with no move, only snapshots or only parks | 2713ecba | **Failed:** one of the two that were parked was killed. |
| The same | 2b7b2049 | **Failed:** both that were parked were killed. Under snapshots one crashed, and one snapshot took 10 s, as [TX-1 and TX-3](../bugs/exec-during-a-stop.md) would cause. |
| Ten loops under 2,948 moves in 70 s, and 434 timed waits | Fixed | Clean. Apart from those on sockets, no wait was over 0.54 s late. |
| Eight tries at LR-3, six of them with matching counts | 2713ecba | **Failed** in the only one whose start was erased. |
| Commands, cancelled commands and files in three sandboxes, under 2,030 parks, 230 snapshots and 104 pauses in 40 s | 2713ecba | Clean. No append was lost or doubled, and no command took over 1.1 s. |
| Ten kinds of replay, each twice in a row | Fixed | Six were right, and four were `Diverged`: two for LR-4, and the two downloads above. The SDK of 2b7b2049 gave a wrong file in four of those six, and was right in the other six. |
| `test/programs -long 40`, without Cargo, Jupyter, Maven, screen, the watchers and the test of size | Fixed | All 26 programs passed. |
| The tests of `tracee`, `process` and `client` under the race detector, and `test/cost` | Fixed | Passed. |
| The two new tests beside busy loops, 100 and 10 times | Fixed | Passed. |
| Six tests of debuggers and wakes in `internal/sandbox` | Fixed | Passed. |

**The failed record is very likely the checker's error.** It took a sandbox's host from its handle, which a call that resumes a sandbox does not update. This one had been paused and resumed in that way 14 s earlier.
Its error said that its host had started afresh. The recorded host's log shows no restart then, and the error came just after the crashed host3 was ready again. No log names the sandbox's host, so this is inferred.

## Are the changed tests as strict?
| Test | Judgement |
|---|---|
| `test/cost/counts_test.go` | No margin changed, allocations are now exact, and a snapshot's budget of bytes fell. **It covers a little less:** each sandbox gets its eight commands together, so the cost of becoming active is shared among them, and addresses are no longer random. |
| `process/sleepers_test.go` | Yes. Only its wait changed, which could have hung. Its assertions are the same. |
| `test_silent_host.py` | Yes. It only gains a test. |
| `client/surplus_test.go` | Yes. It only passes a new argument. |

## Not reached
The whole of `make torture`, the providers under a fault, Go's replays beyond their own tests, and other kernels.

## A reading of the last changes
Another engineer read the fixes of LR-1 and LR-2, the moved planted bug of `test/faults`, and the two answers that `make promises` now accepts. They ran nothing, and found no blocker.

- If a daemon dies while it lets a restored program go, the threads that it still holds now run with the restorer's registers until their jail is killed. They used to be killed at once. That sandbox is lost either way.
- The checker's words for an overfull host also match a reason for queueing, so it accepts slightly more than is documented.
- Beside 0.2.0's rules, [docs/lost-time.md](../../docs/lost-time.md) is narrower in places. A short wait for a sibling's first write that only lacks cores is no slowdown, which the changelog now says. Short waits for the host do not stop a `timeout`, and the limit of two minutes is stated only for disk and storage. Whether the last two differ from what 0.2.0 did was not tested.
