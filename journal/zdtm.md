# An outside judge: CRIU's ZDTM suite

## Problem
Our own tests check what we thought of. ZDTM (checkpoint-restore/criu at 2cf8f13ca, `test/zdtm/static`) has a small program
for each thing that CRIU has got wrong in a decade. Each sets up some state, waits for SIGTERM, and checks the state.

We built it outside this tree, and ran it through the public API of `forkyard up` with two hosts, on Linux 7.3: each test in
a sandbox of its own, as an ordinary user, with the suite's arguments and without its hooks. After a refusal the test had to pass
in the sandbox that ran on. The machine was shared, at load averages of 100 to 400 on 32 cores.

## Result, at 23c954b
269 tests are not marked privileged, manual or expected to fail. 250 of them pass when left alone.

| Between set-up and check | Pass | Refused by name | Wrong |
|---|---|---|---|
| Snapshot and fork | 248 (99.2%) | 1 | **1** |
| The same, three generations | 248 | 1 | **1** |
| Pause, and resume on the other host | 248 | 1 | **1** |
| Park and wake | 249 | 1 | 0 |
| Snapshot, checked in the parent | 249 | 1 | 0 |

The aim was 95% and none wrong. **The second is missed.**

- Wrong: `unlink_fstat03` compares a file's `st_dev` before and after. See below.
- Refused: `fdt_shared`, whose processes share one descriptor table. Restore makes the whole tree before any table, and
  a table can be joined only at birth. We have met no real program that stays in that state.
- In the run before (8eb2c41), `poll` also failed once in three generations and once in a park. It fails if 6 s pass
  before its check, and those took 8.2 and 6.6 s in all. It fails in the same way when left alone for that long.

| Cannot pass when left alone (19) | Why |
|---|---|
| `aio00`, `aio01`, `maps12`, `socket_udplite` | Linux AIO, guard regions and UDP-Lite are denied |
| `socket_icmp`, `socket6_icmp` | write a sysctl |
| `change_mnt_context`, `mnt_ext_auto`, `mnt_ext_manual`, `mnt_ext_master`, `mnt_tracefs` | need mounts or a mount namespace |
| `maps09`, `maps10`, `memfd02-hugetlb` | need a pool of huge pages |
| `socket-tcp-close0`, `socket-dump-tcp-close` | expect the restore to have closed their connections |
| `helper_zombie_child` | needs an init that does not reap |
| `file_locks01` | on overlayfs, the device in `/proc/locks` is not the one from `stat` |
| `vsx` | POWER only |

Of the other tests (at 8eb2c41), 58 pass when left alone. Across a fork 46 pass, 11 are refused by name, and one is wrong:
`sock_peercred` wants the pid of a peer that has exited. Those refused are `fd01`, `inotify_system`, `inotify_system_nodel`,
`pidfd_of_thread`, `ptrace_sig`, `session02`, `sk-unix-listen02` to `04`, `socket_udp-corked` and `vfork00`. `session03`, whose
tree is random, is refused in some runs.

## Again, at 3c47cee
The same 269 tests, run the same way at a load of about 180, after the changes to copy-ups and to descriptors. The same 250 pass when left alone.

| Between set-up and check | Pass | Refused by name | Wrong |
|---|---|---|---|
| Snapshot and fork | 248 | 1 | **1** |
| The same, three generations | 248 | 1 | **1** |
| Pause, and resume on the other host | 248 | 1 | **1** |
| Park and wake | 249 | 1 | 0 |
| Snapshot, checked in the parent | 249 | 1 | 0 |

They are `fdt_shared` and `unlink_fstat03` as before, so **the aim is still missed** ([device-numbers.md](device-numbers.md)).
The other tests were not run again.

## What it found
The first run through the API (aec8dad) passed 236 of 249. Our own tests had nearly all run as root, which hid the first two.

| Test | Fault |
|---|---|
| `file_lease01` | **Saved, and could not be restored.** Only a file's owner may take a lease. One more test ended in an error in that run; we did not note which |
| `file_fown` | SIGIO never came. The kernel remembers who asked for it, and a sandbox's root may not signal other users that way |
| `stopped03`, `loginuid` | The stop signal and the login uid were not kept |
| `file_lease02` to `04`, `session00`, `session01`, `unhashed_proc` | Refused needlessly: leases being broken, two nested `setsid`s, a working directory in a reaped process |

## st_dev
We had taken a new `st_dev`, and new inode numbers for directories, to be harmless but for deep trees. So we paused and resumed
real programs, up to three times in each of four runs, over a tree of 19,069 entries.

| | Runs that went wrong, before | After |
|---|---|---|
| `rm -rf`, `find`, `du`, `chmod -R`, `grep -r` | 4 of 4 each: "No such file or directory" | 0 |
| `tar x` | 4: a symbolic link was not made | 0 |
| `cp -r`; `cp` of many files | 2; 1: "replaced while being copied" | 0 |
| `ls -R`; `diff -r` | 2; 1: a loop that was not there | 0 |
| `git add`, `tar c`, Python's `copytree` and `rmtree` | 0 | not waited for |
| SQLite in WAL mode, given a second connection afterwards | 1 of 1: **a commit was lost, silently** | 0, unless the database was still empty at the capture |

