# The soak, and what a second review found

## The soak
`go test ./test/soak -v -timeout 2h -soak 20m`; CI runs 10 s. Two hosts of 2 GiB, on a shared machine of 32 cores whose
load average was often over 100. A *life* is a parent, a snapshot and three children. Each child is parked, paused,
moved, rolled back and snapshotted, also by callers who give up half way, and a counter in its memory is checked at each step.

| Before → after 20 minutes | e5856fe, 984 lives | 78577ff, 1,041 lives |
|---|---|---|
| Processes, loop devices, scratch files, stored bytes | 107, 64, 0, 168,740,855: the same | 107, 64, 0, 168,740,838: the same |
| Mounts | 46 → 46 | 50 → 50 |
| cgroups | 520 → 520 | the same, but **memory groups 118 → 182** |
| Descriptors, the most in any process | +2 | +2 |
| Goroutines: daemons; lazyfs, which keeps idle readers | +2, +2; +9, +7 | +2, +2; +16, +1 |
| Daemons' heaps after a collection, MiB | 35 → 41, 27 → 38 | 35 → 43, 28 → 40 |
| etcd keys, but for forks' receipts (kept an hour) | 5 more lanes | 5 more lanes |

**The second run fails.** By then jails' memory groups were kept for reuse. A spare that is still charged for over
256 KiB is passed over, and none is removed until a host has 512. So they are bounded, but do not go back. The test allows
32 more, and we have left it so. Its first form allowed none, and counted all hierarchies together.

Two more runs ended after 501 and 332 lives, when other work filled the machine's disk and a resume was rightly refused.
So no run has lasted an hour, and we have not shown that the heaps stop growing. A goroutine planted in each start
fails the short form (111 → 152).

## Small hosts
With `--host-memory` of 256 or 512 MiB, filling a host lost all its sandboxes. Its own processes had half of that, and on
cgroup v1 their system calls fail at the limit: the daemon died of `ENOBUFS` on the fence's socket, or stalled.
We guessed that 512 MiB for them would do. It did not: pausing 14 sandboxes of 64 MiB took them to 645 MiB. With
`GOMEMLIMIT` set from the host's size, the same pause peaked at 348 MiB (one run each).

One sandbox that wanted more than its host's ceiling, but less than its own limit, stalled for ever. It now gets
`OutOfMemory` at 90% of the ceiling. Refusing such a limit at `create` would have refused the default on any small host.

## Retries
- **A start either has not run, or is a loss.** `Start` returns a sandbox that failed after its programs were let go, so the
  host records it like any other loss, and never starts the same generation twice.
- **A start that the kernel denies three times is `Incompatible`.** Only errors known not to come from storage count: calling
  an outage permanent would be a wrong answer, where `Unavailable` is only slow.
- **Streams carry heartbeats.** The Python client repeats a call after 60 s of silence, and a repeated `exec` resumes its
  sandbox. So commands in flight would have undone a preemption a minute into it.
- **`Refused` means that nothing happened**, so a command that may have started, or a rollback that has landed, never gets it.
- **Pauses and resumes note their key in the record**, so a late duplicate undoes no later call. Only the last of each is kept.

## A second reading, of everything below the host
An independent review read `sandbox`, `process`, `jail`, `tracee`, `disk`, `lazyfs`, `image`, `warden` and their
small neighbours, at 8940058. Each of these has a test that failed first. Most lay where two features meet, each tested alone.

| What happened | Why | Now |
|---|---|---|
| SQLite lost commits, in 6 of 8 databases | Shedding made the pages with its records a file's. The next capture searched only private pages, so the restore left the old `st_dev` there | Those pages are not shed |
| A program's `open` failed with `ETXTBSY`, and so did a file call | A thread that could not stop for 10 s, under a stall or waiting for the host, was taken for one under a debugger | The call starts again; a file call lifts the stall |
| A sandbox could hang the host's shedding of files for good | It swapped a directory for a FIFO, and `os.Root` opens a directory as it would any file. That also listed a directory whole | Our own walk, with `O_DIRECTORY` and a bound |
| A snapshot that could never be restored; a capture that stood for 45 s; a broken lease | A write lease on a file that was mapped or unlinked | Refused by name |
| A command outlived its timeout | Its sandbox was parked, and one wake was refused | The wake is tried again |
| The rest of a private mapping from before a copy-up would have come back as zeros | A damaged chunk looked like the end of its file | The capture asks lazyfs whether it failed a read, and is refused |
| `argv` failed with "permission denied" | The search of `PATH` ended at a directory that the user could not enter, such as `/root/.cargo/bin` | It goes on, as a shell's does |

We expected the bugs to be in what shedding does to memory itself. A program that checks its memory against a model, while it
is shed, parked, forked and resumed in any order, found none in 3,600 rounds
(`go test ./internal/sandbox -run TestSandbox/AnyOrder -churn 300`, 12 seeds). It does fail if shedding holds no packs.

Seen and left, the first by a test and the others only by reading:
- Shedding names gives a directory that nothing holds another inode number, in a running sandbox.
- A copy-up that keeps the gate for 10 s makes a capture `Uncapturable`, though it will pass. One made by the child of a `vfork`,
  of a file that somebody is reading, waits 10 s for the parent and then goes on as under a debugger. It [no longer waits](../bugs/first-write-in-a-vfork.md).
