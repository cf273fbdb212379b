# An independent check of the cures

The check was independent of the work on the code. It ran `make promises`, tried the newest changes with real programs, and compared the changed tests with the old ones.

**`make promises` did not run whole, and so is still owed on this code.** 28 of its 42 scenes ran, in three parts that were each cut short. They showed no wrong byte and no lost save, and broke eight promises.
The trials found two new kinds of wrong answer, which are now KN-30 (class B) and CHK-22.

## The promises
The rigs had four cores, where one needs seven, on a machine at a load of 130 to 450. For some minutes two rigs, or a rig and the trials below, shared them. Each record was judged with `-record`.

| Commit | Seed | Whole scenes | Faults | Calls | How it ended |
|---|---|---|---|---|---|
| A trial merge of d5d4fa1e with the meter, the stubs and the times to live | 848851 | 4 | 6 | 7,630 | Stopped, to give its disk to a run on the real merge |
| fadd960f | 669301 | 17 | 82 | 12,610 | The rig gave up in "all of Ceph killed": Ceph's manager took half a minute to load one module |
| 002c80df, with no programs in the load | 952622 | 7 | 17 | 6,441 | Stopped in "programs on tour", to leave the machine to CI |

A fourth (af6f78f2, seed 695193) was stopped before its first scene.

**Not run:** host cut from gateways, another from the store; host back with an old disk; host shut down; etcd and the store come and go; disk full; store at its capacity; slow store; large programs on one host;
gateways hang under large output; a flood of output; large directories; refusals and boundaries. No part reached the end, so the replaced cluster (P6), the leaks (P34) and the roles' logs (P65) were not judged.

| Broken | Checks | Cause |
|---|---|---|
| P52, no fault is scored | 14 | A program's own `timeout` gave 124 with no `Interrupted`; most had reported 7 to 14 s as lost. That fits CHK-21. The record has no causes, so a share for the stubs, with which every `exec` waits for the daemon, is not ruled out. |
| P31, failover within 20 s | 9 of 14 | Up to 50 s with all services up. One was beside a slow etcd (FP-1). For the rest we suspect the load: in the one that was traced, the loss was told after 16 s, the resume took 11 and the check 7. |
| P62, a call is decided in three minutes | 8 | Four reads of all memory across an outage of Ceph. Three programs that each make 80,000 files, which broke P92 too, and a command on their host. Those hosts answered other calls, after 20 to 130 s. Probably the load, but a hang is not ruled out. |
| P56, errors have the right type | 5 | A read was `Interrupted` for a silent store, disk or host, and the checker found no fault to bear that out. We take them for real stalls of the machine. |
| P32, no saved chunk is deleted | 1 | A pause was `Corrupt` for a node in scratch that the scene had damaged. That fits what is left of WO-7. |
| P70 and P92 | 1 | KN-12 |
| P49, a fork happens once | 12 | Sandboxes that no answer had named, in the last seconds of a record. A cut record lacks the forks in flight: two that showed so in an earlier cut were named 4 s later. It is not counted among the eight. |

No row or scene was changed. All 26 falsified records were caught on fadd960f; the shorter records had no place for some.

## What the trials found
| | |
|---|---|
| **KN-30 needs no fork, and packaged programs meet it** | `find -fstype overlay` matches nothing, `lsof -t` misses a process that only maps a file, and `lsof` shows no locks. All three work on 4cffd5c6. |
| **A stub cannot be unwound** | At `catch syscall newfstatat`, gdb's backtrace is three unknown frames. `backtrace` in a handler of `SIGPROF` is cut short inside `stat`. |
| **CHK-22: an excuse can be earned** | With a healthy store at 30 ms, an endless reader of 400 MiB, behind a cache of 256 MiB, is `Interrupted` after 80 s of a timeout of 20. With a cache of 2 GiB it times out. With either, `sleep 9` passes a timeout of 3 beside such a reader. |
| `forkyard cp` out of a sandbox | It keeps no times of links, and a time after 2262 wraps. `download` keeps both. |
| A cache mount | A hard link from it into the image succeeds, so a later step that writes the cached file changes the image. |

