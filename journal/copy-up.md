# What a program can see of a copy-up

## Problem
A file that a parent wrote is in its child's lower layer. So overlayfs's known gaps, which in a container touch only the image,
here touch every file that a program has made, but only after a fork.
- A description that was opened before a copy-up reads the new bytes, but maps the old ones: even in a mapping made later.
- A thread that waits for another's copy-up fails with `EINTR` at any signal, or at our stop. PostgreSQL met that once.
- Any signal aborts the copy itself. Under a timer of 1 kHz with `SA_RESTART`, opening 64 MiB on a plain overlay had not
  ended after 5 s. We had not known of this one.

## Options for mappings
1. Copy up at restore what is mapped. We did that for files up to 1 MiB. It misses all that is mapped later.
2. Copy up at `mmap`, through seccomp. The C library maps its `gconv` cache that way in most processes, and Java its modules.
   It would copy data sets that nobody writes, and let `mmap` fail with `EINTR`. Not built.
3. Refuse the writer. That is simple, but fails programs that only work until they are forked.
4. **Renew the readers when the copy happens** (kept), and refuse only if they cannot be stopped.

Overlayfs tells nobody of a copy-up, but it asks lazyfs where the data begins and for the file's extended attributes, and neither
answer is cached. lazyfs holds the request while the daemon looks for readers. If there are any, it stops the sandbox, makes the
writer's call, and passes each reader a new description. Parking and waking would have done that with no new code, but resets
outside connections and is often refused.

It costs every first write to an inherited file. Opening 300 files of 10 KiB, the median was 106 to 147 us without and 1,331 to
1,941 with (three runs each, at a load of 230); with a daemon that looks at nothing, 869 to 1,531. So most is the round trips.
`sed -i`, git and editors that rename copy nothing up. In the main job only the data file is, and the
server's log by each restore, whose calls are marked so that lazyfs does not ask.

## Interruptions
Restarting `open` after our stop had been done on a guess. `StopsDoNotInterruptCopyUps` confirms it, failing 5 times of 5
with no restart, which now covers every call that can copy up. A copy that keeps starting afresh is made by us, with signals blocked.
PostgreSQL, SQLite and pytest then passed 600 cycles of torture each, which is too few to show much: the failure had been 1 in 1,200.

Doing that for every copy would hide the program's own signals from the copier too. But nothing else can stop the sandbox
meanwhile, so a host that freezes it for its memory would wait 3 s to thaw it. Not built.

### Built after all, for programs with timers
This was [taken out again](real-tasks.md#guarding-first-writes) once stubs repeated an interrupted call.

We had not counted the failures. In 300 first writes to files of 10 KiB, by a program whose `SIGALRM` handler lacks `SA_RESTART`, three runs each on 8 cores:

| | `EINTR` at 100 Hz | At 1 kHz | Median open, us |
|---|---|---|---|
| Before | 10, 12, 8 | 89, 115, 129 | 660 to 813 |
| Every copy made by us | 0 | 0 | 1,375 to 1,734 |
| **Only for a thread that handles a timer's signal** (kept) | 0 | 0 | 1,921 to 2,100 for those |

The rows were not run alternately, and the last two do the same work, so their difference is probably noise. Our own wait for the daemon is most of the window. Stalls are now kept away
meanwhile, but the whole sandbox stands still and a capture waits, so this is for files of up to 16 MiB. `/proc` does not show `SA_RESTART`, so Go and
PostgreSQL pay needlessly; taking in `SIGCHLD` or `SIGINT` would make every shell and every Python pay. Stopping the copier alone can deadlock:
a sibling takes the file's lock meanwhile, and waits for us. **Other signals, larger files and the wait for another's copy can still give `EINTR`.**

## `getxattr`
It stays denied with `EOPNOTSUPP` on a tree without any attribute. Overlayfs asks for one at each lookup, and FUSE can refuse
only all or none ([disk.md](disk.md): `git status` 120 against 55 ms). Seccomp would slow `ls -l` and bring `EINTR`. An inner
overlay mounted without privilege would answer the outer one's questions by itself, but cannot be idmapped on Linux 6.18.
Neither was built.
