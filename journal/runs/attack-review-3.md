# Third attack review: builds, ports, reused disks, `/dev` and deltas

An independent review of the work from fad3d7c to a821091, and independent of its fixes too. It had under an hour, so it is not exhaustive.
Attacks ran on 95cd327 unless it says otherwise, with `forkyard up`, two hosts and Linux 7.3, mostly once each. Linux 6.12 was not tried.

**No escape, no read of another sandbox's data and no wrong byte was found. One sandbox could cut a gateway off from a whole host, which is fixed.
Code in a build can still use up a gateway's memory.**

## Findings

### 1. High, fixed (35c47d4): four connections that a sandbox does not read block every call to its host
A gateway's calls to a host share one HTTP/2 connection. Its window was 4 MiB, and each stream may leave 1 MiB unread. A sandbox accepted connections on a port and
never read them, and a client sent a few MiB to each. After the fourth, a neighbour's `exec` hung; so did `create` on that host. `forkyard forward` did it too, so the cause is
older than the WebSockets. With those the block outlasted the client. The window is now 1 GiB, and the neighbour answered beside 256 such connections.

### 2. High, open: code in a build stage can use up a gateway's memory
`readEntries` (`builder/files.go`) bounds an archive's contents and its number of entries, and not its names. `COPY --from` reads what the other stage's own `tar` wrote.

    FROM base AS a
    RUN ...   # makes /usr/local/bin/tar a script that writes 1,500 empty files with names of 1 MB
    FROM base
    COPY --from=a /etc /x

The gateway's peak went from 80 MiB to 6.2 GiB, and the limit allows a million such entries. Also, `Files.add` is quadratic in a name's depth: one entry 25,000, 50,000 and
100,000 directories deep cost the gateway 1.0, 3.5 and 15.9 s of CPU. `ADD` of an archive goes through the same code. `image/tree.go` has the bounds that are missing here.

### 3. Medium, open: a WebSocket whose sandbox does not read outlives its client
While `passMessages` is blocked in a write, nothing notices that the client has gone. After 256 clients had reset their connections, the gateway held 847 MiB and the host's
daemon 468 MiB (on 35c47d4), and the sandbox could take no more connections. Destroying a sandbox freed its descriptors. By arithmetic, four such sandboxes on one host would fill the new window too.

### 4. Low, open: a sandbox can make its snapshot fail as `Unavailable`
`truncate -s 7E /dev/.shm/x`, or the same on a memfd, gives "do not fit in a blob". That should be `Uncapturable`. As it is, the cluster gets the blame, and `forkyard fork`
had not returned after 90 s. The sandbox runs on.

### 5. Low, open: `/dev/.shm` drops state in silence (rule 8)
A file's `user.*` attribute, and the directory's own mode, were gone in a fork. A directory, link or FIFO there is refused by name, as documented, but the error speaks of
"process 0 ()" and advises ending it.

### 6. Low, documented: ids above 65,535 share the kernel's counts
A sandbox that left thousands of descriptors in flight as user 100000 made a neighbour's `sendmsg` as that user fail with `ETOOMANYREFS`. As user 1000 it had no effect.

### 7. Low, by reading: the build cache trusts every holder of a key
A cached step is found by its labels, which any caller can set. An E2B upload's hash is the caller's word, and the cache key has the hash and not the template. So one
template's false upload can reach another's `COPY`. There is one tenant, so this breaks no promise, but keys cannot be scoped until it changes.

## The changes to the policy, pauses and resumes (92a0cd4 to 95cd327)
Reading found no loss of data, wrong answer or deadlock. It found three delays.

| Delay | Evidence | Now |
|---|---|---|
| A head start of 30 s passed the 13 s by which a dead host's sandboxes keep their place. | In a policy script, a later command went first. | 6 s again (10461ee). No test relates the two numbers. |
| A batch that queued for room made every other, failovers included, wait 15 s. The wait could also use up a caller's deadline. | Reading. | Fixed in 1d10444, by reading. |
| Two large sandboxes whose capture drags kept the rest of their group waiting. | A pause of 16, of which 8 hold 70 MiB and are stuck in `vfork`: 10.1 to 10.2 s before, 40.1 s after. | 19.1 s on 35c47d4. Three runs each. |

