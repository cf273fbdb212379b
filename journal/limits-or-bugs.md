# Which known issues are limits, and which are still bugs

## Problem
A row may leave [the known issues](../docs/known-issues.md) only by a fix, or by a proof that user space has none. A review of 7865d2df proposed to move 38 rows of class C and six of class B to the manual.
Most of them stood under the heading "Incurable", and their own entries said "no cure". We read each entry again, and asked whether it proves that.

## What counts as a proof
We take three things as given: programs run on the host's kernel, in a user namespace, and on overlayfs. Within that, one of these must hold:

1. **The demands contradict each other,** or the decision lies in code that we do not run.
2. **The kernel decides, and nothing can stand in between.** No call changes its decision, and a stub cannot hide it.
3. **Linux promises no answer,** and itself gives different ones.

These are no proof: a cure would be large or slow, the case is rare, Docker does the same, or a refusal would meet ordinary programs.
Nor is it enough that the kernel does not *show* a state. If the state can be set again, a stub can note it as the program makes it. That is why [PS-4](bugs/freeze-restarts-timeouts.md) stayed.

| Other standard | Why not |
|---|---|
| The kernel can neither show nor set it, as in [the earlier entry](state-the-kernel-hides.md) | That was as true of inode numbers, which we [once called incurable](device-numbers.md) and then cured with stubs. |
| No way at all, with any design | A virtual machine or a kernel in user space cures nearly every row, so the word would mean nothing. |

## Result
Of the 38 rows of class C, three moved whole and five in part. The other 30 stay. Of the six of class B, four are in the manual whole or in part, and two are on the list: PS-4 and DSK-12.
The heading "Incurable" is gone. The cures below are arguments that a proof fails. Unless a row says otherwise, none was built, and many would cost more than the bug does.

### Moved to the manual
Their marked tests stay.

