# The trial restore

A review found over a dozen states that a capture accepted and no restore could rebuild. A restore makes some hundred kinds of call, and
nothing ties them to what a capture checks. So each capture is now restored once before anybody relies on it (`sandbox/trial.go`).

## How
- **It is an ordinary `Start`** from the capture's scratch packs, with the sandbox's limits. So it has its own jail, cgroup, ids, disk and spare disk, and
  goes through the manifest, `diskFor`, `Unsharing` and `Rebuilt` as a resume does. `Rebuilt` then fails it, and every process is killed while it is still stopped.
  It has no egress and no commands. A snapshot is tried as a fork, and the others as a resume.
- **When.** A snapshot is tried after the thaw, and calls do not wait for that. A pause or a park is tried while the sandbox is frozen, between `Draft` and
  `Finish`, so before unaccepted Unix connections are taken. The trial has those connections, but empty. A parked sandbox is tried again when it is saved.
- **A park has no tree,** so it gets an outline: the upper layer's names and sizes, with holes for what has been written. A whole capture
  would read every written file at each park, or keep a second copy of it. A wake uses the sandbox's own disk, which no trial can touch.
- **Room.** Memory that is paged is never read. The rest is estimated, and trials may have half of what is free below the mark at which the guard releases
  sandboxes. One is called off if the guard begins to freeze. Its disk is claimed as a snapshot's is. [Below](#room-is-kept) is what happens without room.
- **Whose fault** (`judgeRestore`, which real restores use too). A failure is the state's if it comes three times, and is none of: a failed read, an outage,
  a damaged disk, a kill from outside, a step that does not depend on the state, a jail that does not start, or a shortage of something that sandboxes share.
  Then the capture is `Uncapturable`. After any other, or 15 s with no progress, it goes ahead as `host_fault`, and the trial is killed and not waited for.
- **Locks.** Each jail has its own inodes, but for those of eventfds and the like, and a lock on one of those refuses the capture earlier
  ([KN-12](bugs/locks-on-shared-inodes.md)). A lock that is busy never counts against the state.

## Room is kept
At first a capture with no room went ahead untried, and only a metric showed it. A host is fullest at a preemption, which is when an unrestorable save costs most: at 90% there was room for no trial at all,
and below that, trials that came together took it from each other. `TestRoomForTrials` failed so, for four small Pythons.

- **A reserve.** Trials may always have a 32nd of the host, 512 MiB of 16 GiB, where a small Python's is put at about 3 MiB. It comes from the 16th by which a host may pass its ceiling, so sandboxes lose nothing.
  The guard calls off only a trial beyond it. A pause's trial may use the disk that is kept for pauses.
- **Trials queue,** for up to 2 s.
- **A save that still has no room is refused,** if its neighbours have that room. The sandbox runs on. A pause is then tried again alone, smallest first, as one that lacks disk is, and only then goes untried.
- **Not refused:** a save that could never be tried on this host, or it could never be saved; a park, as a host that cannot park ends sandboxes; and a trial that a fault spoilt, as a failing host is a reason to save at once.
  Each says so in its reply, and the record keeps it.
- **Not built:** counting a waiting trial as memory in use, so that the policy makes room. A large one would pass the marks at which neighbours' commands are held and interrupted.

## What it cannot see
A host with another kernel or other sysctls; a restore that succeeds and differs; the bytes that only `Consume` reads; a wake that fails on the
sandbox's own disk alone; and a state that makes a restore hang, or fail in a way that the host could also cause.

## When a restore fails all the same
It says `Incompatible` at once, which no client retries. That now covers a restore that fills its own disk or passes its own memory limit, and failures that are
not a system call's. `resume` with `or_files_only` then starts the sandbox with no processes, in a new generation and with a warning. After a failed wake it
has the files of the park. Nothing is saved for that, so the last acknowledged state stays as it was; and a sandbox whose wake has failed is saved only if its trial succeeds.
The same request covers a start that says `LimitExceeded` or `Corrupt`. It also covers [damage to parked or offloaded memory](bugs/damaged-scratch.md).

## Tests
`TestTheTrialRestore` (sandbox) and `TestProcessesThatCannotBeRestoredLeaveTheFiles` (e2e). No program is known that fails a trial, so they
change a sandbox's files from outside. `AStartThatIsAlwaysDeniedSaysSo` now runs on a host with no room for trials, which would refuse its snapshot.

With the fixes of DSK-1, DSK-3 and ST-3 taken out again, the review's program for each was snapshotted, parked and paused on a real cluster. All nine were
refused, with `permission denied` from `mmap`, `opening /root/out: not a directory` and `making process 66`, and each time the sandbox answered afterwards.

## Cost
One restore for each capture, and a jail and a disk from the pools. These are medians of nine alternating captures each way, in milliseconds, without the
upload. Each followed an earlier capture. They ran on four cores of a machine that was heavily loaded, so only the sizes of the differences mean much.

| Untried, and tried | Snapshot | Pause | Park |
|---|---|---|---|
| Python | 10, 25 | 15, 30 | 11, 26 |
| Python with 200 MiB | 19, 43 | 20, 29 | 14, 29 |
| 50 processes | 107, 232 | 134, 296 | 149, 271 |
| 500 connections | 109, 170 | 140, 193 | 145, 201 |
| A file of 256 MiB open for writing | 54, 276 | 57, 264 | 12, 36 |

So a save copies each file that is open for writing once more, and shared memory too. A pause or a park stays frozen for its trial; a snapshot does not.
`BatchRequest` and `HostBatch` have a new field, and nothing stored has changed.

## Attempts to break it
An independent review looked for false refusals. Thirteen programs under tight limits each went twice through a park, a snapshot, a park and a pause: among them
SQLite, deleted programs, a full disk, a pool at its limit on processes, a mapped sparse file of 1 TiB and 3,000 locks. None was refused or went untried. They did not try `or_files_only`.
