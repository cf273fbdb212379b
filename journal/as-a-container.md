# A sandbox shows itself as a container does

## Problem
Five small programs, taken from what users of other sandboxes report, behaved otherwise than under Docker. Written as Harbor tasks, the first three scored a right solution 0, with no error.

| | Before | Cause |
|---|---|---|
| A log that is a link to `/proc/1/fd/1` | `EACCES`, and nginx did not start | Init cannot be read, and has no output |
| The 1,024th thread | Failed, with no word of a limit | The default limit |
| `$HOSTNAME` outside bash | Unset | Never set |
| `free`, `memory.current`, `uptime`, `make -l` | A constant 15/16 free; no file; the host's load beside 2 processors | The files were shared by all jails of a size |
| `PATH` through E2B | Lost | E2B's SDKs run `bash -l`, and Debian's `/etc/profile` sets it anew |

The tests are in [container_test.go](../internal/sandbox/container_test.go).

## The first process's streams
1. **Give init real descriptors and make it dumpable.** Root could then trace it, and it holds every capability. No.
2. **Cover `/proc/1/fd` with FIFOs that the host reads into a log.** A capture would have to name them, and nobody has asked to read that log. Not built.
3. **Cover it with three links to `/dev/null`.** Chosen. What a program opens is then a device that every capture knows.

The cover hid init's descriptors from init too: a restore has it reopen `/proc/self/fd/N`. Those calls now go through `/proc/thread-self`.

## Threads
Docker has no limit. Here one sandbox's threads count against its host's, and a fork bomb is recognised by its refused forks, so there must be one. It is now 4,096.
A limit that grew with memory would have let four sandboxes use up a host. A command that fails after a fork was refused names the limit in its hint.

## Memory in use
The cgroup alone is wrong after a fork: inherited pages lie in the family's shared file, and offloaded ones on disk. Only the daemon knows of those, so the server of `/proc/stat` asks it for each file's text.

| Estimate | 100 MiB inherited | all rewritten | 100 more | all freed |
|---|---|---|---|---|
| The cgroup's count | 0 | 100 | 200 | 0 |
| That and `AbsentBytes`, as the limit's first estimate is | 100 | 200 | 300 | 100 |
| The greater of the two | 100 | 100 | 200 | 100 |
| **The sum, but no more than the processes have mapped for writing** | 100 | 100 | 200 | 0 |

The last row is the test's; the others are worked out. An exact count stops the sandbox, which cannot be done while the reader waits in FUSE.
A program that maps far more than it uses, as a JVM does, has the inherited pages that it rewrites counted twice. A wrong guess: `AbsentBytes` looked usable as it is, but it grows with every offload. So only its value at the restore counts.

A read of `/proc/meminfo` took 0.6 ms on a very busy machine. A start makes two more mounts and three more lookups in that server, which was not timed.
`sysinfo` is answered on the thread that hears all sandboxes, and every bash calls it. It reads a few counters of the cgroup, and visits no process.
A read of a file visits at most 256 processes or threads. Pacing larger visits was tried first, but a sandbox could then make itself wait for us.

## Load
The kernel keeps no load for a cgroup. lxcfs samples every thread every five seconds, which 750 sandboxes a host cannot afford. The averages here are of CPU time, brought up to date when they are read.
So they leave out threads that wait for a core. That is wanted: such waits are the neighbours' doing. They begin at zero with each fork or resume.

## `PATH`
Putting the whole `PATH` in front after the login would undo a `conda activate` in a profile. So the script begins by replacing only the text that `/etc/profile` puts there. The host does that, since it knows the image's `PATH`.
A terminal's login shell still loses it.

## Levels
`memory.current`, `/proc/1/fd` and the higher limit need level 2. A build of level 1 could not open the first two again for a program that holds them, nor fork a sandbox with more threads.

## Logs of images
A published image is its snapshot's root, log and all. Writing a second root without it would need a host and an upload for a call that has neither. So a sandbox that starts from an image drops the log. The bytes stay in the store, as the processes' memory does.

## The first process's environment, and the cgroup's counters
Jobs of cron and sshd read a container's variables from `/proc/1/environ`, and harnesses tell a kill for memory by `memory.events`. Both failed, and that was scored.

Init must stay unreadable, so its `environ` is covered with a file that the daemon answers for. Only root and the sandbox's own user may read it, as the variables can be secrets.
The answer looks its user up in the sandbox's files without the gate. The race detector showed that the sandbox could end and close that descriptor meanwhile, so the lookup now holds a reference to it.

| For six more files of the cgroup | Verdict |
|---|---|
| A mount each, as for `memory.current` | Six mounts and six lookups in every start |
| All of `/sys/fs/cgroup` from the server | One mount fewer, but every runtime's read of its limits would wait for the daemon. Go reads `cpu.max` again and again. |
| **Links into one served directory** | Chosen: one mount, however many files follow |

The counters are saved, since a program subtracts one reading from another. `memory.peak` is still missing: the kernel's leaves out inherited pages, and a guess would be a wrong answer in place of an error.
All these files appear only from level 4, because 0.2.0 could not restore a descriptor for one.

## Denials are named
A 32-bit program crashed, and one that installs a seccomp filter failed, with no word of why. Both stay denied: the 32-bit entry widens the shared kernel's surface, and no capture can save a filter.
The filter now reports those calls and `mq_open` to the daemon, which fails them with the same error as before, and notes the caller's session for its command's `hint`.

That makes the daemon's answer part of the denial, so it comes before any path that lets a call proceed. With no daemon, the kernel fails the call.
Calls that programs try and do without are left out, since a hint would mislead there: io_uring, AIO, Landlock, `vmsplice`, and the calls by which libseccomp asks what the kernel has. A note does not survive a move.