- If lazyfs is killed while it puts pages into the cache, its thread may wait for a page that it was to fill. We took that to cost a minute.
  It could keep a host down for good, and has [since been fixed](../host-processes.md#a-lazyfs-that-cannot-die).

## The hour
`go test ./test/soak -soak 1h` passed at f19459d, on four cores of a busy 32-core VM: 2,614 lives. Cgroups, mounts, loop devices, processes, scratch
files and stored bytes were where they began, and memory cgroups went from 54 to 41, now that an idle host removes its spares. The daemons'
heaps grew from 13 and 17 MiB to 27 and 25. etcd kept 10,160 keys for the forks that it remembers for a while, which the test allows.

Half an hour passed at b1ccfb1, on a shared VM of 8 cores: 4,048 lives. The daemons' heaps grew by 11 and 22 MiB, and the test allows 24. A profile of
2,139 more lives gave a sixth and a half of the growth to `snapshot.Lenders`, which never hears that a snapshot is deleted. It was a general cache, slowly filling
to its bound. It is now a fixed table of 2 MiB, in which a new hash takes the slot of an old one.

## A reading of the upper half
An independent review read everything from `ledger` up to the SDKs, against rules 1 to 8. The protocol held. The bugs were at its
edges, where a call is repeated or overtaken. Each has a test that failed first; most are in `internal/gateway/gateway_test.go`, whose hosts only keep records.

| What went wrong | Why |
|---|---|
| Repeating a fork's key destroyed all its children, if one had since failed as `Corrupt`. | That looked like a child that cannot start, and a fork is all or none. |
| A fork that failed could destroy children with which its retry, on another gateway, had just answered. | Neither knew of the other. Now each retry is counted in the receipt, and only the latest try may give up. |
| Deleting an E2B snapshot by name also deleted snapshots of its descendants; deleting `:default`, all nameless ones. | The name is a label, and labels are inherited. |
| An acknowledged snapshot with over 32 labels could not be forked. E2B's 30 were enough. | A snapshot has its sandbox's labels and its own, but a fork applied the limit of one request. |
| A drain paused sandboxes that had moved on, where a command would then wait for ever, and failed for destroyed ones. | It was an ordinary pause of a list of ids. |
| Destroy by label, repeated on another gateway, succeeded before the hosts knew. | Lists leave tombstones out. |
| A write, an input or a rollback whose answer was lost could end as `Refused`, which invites a second one. | The retry found the sandbox paused, and no room to resume it. |
| `gc` could report `Corrupt`, for the wrong store, beside another collection. | A listing can miss both the old mark and the new. |
| A fork could not turn `still_between_calls` off. `status --quick` called every store one copy. | False and unsaid were the same. |
| A corrupt file whose name is not UTF-8 gave an error that could not be encoded. | One path passed by `api.Errorf`. |

`bench` follows the job. It did not note a larger host to resume on, and now does. Its RAM per sandbox leaves out page cache, and its
core-hours all but the hosts; [bench.md](../../docs/bench.md) now says so.

**Mended later.** Both readings left these, and each now has a test that fails without its change.

| What went wrong | Now |
|---|---|
| `Update` asked again without a rest while a crashed daemon's successor answered at its address. | It backs off, as other calls do. |
| Only the first janitor collected and measured, even if it alone could not reach the store. | Each probes the store every 5 s, and says in its renewals if that fails. Chores, parts of a compaction and `gc` pass it over. We did not let all do every chore: that multiplies the listing of a large store. |
| A command in flight waited for ever if its sandbox was parked and every wake was denied. | It is told `Incompatible`, and can be attached to if a later wake succeeds. |
| A shedding that mapped nothing held its packs for as long as the processes lived. | They are held once a blob is attached. |
| A second call did not wait for the shedding of files to let go, and captures gave way by a mechanism of their own. | Both are *chores* (`sandbox/chore.go`), which any call ends, and waits up to a second for. |

**Left as they are.**
- A lost sandbox that is to be paused on expiry is read every second until somebody resumes or destroys it. Pausing it would hide the loss.
- `snapshot.Diff` serves only tests, but of two packages, and needs the tree's internals. `ledger.At` has moved to `kvtest`.

## A soak on a small disk
An hour's soak at e836534, on 8 cores with 15 GB of free disk, **failed after 27 minutes** and 3,848 lives: a resume was refused because the disk was short. Nothing had leaked.
The two hosts' caches grow by about 3 MB a life, and gave way only at the same 2 GiB at which admission refuses. They now give way 512 MiB sooner.
Then 25 minutes and 3,486 lives passed at 1c19a93, with only 5 GB free.

**The hour passed at e69c215**, on 8 cores with 14 GB free, of which the caches left under 3 for the last 18 minutes or more: 6,296 lives. Processes, mounts, loop devices, scratch files
and stored bytes were where they began. Memory cgroups went from 86 to 102, and the daemons' heaps from 19 and 20 MiB to 29 and 30. Half an hour had passed at 8f267cb, beside other tests.

## A full disk that was not
In `BenchmarkNeighbours` on 32 cores, three of six disk fillers were told that their disk was full, and could then write 32 MiB more. We infer that the host was writing out the
file that they had just deleted, and by holding it open kept its room. Shedding files now ends before a call begins (e33dcc8), and in one more run none of six met it. No test forces
the race, and a background process that deletes a large file at that moment can still meet it.