Options, of which only the last two were built:
- Keep the number. Each mount gets its own from the kernel, and siblings are mounted side by side. A block image is no different.
- Answer `stat` from a supervisor. A chain of filters can have one listener, so every `stat` in every sandbox would pay
  for a round trip (8 us against 1 for `madvise`), and the host would resolve paths for untrusted programs.
- Rewrite the numbers wherever they are in memory. `find` and `grep` hash directories by inode number, and abort if one is missing.
- **Wait for the programs that walk trees** (15bbedc). They are short-lived, so a capture waits for their exit, and is
  refused by name after 20 s. With 5 s, 6 of 67 pauses were refused; with 20 s none of 82, the longest taking 17.9 s.
  The cost is that a long `find -exec` cannot be captured at all, even over a tree too shallow to fail.
- **Rewrite them for SQLite** (8eb2c41), which is long-lived and cannot be refused. It keeps them in a plain list, in a record
  whose other fields we check. The first capture after a database is opened searches the process's written heap;
  later ones look at the same address. The cost of that search was not measured.

Both go by knowledge of particular programs, and others that compare the two numbers across a fork are still exposed. A microVM would end that.

## The disk limit across resumes
Each resume began with an empty upper layer of the whole limit, so a sandbox could grow without end. Subtracting what it
had written is wrong too: deleting an inherited file frees nothing, and changing one copies it, so a program within its limit would
meet ENOSPC only because it was paused. Now the room is the limit, or half of what is left of three times the limit if that is less (92dd7fd).
It is taken away through ext4's `reserved_clusters` after the restore, so layers keep one size and a restore never lacks room.
Only bytes of data count: empty files and directories can still accumulate.

## Again, at e836534
The same 269 tests on an otherwise idle machine of 8 cores, with a new harness. The same 250 pass when left alone. Runs at 7e79851, and with the fix of ff08c23, gave the same table.

| Between set-up and check | Pass | Refused by name | Wrong |
|---|---|---|---|
| Snapshot and fork | 248 | 1 | **1** |
| The same, three generations | 248 | 1 | **1** |
| Pause, and resume on the other host | 248 | 1 | **1** |
| Park and wake | 249 | 1 | 0 |
| Snapshot, checked in the parent | 249 | 1 | 0 |

They are still `fdt_shared` and `unlink_fstat03`, so **the aim is still missed**. In a first run, at 81c7483, the latter passed its pause, we suppose by
getting its old device number again; and our harness had left `/` unwritable, which failed one more test when left alone.

## Again, at e69c215
The same 269 tests on an otherwise idle machine of 8 cores, with Linux 7.3, after the changes to thaws, timers, locks and terminals. The same 250 pass when left alone.

| Between set-up and check | Pass | Refused by name | Wrong |
|---|---|---|---|
| Snapshot and fork | 248 | 1 | **1** |
| The same, three generations | 248 | 1 | **1** |
| Pause, and resume on the other host | 248 | 1 | **1** |
| Park and wake | 249 | 1 | 0 |
| Snapshot, checked in the parent | 249 | 1 | 0 |

They are `fdt_shared` and `unlink_fstat03` once more, so **the aim is still missed**. In a first run, at c8092cc, our harness read the wrong file for 21 tests
that have a peer, and left them out. The other 229 gave the same two failures.

## With the stubs and the pager
`make zdtm CRIU=DIR` now does all this, and also offloads. It chooses 272 tests, of which 250 pass when left alone, at "process: a debugger that starts during a capture is not refused".

| Between set-up and check | Pass | Refused by name | Wrong |
|---|---|---|---|
| Snapshot and fork; three generations; a pause; an offload and a fork | 248 | 1 | **1** |
| Park and wake; a snapshot, checked in the parent; an offload | 249 | 1 | 0 |

`unlink_fstat03` is cured, and `fdt_shared` is still refused. `unlink_multiple_largefiles` no longer passes when left alone, as `FS_IOC_FIEMAP` is denied ([start-cost.md](start-cost.md)); an hour earlier it passed everything.

**The aim is still missed, by `file_locks01`**, which could not pass at all before `xino=on`. It compares a file's numbers from before with those in the lock's line of `/proc/self/fdinfo`. The lock itself is kept.
The line is the kernel's text, and has the new mount's device, which cannot be chosen ([device-numbers.md](device-numbers.md)). The file is copied up at the restore, and the line has the lower layer's inode number all the same.

A file mounted over each locked descriptor's `fdinfo`, as for [start times](start-times.md), could pass the test. We did not build it. Every fork of a program that holds a lock, as SQLite does, would pay for the mounts, and
one would outlive its descriptor. We know of no program that makes this comparison; `lslocks` is a new process, and sees the new numbers in both places.
