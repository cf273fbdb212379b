# Stubs at the call sites keep files' numbers

This overturns [device-numbers.md](device-numbers.md), which found no general cure, and the `xino=off` of [inode-numbers.md](inode-numbers.md).

## Problem
A restored disk has a new `st_dev`, and its directories had new inode numbers. We had 699 lines that knew particular programs: they
searched heaps for SQLite's records, wrote into the loader's and `tail`'s, walked CPython's frames, and waited for eleven executables by name.
A review showed that the list was both too narrow and too wide. Perl's `remove_tree` died in 5 forks of 40, with no error from us.
And a running `find -exec` made a pause fail after 20 s, so that a graceful stop lost the sandbox.

## Options
All need `xino=on`, which gives one device within a sandbox and steady numbers for directories. These figures are from prototypes, on one quiet machine.

| | A `stat`, us (0.74 without) | `find` of 2,000 files, ms (5.6 without) | Other costs |
|---|---|---|---|
| **Redirect the call sites to stubs** | 0.75 | 5.5 | About ten instructions change |
| Stay attached with ptrace | 101 | 217 | No debuggers; an ignored `SIGCHLD` ends `epoll_wait` with `EINTR` |
| Answer through seccomp (a floor: it translated nothing) | 5.9 | 17 | 149 `EINTR` in half a second of 1 kHz signals |
| Seccomp's `SIGSYS` to a stub | not built | | It needs the stubs too, and kills a thread that blocks the signal |

We chose the stubs. The earlier entry had dismissed them unbuilt, for changing more memory than the 16 bytes that they replace. That weighed the wrong thing:
patching the live process makes parent and snapshot agree, and a restore now writes to none of the program's own data.

## Decisions within it
- **Which bytes are instructions.** Each `0f 05` in an executable section is decoded from the start of its function, by `.eh_frame_hdr`. Go, musl and many static
  programs have no such table. There we decode from 512 bytes earlier, and accept a call whose number is not evident only if the 24 instructions before it look like a compiler's.
  x86asm lacks `endbr64` and parts of AVX, SHA and ADX, so we measure those ourselves.
- **Which calls.** A site whose number is not evident may be a `stat`. glibc keeps many numbers in a register across a loop, and each page that is patched is copied
  at every fork. So the search follows the number back through the function's branches. That leaves 11 sites of glibc's 526.
- **A thread between the call and its translation** holds an answer about the old mount. The prototype's stub remembered the previous device and asked again, which fails
  after two restores in a row. Now the capture moves the thread back to make the call again, and does the same to the return addresses of running signal handlers.
- **Reading the code.** Through the sandbox's mount, a search would add every library to its working set, and inotify would report it: two existing tests showed the latter.
  Inherited files are read from the store, and new ones from the upper layer.
- **Findings are cached twice**: on the host by content, and in the snapshot by inode number, size and `ctime`. The snapshot's never enter the host's, since an image could forge them.
- **Inode numbers are shown as `n<<32 | n`.** With the overlay's top bit alone, node, which holds them in a double, saw one number for 50 files.

## Results
- `TestIdentity` has nine cases. Eight fail on the code before; the ninth (`find` and `rm -r`) passed by waiting. Five programs ran through 150 forks, pauses and parks each.
- The tests of SQLite, `dlopen`, `tail -F` and Python's `rmtree` pass unchanged, as does `test/programs` across two hosts.
- We compared the search with objdump on all 3,194 ELF files of a development machine, among them Chromium, the JVM, Valgrind, the sanitizers and 30 Go programs
  (`go test ./internal/sandbox/process/stubs -run Objdump -census LIST`). It chose no false site, missed no call that plainly loads a `stat`'s number, and met no site without room.
- In a second census, musl's libc had 48 sites on 17 pages, against glibc's 11 on 6: it keeps numbers in registers across calls and has no tables of functions. Bun has 313, all with room.
- Four faults planted by hand each failed `TestIdentity`: not moving a thread back, nor a signal handler's return, nor a transfer's, and not lowering the highest inode number.
- The torture of `test/programs` ran 29 programs through 60 cycles each at 9c07384, with no difference.

Cost, for a sandbox with bash, `sleep` and Python. Medians in ms, of three alternating runs on a shared machine:

| | Before | With stubs |
|---|---|---|
| First snapshot | 14.4, 13.8, 14.1 | 14.4, 16.1, 18.0 |
| Later snapshots | 7.7, 8.5, 7.9 | 8.1, 8.4, 10.2 |
| Of which stopped | 5.1, 5.1, 5.6 | 4.7, 5.2, 5.8 |
| A fork | 10.1, 10.2, 10.6 | 8.9, 9.9, 11.9 |
| The first snapshot that a daemon takes of these programs | 16, 19, 15 | **59, 57, 63** |

The last is paid once for each file and host, before the freeze. Forks from a cold store were not timed. Each process now also needs five or so pages of glibc's code when it is restored.

## Wrong guesses
- **"A frame description starts at an instruction."** That of glibc's `__restore_rt` starts one byte early on purpose, inside a `nop`. We decoded garbage from there,
  took `rt_sigreturn` for an unknown call, and every return from a signal handler died with `SIGILL`. The comparison with objdump had passed, as it checked only the call. It now checks the site's start too.
- **"There is always room just below a library."** Not under a mapping of 1 GiB. The page may now go above.
- **"Code that is mapped executable is run by the processor."** Valgrind translates its client's libc, met our jump to a page that it did not know, and killed the client.
  No test had covered it. We leave alone what a static program at a fixed address has loaded, if it also has writable code. That is a guess from a process's shape, and the only one left.
- With `xino=on`, listing a directory can change its `ctime`: overlayfs takes the chance to remove its "impure" mark. It does so on any overlay within one file system too.
