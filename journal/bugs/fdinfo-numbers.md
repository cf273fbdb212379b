# The text of /proc has other numbers than stat

**Status.** Fixed for the programs that we know to compare the two, with no fork and after any. [The rest](#what-is-left) has no cure, or a worse one.

**Ids:** KN-30. **Found by** our own tests, with ZDTM's `file_locks01`. Once every program was [shown constant numbers](../stubs-at-exec.md), an independent check met it with no fork.

**How it showed.** `find -fstype overlay` matched nothing, `lsof` and `fuser` missed a process that only maps a file, and `lsof` showed no locks.

**Cause.** The stubs translated system calls, and not the text of `/proc`. The kernel writes that from the real numbers, which we cannot choose ([KN-18](inode-numbers.md)).

## Options
| | Why not |
|---|---|
| Show each family its first mount's numbers | It cures only sandboxes that never fork, and every rollout is a fork. The kernel also gives that device to other mounts: in a child whose `/proc` got it, `find -fstype proc -prune` would pass over the whole disk. Not built. |
| Mount a file of ours over the text | Tried on Linux 7.3. It works for `/proc/locks`. For `fdinfo` the kernel refuses, with `ENOENT`. `maps` and `mountinfo` would need two mounts at every `fork`. |
| A stub at every `read` | The hottest call there is, and a table of descriptors in writable memory. Not built. |
| The stub after `open` asks the host for a copy | The copies would be charged to the daemon, as many as a sandbox has descriptors. Not built. |
| **The stub after `open` makes the copy** | Chosen |

## Fix
That stub was there already, to repeat a first write. It now looks at the end of the path, which the kernel has just read. For `mountinfo`, `locks`, `fdinfo/N` and `PID/maps` on a procfs it reads the text,
rewrites the disk's device and inode numbers, writes that to a memfd, and puts it in the descriptor's place (`stubs/text.go`). If nothing differs, or it lacks a descriptor, memory or room under `RLIMIT_FSIZE`, the program keeps the kernel's file.
A restore in the middle has it begin again. The old routines keep their bytes and places, so it needs no new edition; processes that were saved without it go on without it.

**Wrong guesses.**
- The first form was 815 bytes, and gave glibc 2.36 a second mapping of 8 KiB at every `exec`. Now the routines step back over the red zone, in place of each stub, and all fits in one.
- We thought that nothing ordinary would miss the kernel's file. But `epoll` refuses a memfd, and libmount watches `mountinfo` so; a test of ours showed it. `epoll_ctl` now has a stub, which lets that call succeed.
  A family of b26c0424 remembers where its libraries' calls are, and so does not get that one.
- `fuser` still found nothing. It reads a device as `major * 256 + minor`, so it misses mappings on any disk whose minor is over 255, as under Docker on a busy host. The constant device is now 10:254, in place of 0:524286.
  A family that was saved with the old one keeps it (`State.small_minor`), and so keeps that fault of `fuser`.
- An independent check found two wrong answers that the copy had made. `cp` refused it, as its `fstat` differed from the path's `stat` (CK-1). The copy now carries the original's numbers, which the stub of `fstat` gives back; that of `statx` does not.
  And a process that read its own `maps` by pid was shown the stub's memory, which was gone by then (CK-2). The stub now knows that line, and leaves the kernel's file in place.

**Cost.** No system call for any other `open`, and ten to fifteen for one of these. Not timed.

## Tests
These failed before, and each runs with no fork too: `test_find_lsof_and_fuser_match_the_text_of_proc_with_stat` and `test_maps_differ_from_the_kernels_only_in_the_numbers_of_files` in
[test_real_programs_in_forks.py](../../sdk/python/tests/bugs/test_real_programs_in_forks.py), `test_fdinfo_names_a_locked_file_as_stat_does` and `test_the_list_of_locks_names_a_file_as_stat_does`.
ZDTM's `file_locks01`, its one wrong test, now passes all seven moves. By hand, a process that b26c0424 had paused agreed with new ones after a resume and two forks.

## What is left
Each but the last has a marked test in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py), run by `make known`. We know of no packaged program that gets a wrong answer from them.

| What | Why |
|---|---|
| Pipes and sockets get new numbers at a fork | The kernel takes them from a counter of the whole machine, which no call sets, and siblings live side by side. |
| A copy shows the moment of its `open`, also after a rewind. `/proc/self/fd` calls it a memfd. **That is new.** | A live file would be a mount, which the kernel refuses for `fdinfo`, or a descriptor of lazyfs, which no capture could open again by its path. |
| A process's own `maps` has the kernel's numbers | glibc reads it for the main thread's stack, so at each start of a Rust or Java program, and a crash handler may keep it open. A stale copy would be the worse answer. |
| So have `smaps`, and `fdinfo`'s `ino` and watches | The same: their readers watch counters and offsets. |

**Checked again.** This entry shows what a cure would cost, but [does not prove that there is none](../limits-or-bugs.md). So the bug is on the list of known issues.
