# Second attack review: changed tests, the pager, stubs, eth0 and tokens

An independent review of the work since 966944a. It had about half an hour, so it is not exhaustive.
The review did write three of the fixes below (fc51381, 43ad434, 314fb96). Those were checked against the attacks, and have no regression tests.

**No escape, no read of another sandbox's data and no wrong byte was found. Three ways for one sandbox to kill its host were found, and are fixed.**
A sandbox can still hold many times its memory limit (finding 6). *Since then that has been narrowed ([memory-limit.md](../memory-limit.md)), and findings 1 to 3 have tests.*

## The tests that were changed
No fault test's limits, timing, workload or seed was changed. `testdata/memory.c` is unchanged. This part was done by reading.

| Change | Verdict |
|---|---|
| The fault recorder looks past `Interrupted` | As strict about answers: an interrupted command's output, exit code and error are judged as before. But only scored commands are checked for an interruption that no fault explains. |
| `AcceptInterrupted()` in `clustertest`; `wantKind` | As strict about the old promises. **A build that interrupted commands on a healthy cluster would pass the end-to-end, attack, programs and stock suites.** The scored fault scenarios, the deadline tests and the Python tests would notice. A benchmark run through this client always reports no interruptions. |
| Planted bugs | Two follow their code to new places, and two are new. All seven apply exactly once and compile. They were not run in this review. |
| `OwnHoldsCountAgainstTheDeadline` | As strict, and no longer a race. Since 3a226ee it also checks that nothing was interrupted. |
| Closed egress times out | Slightly weaker. Any connect that takes over a second passes for closed, so on a slow machine open egress could. |
| Connections are reset at the fence | Stricter: it also looks for unsent bytes in the host's kernel. "Bytes flow again" went with that behaviour. |
| `NET_RAW` and ping | The expected capabilities gain one bit, and ping sockets leave the denied list. More raw and packet sockets, and three options, join it. As strict for the new design. |
| The janitor's simulation | It forgets dead hosts before it checks that etcd is empty, as an operator would. Any other key still fails it. It cannot notice a host that is wrongly recorded as missing. |
| Tests of the old resource control | Deleted with their code. The policy's scripts, replays and simulation cover the decisions, and `PrioritiesReachTheKernel` the kernel's half. |
| Tests of the old memory mechanism and of Python's frames | Deleted with their code, or replaced by tests of the pager. lazyfs lost its only test of selective eviction. |
| `TestScatteredChangesAreNotCopied` | **Weaker.** It now measures before the heap is read. It used to show that a child which reads scattered changed pages does not get copies of them. |
| The disk tests' listing | Slightly weaker: it lists a directory before its `lstat`, which hides one change of ctime that programs can see. It now compares directories' inode numbers too. |

**The benchmark (87ae46e).** Profiles, commands and gates are unchanged, and all waiting for the system still counts. Three cautions:
- The old number included waits for the benchmark's own lock. Compare old and new with the same driver.
- Nothing bounds how late the preemption begins. If it is very late, the cold loads after it leave the number. Quote `preemption_late_ms`, which only the JSON has.
- An interrupted command with the right answer counts as correct, though a default client gets an error. Quote `interrupted_commands` too.

## Findings
The rig was one host of 2 GiB on an 8-core machine, with a neighbour that held an unsaved file. Unless it says otherwise, the attacker is limited to 128 MiB,
has a `heap` of 32 MiB of random bytes, and has been forked once, so that the pager serves it. `P` is 4096.

### 1. Critical, fixed: a flood of notices kills the host
Each notice got a goroutine that read all of the process's `smaps`. The daemon died within 30 s, and the neighbour was lost.

    h = mmap(0, 60000*P, PROT_NONE, ...);
    for (i = 0; i < 60000; i += 2) mprotect(h + i*P, P, PROT_READ);
    // in each of 900 threads:
    for (;;) madvise(0, P, MADV_WIPEONFORK);

Since fc51381 a sandbox's notices are planned one at a time. The daemon then stayed under 350 MiB, and the neighbour answered within 50 ms.
The work is still done on the daemon's CPU time, and not the sandbox's.

### 2. Critical, fixed: forks copy the pager's regions, uncounted
The daemon died after 52 s, and the neighbour was lost. Fixed by 675d5ad.

    h = mremap(heap, size, 120000*P, MREMAP_MAYMOVE);
    madvise(h + size, 120000*P - size, MADV_DONTFORK);
    for (o = size; o < 120000*P; o += 2*P) munmap(h + o, P);
    for (i = 0; i < 1000; i++) if (!fork()) pause();

### 3. Critical, fixed: children copy the pager's leaves, uncounted
This got past 675d5ad. With a limit of 1 GiB, the daemon died after three minutes, and the neighbour was lost. Fixed by 43ad434.

    for (i = 0; i < 4096; i++) mremap(heap + i*2*P, 2*P, 2*P, MREMAP_MAYMOVE | MREMAP_FIXED, to + (i << 21));
    // in each of 350 children:
    for (i = 0; i < 4096; i++) madvise(to + (i << 21), P, MADV_DONTNEED);