| Id | What moved | Proof | What stays on the list |
|---|---|---|---|
| [FS-9](bugs/root-clears-setuid.md) | Root's write clears a setuid bit | 2. The kernel asks for a capability in the first user namespace. A stub could only set the bit again, after others had seen it missing. | Nothing |
| [UC-3](a-stop-ends-a-call.md) | A blocked call starts again from its arguments | 3. On bare Linux 7.3, a thread's `read` of a pipe whose descriptor was then closed returned its data. With a `SIGSTOP` and `SIGCONT` in between, it gave `EBADF`. | Nothing |
| [GC-2](state-the-kernel-hides.md) | The order of ready events, and of a lock's waiters | 3. Linux promises neither, and any stop takes waiters off their queue. | Nothing |
| [PAR-1](bugs/not-as-in-a-container.md) | Processors' numbers; root's `RLIMIT_NPROC` | 2. Programs read the number from the processor or from memory that the kernel writes, with no call. The kernel exempts only the machine's own root from that limit. | The text of `/proc/PID/status` and `stat`, which the stub after `open` could rewrite; shared memory, which the cgroup counts |
| [TC-4](bugs/directories-after-a-fork.md) | A directory's link count of 1 | 3. Overlayfs gives 1 for any merged directory, as btrfs does for all, and that means "not counted". | The `ctime`, as DSK-12; `seekdir`, for which its entry has a partial cure |
| [WC-7](state-the-kernel-hides.md) | A directory's size | 3. It depends on the file system and on the directory's history. | A second `connect` and `setpgid`. A stub could note both, and a restore could repeat the `connect` or the `exec`. |
| [GC-5](state-the-kernel-hides.md) | A full Unix stream takes more after a restore | 3. On bare Linux 7.3 one took 278 bytes in writes of 1 byte, and 180,224 in writes of 4,096. | A terminal's column, which writing sets; the refusal |
| [UC-6](state-the-kernel-hides.md) | `mincore` of restored pages | 3. Any page may be resident, and the kernel gives that answer on purpose for a file that the caller may not write. | Reused ids, which a stub could count; the extra inotify event, which our own close makes |
| [DK-1](docker-api.md#what-the-clients-hide) | Docker's clients hide a fault | 1. The CLI gives its caller only an exit code, and a command can exit with any. docker-py's stream turns a broken connection into its end. It has no marked test. | Nothing |
| [CL-13](e2b-refusals.md#what-is-left) | E2B's SDKs call a dead gateway a timeout | 1. No server can speak then. | Short timeouts, and waits for a hold. The gateway is alive in both, and could answer first. |

### Earlier moves, checked again
| Id | Verdict |
|---|---|
| [PS-8](bugs/release-of-threads.md) | It holds (3). A bare C program shows the same after `SIGCONT`. |
| [US-5](bugs/no-access-times.md) | It holds (3). `noatime` is a usual mount option, and `/proc/mounts` declares it. |
| [OU-4](bugs/compaction-during-a-copy.md) | It holds (1) for other tools' copies, which may read at any time after their listing. |
| [BA-5](bugs/graft-renumbers.md#why-the-rest-has-no-fix) | It holds (1), but its entry names one form that could be fixed. That form is back on the list, in class C. |
| [DSK-12](hidden-ctimes.md) | **It does not hold, and is back in class B.** No call sets a `ctime`, but a stub can show another. One was built, and its entry says what a whole one would need. It was too slow and too large, which is a cost. A stub could also turn the `EXDEV` of `copy_file_range` into a copy. |
| [OT-1](bugs/drill-beside-the-cluster.md) | One form is left, in which running sandboxes go back to their last saves. Waiting for the operator after every full stop would end it. The loss is reported and saves are kept, so it is in class E. |
| [US-7](bugs/workers-pass-the-limit.md), [CW-8](bugs/run-returns-a-cut-log.md), [CW-9](bugs/seven-small-answers.md), [US-2](bugs/snapshot-uses-up-a-timeout.md) | Each left the list by a fix, but its entry names a form that is left, with no proof. The first three have rows for those forms again, and the last is part of CHK-21's. |

### Still bugs
| Id | Why its entry is no proof |
|---|---|
| [KN-32](bugs/generated-code.md), [KN-15](bugs/answered-calls.md), [KN-22](bugs/futex-efault.md), [EC-2](bugs/one-large-read.md), [BT-4](bugs/stubs-in-data.md) | They are calls that have no stub. ptrace catches every call, and was dropped because it takes 101 us and shuts debuggers out. Syscall user dispatch was not tried. A library that is loaded later could have stubs. |
| [RT-3](bugs/stubs-in-data.md), [EE-1](bugs/one-large-read.md) | Our own stubs cause them. Catching those calls without changing the code would end both. |
| [KN-19](bugs/cpu-clocks.md) | No call sets a CPU time, but stubs already correct the answers. The bound of thirty threads is ours, and the host already enforces older limits itself. |
| [KN-21](bugs/proc-mem.md) | Bringing in every page cures it, at the cost of slow forks. |
| [KN-30](bugs/fdinfo-numbers.md) | Stubs translate files' numbers, and could translate those of pipes and sockets. The stale copies are ours. |
| [KN-31](bugs/unlinked-file.md) | Copying the attributes up before the unlink was seen to work. A stub could do that. `getxattr` is wrong by our choice, for speed. |
| [KN-33](a-stop-ends-a-call.md) | A stub could note the size of the room for control messages, and wait out `VTIME` or a socket's timeout. The `ppoll` and the missing unwinding tables are ours. |
| [KN-35](bugs/disk-limit-history.md) | Its entry says that nothing tells us of an unlink in time. The seccomp filter could, and stubs can repeat a reported call. |
| [KN-16](bugs/mapping-after-chmod.md), [UC-2](bugs/reader-during-a-fill.md) | The bound of 4,096 files is ours. The cure for a descriptor in flight "was not built", and for the race "no fix has been tried". |
| [TC-8](bugs/file-size-limit.md) | A stub could lift a soft limit for the copy. A restored zombie could dump a core of its own. |
| [DSK-5](bugs/cannot-reopen.md), [TC-3, CHK-12](state-the-kernel-hides.md) | Each is a changed `ctime`, or is what we do to avoid one. So they depend on DSK-12. |
| [FS-1](bugs/deleted-files-numbers.md) | Keeping the files open through a park "was not tried". For an old save, new files could be numbered from higher up. |
| [OV-7](bugs/listing-loses-its-dots.md) | Storing the places of the dots cures it, with a new format. |
| [UK-11](bugs/file-calls-behind-links.md) | A capture reads a begun line, so a close could stop the sandbox and look in the same way. |
| [GT-5](unread-input.md) | The kernel does not show what waits, but whoever typed it knows: the host, or a stub. |
| [WC-6 with ZC-3, CHK-13, CHK-17, TC-6, ST-9](state-the-kernel-hides.md) | The kernel does not show the state, but a known call makes it. A stub could note that call, and a restore could repeat it. |
| [ST-12](state-the-kernel-hides.md) | The same holds for the bound address. The stub of `epoll_ctl` could keep a spent watch out of the kernel until it is armed again. |
| [MEM-14](state-the-kernel-hides.md) | Stubs at `fork` and `madvise` could put the two in order. |

HS-1 stays too, as a longer wait would end it. CHK-21, CHK-22 and KN-26 are reported as lost time, and stay because a command without `max_lost` is still scored.

## Classes
| Id | Was | Is | Why |
|---|---|---|---|
| TK-16, SV-1, EA-1, KN-34 | C | D | The caller gets an error. |
| KN-17, UC-1 | C | D, and C | `ETXTBSY` is an error. But the API's write kills a reader, and a later mapping shows old bytes, with none. Each is now two rows. |
| KN-13 | F | B | `time.time() + 8` is a common way to write a deadline. |

## Wrong guesses
We expected most of the 38 to hold, since each had been studied and given an ending. Those endings answered another question: whether a cure is worth its cost.
Many were also written before every program had stubs, and say that only seccomp could catch a call, at the price of `EINTR`.
