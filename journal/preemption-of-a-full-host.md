# The pause and the resume of a full host

## Problem
At full size a pause took 19 to 28 s and a resume 12 to 17, where the bars are 10 and 6. A whole run takes eight minutes, so `scripts/performance.sh preemption` now plays the rollouts without thinking,
offloads them, and times only those two. With 20 tasks it has 352 sandboxes, and its pause stores 4.9 GiB, about half of a full host's.

## What limited them
Three pairs of runs on 32 idle cores of an AMD EPYC, with hosts of 8 GiB and seed 4242. **Each pair had another store, so no figure has three runs.** *After* has steps 1 and 2 below, and no others.

| Before; after | Ceph in memory | The same, with blobs of 512 KiB | A directory |
|---|---|---|---|
| Pause, s | 9.96; 9.30 | 10.21; 9.81 | 10.34; 9.71 |
| core-seconds | 191; 185 | 190; 186 | 101; 97 |
| read, GiB (a loop device's count twice) | 12.7; 7.7 | 12.8; 7.9 | 12.7; 8.2 |
| Resume, s | 5.35; 4.66 | 5.04; 4.81 | 3.59; 3.25 |
| core-seconds | 88; 72 | 84; 80 | 56; 52 |
| written, GiB | 2.3; 0.6 | 2.3; 0.8 | 2.0; 0.6 |

Neither used much over half the cores. The daemon's goroutines, printed in the middle of each, said why.
- **In the pause 39 to 59 waited for a turn at the disk.** That gave only 1,040 MiB/s into small pages ([huge-buffers.md](huge-buffers.md)). Behind that limit lay another: only 12 to 17 sandboxes were being captured.
- **In the resume 58 or 59 of the pager's 64 loaders waited for a sibling,** which was filling the same window of the same base.

**Three wrong guesses.** We had suspected the trial and the teardown. In a profile on four cores the trial is 6% of the daemon's CPU, and unmounting disks 10%.
Compressing is 20% with its check, reading offloaded pages 9%, allocating and collecting 12%, hashing 6%, and the copies into packs 6%.
Then we suspected Ceph's throttle: on a disk that claims to rotate, one pack costs 47 MB of its 64, so an OSD writes one at a time. That is so, but it was not the limit at 500 MiB/s.
The larger blobs stay, as the OSDs took 38 and 40 core-seconds with them, and 41 and 42 without.

## What the store costs
Core-milliseconds for a request to Ceph 16 with three copies in memory, its client included, on four cores of a busy machine. Turning its logs and its tracker off changed nothing.

| GET 16 KiB | 128 KiB | 1 MiB | 4 MiB | PUT 4 MiB | 16 MiB |
|---|---|---|---|---|---|
| 3.6 | 4.7 | 9.4 | 22 | 102 | 324 |

So a GET costs as much as 800 KiB do. On the idle machine a stored GiB cost Ceph 14 core-seconds, and MD5 and HTTP in the daemon 3 more.
**The main job runs Ceph on the host's own cores, so its 9.4 GiB take 5 s of all 32 before any work of ours.** With ours, 10 s is beyond the machine unless a pause has fewer bytes to store.

## Steps
1. **A copied file is captured before it leaves the page cache** (`sandbox/early_capture.go`). A quarter of rollouts copy a file of 32 MiB to change a few pages, and the pause read all of it back to find them.
   An idle sandbox is now stopped for an ordinary capture of its files when they are about to be written back. The next capture goes by `ctime`, as always. It gives up once a sixteenth is new, or after 250 ms.
   That is the fall in reading above: 7 MiB a sandbox. The rig's writers seldom write again after their write-back, so the job will gain less. Each capture costs about 20 ms.
   Judging by the page cache which pages were written would also cover later writes. But reclaim, direct I/O and a punched hole leave no sure trace there, and a miss is a wrong byte.
2. **A batch resume makes fewer requests, and its bases skip the disk.** Usual files are fetched across gaps of 256 KiB: 390 GETs for three families, in place of 923. A base's window comes in one request for each pack, straight into memory.
   An evicted base is then fetched from the store once more. Fetching around misses works on each 4 MiB of a large pack, where it used to fetch the first whatever was missed.
3. **Siblings fill different windows** (`pager/fill.go`). Each takes those that nobody has claimed, and waits for the rest without a loader.
4. **A pause's reads take turns by their bytes,** 6 MiB of them, apart from the four turns of faults. A window's pages are about 256 KiB.
5. **Three times as many sandboxes are captured at once** while the store is quick and staged packs have room (`host/pause_window.go`). A slow link still gets them one after another.
6. **The buffers of packs are used again.** A hedged PUT could read its data after the call had returned, so it is now only lent to the tries (`blob/loan.go`).

## At full size
**Both bars are missed.** These are runs of the main job with Ceph and probes on 32 cores, made for [another question](short-of-the-limit.md), so the policy differed between them.
The old build ran once, on another VM, and they did not alternate. Steps 3 to 6 were not timed alone, nor apart from the huge buffers.

| | Bar | ca21a902 | a26efc57, with all six steps |
|---|---|---|---|
| Pause, s | 10 | 20.4 | 19.4, 16.4, 18.8, 20.0, 15.4, 16.0 |
| Resume, s | 6 | 11.8 | 9.6, 8.9, 9.3, 9.7, 8.4, 8.3 |

The pause now keeps 20 to 24 cores busy, and reads 1,050 to 1,200 MiB/s, about 19 GiB. We expected more of steps 4 and 5, and do not know whether the disk is still the limit.
Our processes hold 3.0 to 3.4 GiB meanwhile, where they held 2.6. If step 5 shows no gain alone, it should go. The resume keeps 19 to 21 cores busy.

## Not built
- **Fetching each rollout's own pages before the resume answers.** Half the rollouts are graded, and the host cannot know which. It would double the resume's bytes, to speed up a next turn that takes 1 s for all of them together.
- **Unmounting later.** The resume follows at once on the same cores, and would pay for it.
- **MD5 in vector lanes.** It needs many packs at the same moment, and there are about two.
- **Staging files and snapshots.** A pause to Ceph writes under 1 MiB a sandbox to the disk as it is. A snapshot's scratch stays in any case, as the next capture builds on it.
