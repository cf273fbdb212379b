# Descriptors: one shared table, and no kernel state that programs cannot see

The prototype (commit e86b9c4) restored five kinds of descriptor, and the JVM was the first program to need a sixth. Our goal
asks for all of them, without harming the sandbox that is captured. These are the decisions that shaped
`internal/process/fds`. Where no figure is given, the rejected option was reasoned about and not built.

## All processes share init's table until the end
The first plan was the prototype's: make every description in init, then clone. But some can be made only once pids exist
(pidfds, `/proc/PID`), and some only by the right process (`SO_PEERCRED` is whoever called `listen` or `connect`; a signalfd
wakes an epoll for whoever added it). Making those later means passing them between processes. Cloning the tree with
`CLONE_FILES` removes the problem: any process can make any description at any time, and each unshares and keeps its own at
the end. Two things do not fit. A controlling terminal is inherited only by fork, so ptys are made first. And growing a
shared table waits for an RCU grace period, so it is grown beforehand.

## A TCP connection is its unread bytes
Checkpoint tools save sequence numbers, windows and both queues, because the peer is elsewhere. Here both ends are ours or
the connection is reset, so we save only what programs can see, join two sockets in repair mode, and use plain `write` and
`shutdown`. Every closing state then follows from the kernel's own rules. Two queues have no descriptor to read them by:

- A closed socket that is still sending. Capture widens the receiver's buffer until all has arrived.
- A connection not yet accepted. Capture accepts it, then disconnects the client and connects it again from the same port.
  A Unix socket cannot connect twice, so there the same state was at first refused and retried: in `testdata/streams.py`, where one
  client does nothing but call a slow server, that was 11 captures of 57. See below.

A first version would have moved a whole backlog into the receiver, and so have let it grow by a send buffer at each restore.
The split between the two is saved for that reason.

## State that the kernel does not show
Each of these was refused, or silently lost. A refusal at a preemption loses the rollout, so we looked for a way round each.

| State | How it is read | What else was considered |
|---|---|---|
| Data on a Unix connection that is not accepted | The listener accepts it once all else is stored, and is then killed. A snapshot parks and wakes the sandbox | Giving the client a new socket in place: every table, epoll and credential would have to follow, after any failure too |
| Unread inotify events | Read, and acted out again on a tmpfs under the same watch numbers. The queue is first made to overflow, so that removing those watches adds nothing | Reporting an overflow instead: legal, but a program that does not rescan misses a change |
| `SEM_UNDO` adjustments | Bisection: a list of operations that cannot succeed fails with ERANGE or EAGAIN, by the size of the adjustment | Denying the flag: it lies in memory, where a filter cannot look |
| Input to a terminal whose slave was never opened | We open it. A second open, refused by the lock, makes the kernel skip the hangup at our close | |
| The pid of a peer that has exited | Asked from inside; a stand-in with that pid connects at the restore | |
| A POSIX timer for a time on the wall clock | Looked up by its deadline in `/proc/timer_list`. Reading all of that took 19 ms on 32 cores, so only such timers pay | |
| The thread that a parent death signal follows | It is made early, and its process keeps the shared table while the others leave | Sending the signal from the host, which cannot know that it is still wanted |
| Socket options | One list for capture and for seccomp. A test sets every option that it can | |

An empty datagram that one peek has returned is skipped by all later ones, and we found no way round that but taking the queue apart.
The sandbox remembers the socket, and a later capture is refused until it has been emptied.

## Wrong guesses
- *A mapping keeps a file's locks.* Not on an overlay, where it holds the file beneath. Only a memfd can have such a lock.
- *Peeking with shorter and shorter buffers finds where descriptors in flight begin.* A peek reports the next descriptors
  whatever its size. A buffer that ends in a bad address does it, in one call.
- *What came out of a terminal fits back in.* Large writes left 5,776 bytes over: the kernel limits its buffers, not their
  contents. Writes of 256 bytes, and of 1,792 at the end, fitted what writes of seven sizes had queued. That was still wrong: it held 23.5 KB, and
  `busy_streams.py` once left more, so that a capture failed and the terminal lost bytes. The same traffic outside a sandbox did so in 30 of 6,906 full
  queues. The kernel reuses spare small buffers whatever its limit, so we now make some first. A program that sets out to can still queue a little more than we can.
- *A pidfd of any dead process will do for a reaped one.* One from outside the pid namespace gives EINVAL, not ESRCH.
- *Inode numbers tell a copied-up file, and find an inotify watch.* Not without `xino`. A mapping made before a copy-up is
  found by comparing physical pages, and a watch by file handle, in a walk that starts from the last known paths.
- *Reopening a file by path is enough.* A description that is opened before the copy-up maps the lower file for good, so a
  reader stopped seeing its writer after a fork. Such files are now copied up first.
- *A connect on loopback cannot be interrupted.* It can, after the handshake, and started again on a restored socket it
  fails with EISCONN. The streams test found this under load; such a call now returns 0.
- *Our own cases were enough.* With them passing or fixed, CRIU's ZDTM suite still found ports shared with an option since
  cleared, UDP shut only for sending, the names of unlinked files, and executing a memfd.

## Cost
`python3 -m http.server`, paused and resumed 200 times at 31d9570 with timers added, on a shared 32-core VM under a load
of about 100. Two runs, the earlier at d3b7918; no quiet machine was to be had.

| ms | | |
|---|---|---|
| Capture: descriptors and System V, median | 0.63 | 0.54 |
| Capture: naming 73 mappings, mean | 0.44 | 0.34 |
| Restore: `Begin`, `Open` and `Finish`, medians summed | 1.18 | 1.05 |

`Open` is one batch of calls, and 0.8 ms of the restore. It opens every mapped library in an overlay that has just been
mounted; how that time divides was not measured. Kinds that are absent took 2 us or less, except System V, where finding out
takes 0.08 ms.