## What found nothing
- **Forks.** Ten of PostgreSQL under `pgbench -c 16`. A Go program that appends to inherited files under its profiler, through six forks and two pauses. git and `tar -g` across a fork and a pause.
- **Stubs, against the same script outside.** gdb's breakpoints, `finish`, `next` and `call`; `strace -f`; Valgrind; four sanitizers; static programs; small limits; setuid and unreadable programs; a program in a memfd, deleted or rewritten in place;
  `chroot`, `setarch`, `fakeroot` and `d_ino`; 150 starts under `SIGSTOP` and `SIGCONT`.
- **Excuses.** Loops of `fsync`, direct reads and writes, dropped caches, thrashing, starts of new files and 32 spinners were all `CommandTimeout`. A loop of `sched_yield` stretched 4 s to 18 on the busy machine.
- **An upgrade.** PostgreSQL, Node, vim in tmux and GNU `time` went from 4cffd5c6 to fadd960f, back, forward again, through `raise-level`, a pause and a fork. `time` said 0.99 for 1 s. A snapshot of the old build forked.
  A `fakeroot` that 4cffd5c6 had started forgot its owner at the first restore: that is KN-18, for processes of level 1.
- **Times to live.** A drained sandbox was kept for a day, came back with its process, and then expired; its neighbour expired. A job that slept through a drain had finished for the next command.
- **3,000 nested directories.** A snapshot, a pause and a drain were refused by name. A shutdown kept every other file, and said what it left out.
- **Copies.** Odd names, times, modes, links and 21 MB, in and out, and over inherited files. An upload refused the sandbox's own links, and left the modes of `/` and `/tmp`.
- **Twelve other Dockerfiles** with cache, bind and tmpfs mounts, stages and links. They were judged by Docker's documents, as no Docker was at hand.
- **Containers' values** with their files open across a fork, and 1,500 threads. **Pickled handles** in a pool, stale and fresh. **E2B's SDK:** `PATH`, `size`, pause, fork and timeout.

**Not tried:** Java; a debugger across a capture; a slow restore (TC-11); short stalls and a slow disk, but for their scenes; etcd's quota; renewed tokens and lifecycle rules; registries; keys in the clear; Harbor and Inspect;
terminals' and sockets' unread input; saves from before 4cffd5c6.

## The changed tests
They were compared up to 002c80df. No fault test has another limit, timing, workload or seed. `--allow-interrupted` keeps what `bench` did before. These ask less than they did:

| Test | What it no longer asks | As strict would be |
|---|---|---|
| `expiry` in test/promises | Anything of a sandbox that is lost | To wait past its time, and require that it is there, with `expires` at most a day off. That has been added since, and not run. |
| `jobWasHarmed` in test/promises | That no read is `Interrupted` | Nothing: that was meant, and two new plants guard it |
| `test_a_copy_that_a_fault_has_interrupted_is_made_again` | A fault during the copy. It now comes after it. | To stop the host during `WriteArchive` |
| `test_a_rollout_whose_caller_gave_up_during_a_hold_is_not_scored` | It is gone, though UK-14 stays under `--e2b-allow verifiers` | To keep it, marked, with that flag |
| CL-3's two tests | That the output arrives, and anything of the limit of a minute | It is now an explicit `output_cut` |
| Those of KN-17, WC-2, GC-3 and GC-5 | The parent's answer: an error will do, and for the last three any refusal | To name the refusal |
| KN-30's two tests | Their control, which now fails too | A cure |
| `TestEverySilenceOfTheFileServerIsSeen...`, `TestAStarvedLongJobIsChargedAndGetsATurn` | Every phase of a silence; a bound on the charge | Both have been added since, and were not compared again |