## What held
| Surface | Tried |
|---|---|
| Reused upper layers | 60 sandboxes in turn, 59 on a used layer, each leaving files, attributes and modes. None found a byte in preallocated blocks. Inode numbers, free counts, `/dev` and the root's attributes were the same in all. |
| Ids | Own ranges end at 2^31, where the shared one begins; that ends at 2^32 - 2^15. `chown` past it fails. Set-uid files that an image gives to ids past it belong to nobody. |
| `/dev` | 14 images with `dev`, `dev/shm`, `dev/pts`, `dev/.shm`, `dev/null` or `proc` as a link into the jail's staging area, or as the wrong kind of file. Each started with an ordinary `/dev`. 8,191 hard links in `/dev/.shm` survived a fork. |
| Build contexts | `..`, links and hard links to a file of the gateway, writes through them, a loop of links, and `FROM` a local path. Nothing was read or written outside. |
| Leftovers of builds | No process, sandbox or transfer file was left, and an `ARG` was not in the image's environment or log. |
| Shared layers | A plain tar that names a chain made none. By reading, a chain is named only once its layers' digests are proved. |
| The command log | `forkyard logs` drops escape sequences, and shows no variables. Siblings did not see each other's commands. |
| WebSockets | No key gives 401, a foreign origin 403. The gateway's own port is not reached. A frame that claims 2^60 bytes is streamed. |
| Deltas | 400 forged images, with deltas over each area in turn, past its end and past a page's, and without a base: 278 were refused and 122 restored, with no panic, and a good fork was right afterwards. 480,000 runs of `FuzzParseDeltas`. |

E2B's templates were only read. The console's new pages were not attacked.

## The tests that were changed
This part was done by reading. **In `test/faults`, no limit, timing, workload or seed was changed**, and `.ci` is unchanged. No test was removed without a replacement.

| Change | Verdict |
|---|---|
| The faults checker | Stricter: any `Uncapturable` is a violation. The time until the last resume is printed and not judged; the 20 s limit is judged as before. Three cases are new. |
| `clustertest` | Stricter: `Interrupted` is an error, except in four tests that overfill a host. |
| The policy's scripts | They follow the new decisions, and compare whole outputs as before. `park` and `cache` gained a step so as to reach the actions that now come later. |
| The fleet benchmark | Not a gate. It adds phases, and still fails if a healthy host is marked dead. **Hosts now commit 320 records at a time, not their whole share, and renew as real ones do,** so its times do not compare with earlier ones. Late renewals are printed, and fail nothing. |
| `process`'s torture | The same for a minute, after which gaps widen to a second. **Weaker for progress:** a program that frequent moves starve now finishes. Its answers are checked as before. |
| `ShortCommandsSurviveTorture` | **Its timing changed.** Gaps were 0 to 6 ms, and now scale with a measured wake, never below that. A slower wake would widen them, and so go unnoticed. |
| Timeouts of commands: 2 to 5 minutes in `sandbox`, 1 to 5 in `fds` | They only end hangs, and apply on every machine. **A stall of one to five minutes now passes.** |
| `MoreThanTheHostHasIsOutOfMemory` | Replaced, as the behaviour changed to `SandboxLost`. The new test has two more cases, and is as strict. |
| `PrioritiesReachTheKernel` | The same on 6.18 and later. It asks the code under test whether to expect a quota, so it would not notice a wrong `QuotasAreSafe`. |
| Attacks on `/dev` and ids | "Cannot create in `/dev`" went with that behaviour, and "cannot remove or rename" came. Forbidden ids moved past the new range. As strict for the new design. |
| Closed egress times out | Stricter: the packets must have gone to `eth0`. This closes a gap that the second review named. |
| The soak's cgroups | Each hierarchy must now have as many groups as memory's, which may have 32 spare; it had to be exact. That follows the reuse of groups. |
| E2B's merged builds | One log must have the step's output, where all had to. Each build's image is now checked to have it. As strict. |
| Programs, key rotation, `/proc/stat`, the stubs' header | More is tried (offloads, an upgrade), or they follow a changed format. The identity test lets a restore change the header's 168 bytes, where it had 48. |
