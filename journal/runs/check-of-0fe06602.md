# An independent check of 0fe06602, with the long suites

**Result.** `make promises` met only known issues and a bug in one of its scenes. `make random` found **a hang whose cause is unknown,** and `make parity` four unlisted differences.
`make model` and `make torture` were cut short. Three planted bugs had gone stale, and one test does not catch its bug.

All ran side by side within 32 minutes, on 32 cores at a load of up to about 145, from the Makefile's commands.
Runs marked * had their disks on an ext4 in memory, which is easier than a real disk.

## `make promises`
All 49 scenes ran once, with `-programs`, split among four rigs of seven cores. So no one cluster met them all.

| Seed | Scenes | Seconds | Faults | Calls | Plants caught, of 26 | Broken |
|---|---|---|---|---|---|---|
| 255914\* | 12 | 479 | 12 | 22,771 | 25 | P12 and P56 (KN-4: a debugger); P70 and P92 (KN-12); P101 (the scene's bug) |
| 704046 | 12 | 547 | 19 | 21,551 | 25 | P1 (RS-3: two programs read `EIO`, and were `Interrupted`) |
| 575157 | 9 | 641 | 48 | 19,880 | 24 | None |
| 76730 | 16 | 567 | 79 | 24,978 | 26 | P22 (CHK-7: a stale copy ran at its host's thaw, and answered nothing) |
| 255914\*, with the scene mended | the 4 of `trainer.go` | 196 | 8 | 7,925 | 24 | None |

The other plants had no place in those records. All 20 failovers took at most 16.6 s with services up; the longest, beside an outage of etcd, took 47 s in all.

**P101.** The scene called a gateway 0.2 s after restarting it, was refused, and ended before its third fault. It now waits for that gateway.

**Not exercised,** 22 of 103: P13, P38, P39, P67 to P69, P73, P74, P76 to P79, P84 to P90, P93, P102 and P103. The list names their tests.

**Promised in the manual, with no row of their own:**

- A restore of etcd takes no sandbox back in silence. P38 has only that nothing is deleted.
- An etcd near its quota refuses work, and a store that denies one host's writes sends new sandboxes to others.
- Reads turn to hosts while a storage node is silent.
- Clients leave a hung gateway within 3 s. P63 allows 20.
- On the shared connection an unread answer holds up no other call.
- Under verifiers a fault is a `SandboxError`. P77 has only Harbor and Inspect.
- The length of a turn on an overfull host, and everything about Kubernetes.

## The other suites
| Run | Result |
|---|---|
| `make faults-slow`, on five rigs, with one plant mended | **Failed:** another plant did not compile. Mended, it was caught on the same seed (159158), as the other six had been. The rest passed: clocks, the slowed store and second faults (684519), the chain and twelve hours (284959), both long pauses\* (17695, 593232), and the S3 client\*. |
| `make model`, with one plant mended | **Cut.** The four models hold, and their 35 bugs were caught. 10,010 seeds and 249 planned crashes passed. 24 of 26 plants were caught. "A member that has changed is overwritten" was still running, and "compaction swaps before it has uploaded" was not reached. |
| `make torture`\*, at 100 cycles | Passed, all 31 programs. |
| `make torture`\*, at its 450 | **Cut** after 14 minutes. 22 of 31 programs had finished, and none had failed. |
| `make random`\*, 5 of its 20 minutes each | **Failed** in one of three seeds of descriptors. All 28 seeds of memory and 10 of files passed. |
| `make parity`\*, three projects at once, on four cores and then three | **Failed** in three of 11 projects. PAR-1, KN-13 and KN-30 also showed, as listed. |

The stale plants were "a shared writable page", "acknowledging before upload" and "a member that splits off gets no record". CI applies none of them, so nothing had noticed.

### The hang
    go test -v ./test/random -rounds 60 -seed 279722445 -run Twins/descriptors

A child of a kept snapshot had the right state. It then took 30 random steps of its own, and did not answer within its command's two minutes.
The seed failed in both of two runs, at different places, so it depends on timing. The guest's threads were not looked at.
**It may be a race in the test's program or a fault of a restore.** In the second case it is a timeout that would be scored.

The unmoved twin took 30 steps at one of those places without hanging. That shows little: it draws other steps than a child does.

### The differences from a container
None was run again, so no cause is shown.

| Test | Where | What it looks like |
|---|---|---|
| psutil's `test_interrupts` | Alone, and under captures | Load: two readings of the machine's interrupts were 797 and 1,043 apart, and may be 500. |
| Commons IO's `testWaitForInterrupted` | Alone | Perhaps a race between its threads. |
| CPython's `test_epoll`, `test_control_and_wait` | Under captures | Perhaps its limits on time. |
| psutil's `TestFSAPIs.test_memory_maps` | Under captures | **Unexplained.** A library just loaded was not in the process's maps; an earlier test's copy was. The loader would do that if a new file had the inode number of a deleted one that is still mapped (compare KN-30). |

## Trials of the newest changes
Each sandbox kept an SQLite database in memory, and answered with its checksum and every step that it had been sent.

- **Turns** (\*). 22 sandboxes of about 110 MiB on a host of 1 GiB and two cores. All 110 answers were right, and the slowest took 12.7 s. Nine of 136 calls were `Interrupted`.
  Four commands that spin under a `timeout` of 8 s ended within 57 s.
- **A lone etcd** (\*), stopped 21 times for 0.5 to 7 s. All 57 rounds of pause, resume, snapshot, fork and destroy succeeded, all 120 answers were right, and `fsck` was clean.
  The slowest call took 19.9 s. Not tried: one endpoint that is a balancer before several members, where a try now also waits 4 s.

## Changes to existing tests
All since d447abb7 were read.

| Change | As strict? |
|---|---|
| 2c017e67: a test's server reads its request. | Yes. |
| afb2fa05: bubbles run on one thread under the race detector. | Their assertions, limits and seeds are the same, but CI now tries fewer interleavings. The janitor's and the ledger's tests also passed on seven cores without the detector. |
| a86d50cf: the lease's slow disk is in memory. | No loss was shown. But **with `KeepPace` doing nothing, the test passed on both the old rig and the new,** once each. So it is no guard of that fix. |