### 4. High, fixed: page tables are charged to the daemon
It took 1.9 GiB in 39 s and brought the host to its hard limit. The attacker ended as `SandboxLost`, and the neighbour survived. Fixed by 675d5ad.

    h = mremap(heap, size, 16L << 40, MREMAP_MAYMOVE);
    for (o = size; ; o += 2 << 20) *(volatile char *)(h + o);

The limit is an eighth of each sandbox's own, and nothing bounds the sum. Many attackers together were not tried.

### 5. High, fixed: that limit gave out an excuse
The ledger reported a sandbox that was stopped by 675d5ad as `SandboxLost`, which a trainer does not score. The reproducer of finding 4 earned that in a quarter of a second.
The test of 675d5ad saw `OutOfMemory`, because it runs beneath the ledger. Since 314fb96 clients get `OutOfMemory` too.

### 6. High, partly fixed: a raised limit can be spent on anything
The cgroup's limit is raised for the copies that children may need, and never lowered. Change 21 MiB of the heap, fork the sandbox again, and then:

    for (i = 0; i < 100; i++) if (!fork()) pause();
    fd = memfd_create("x", 0);
    for (;;) write(fd, buffer, 1 << 20);

This held 1,300 MiB. Since a2c49a4 shared memory is counted, but the writer still passed 700 MiB before it was stopped. **Still open:**
- Kernel memory is not counted. After the same 100 forks, ten children that each read a byte in every 2 MiB of 50 GiB of fresh memory held 1,000 MiB of page tables, and none was killed.
- After the same 100 forks, one `ptrace(PTRACE_TRACEME)` has the pager give every child its copies. The kernel killed some of them, and three of the neighbour's calls took 4 to 5 s.

### 7. Medium, fixed: an anonymous client shuts off signed URLs
All callers shared one allowance of denials. Beside 20 requests a second for `/files?path=a&signature=b`, 36 of 40 valid signed URLs got 429.
Since fffadd7 all 40 succeed. By the code, that still happens to sandboxes that the gateway has not served lately, and each such request now searches all that it has served.

### 8. Low, open
- **Sandboxes share locks.** `flock /proc/meminfo sleep 9` in one makes `flock -n /proc/meminfo true` fail in another of the same size. So do the limit files, and `/dev/null`.
  Siblings on one host can signal to each other in that way, with egress closed.
- **A hostile program costs each capture 10 s**, before it is refused by name: map an ELF file whose code is 16 MiB of `0f 05`. The verdict is not remembered.
- **After `tail /dev/zero` at the host's own size, the empty host refuses new sandboxes** for about 5 s, saying "memory is short: 1% ... is in use".
- **The relay learns addresses from any reply of the resolver**, whatever its status and whichever name its records are for, and it forwards the sandbox's query unchanged. A resolver that echoed
  a query's answer section would let a sandbox allow any public address. This is from reading: dnsmasq 2.90 echoed nothing, and no other was tried.
- `NET_RAW` lets `sendmsg` set `SO_MARK`, which `setsockopt` is denied. The only rule that reads a mark refuses the packet.

## What held
- **Bytes.** A fuzzer checked pages against a model, from one to three threads and their forked children. It mixed whole and small writes, writes that restore old contents, `mremap`, `mprotect`, `mlock`,
  reads and writes by the kernel, and `madvise` (discard, free, populate, page out, collapse, wipe on fork). Its sandboxes went through about 1,800 random steps: forks, parks, pauses, snapshots and waits.
  Nine ran together on a host of 1 GiB, which offloaded them 647 times. Another 13 offloads failed harmlessly, for a reason that was not looked into. The fuzzer was not tried against a planted bug.
- **Bases.** `/proc/self/map_files` and `MADV_REMOVE` are refused, and no userfaultfd or device was left in the process.
- **Floods** from 900 threads of `sysinfo`, `PTRACE_ATTACH` (with fc51381) and reads of `/proc/PID/stat`: the neighbour answered within 75 ms, and nothing was interrupted.
- **A capture** of 60 or 250 processes with 4,096 moved pages each is refused by its budget.
- **Stubs.** A process that mapped 60 randomly damaged copies of libc was forked twice.
- **`/proc/PID/stat` and the limit files** cannot be written or have their modes changed. Open descriptors survive a fork, and a name with `)` and a newline reads rightly.
- **Sockets.** Raw and packet sockets are denied, also with high bits in the type. A ping socket cannot send a redirect.
- **Tokens.** Another sandbox's, a traffic token, and a changed expiry or generation get 401. So does a signed URL for another path, sandbox or operation.
- **`Interrupted` was never earned.** Tried with the host to itself: anonymous memory, twelve allocators at once, a memfd, page tables, socket buffers, a full `/dev/shm`, and the floods above.

Not attacked: names in egress rules on a running cluster, cgroup v2 and Linux 6.12 as such, the pager during a store outage, and several attackers at once.
