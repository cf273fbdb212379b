# The SDK for a trainer

Nine of twelve things that a trainer tries on its first day failed: keys, a shell, cut output, a result's cost, a log after the rollout, [two kinds of graft](grafts.md), labels that change, and
snapshots that go with their run. So did 20 MB of stdin. None may cost a plain command or a plain fork anything.

## A shell is no process
| | |
|---|---|
| One bash that reads commands from a pipe | It keeps jobs and traps. But its commands have no key, deadline, log entry or verdict of their own, a marker must frame their output, `exit` ends it, and each fork restores one more process. Not built. |
| **A script that loads the last state, and saves its own** | Each is an ordinary command. It uses only builtins, so it starts no further process. The state is in the sandbox's tmpfs, so a full disk or a `diff` does not see it. |

`eval` numbered lines from the end of its quoted argument, so that is put on one line.
The first version saved every variable, which undid a fork's `env=`, and wrote over its one file, so a failed save emptied the shell. Now two files take turns.

## A result's cost
Init's `wait4` now fills a `rusage`, which rides in the message that it sent anyway. The cgroup's counters would take two more reads for each command, and count background jobs.
A restore starts the kernel's counts afresh, but a capture had the CPU times already, for the stubs. The peak is not carried over: that would take a read of `/proc` for each process in each capture.

## Cut output
A client could cut by itself, but would carry every byte, and the command would still be killed at 256 MiB. So the host passes the head on, and holds the tail in the command's saved state.

## Keys
A restarted trainer samples its turn again, and may send another command under the old key. The old result would then be a wrong observation. So a command with a chosen key keeps a hash of its request.
A fork's key is the whole cluster's. Two runs that both chose "step-1" for one snapshot would share sandboxes, so the SDK hashes the source and the labels into it. Streamed input is keyed by its offset.

## A run's lease
A time to live on each sandbox would take 300,000 renewals, and ends neither paused sandboxes nor snapshots. So a run is one key, and the janitor acts by label.
A lapse only pauses, as a preempted trainer looks like a dead one. With a client's kind of pause, the commands of a trainer that was only slow waited for ever, so it is a host's kind. Removal is a week later, and first marks the run by compare-and-swap, so a renewal either wins or waits for an empty run.
The SDK renews on a thread of its own: a training step may block the event loop for longer than the lease.

## Logs after the end
| | |
|---|---|
| In etcd | Up to 32 KiB for each of 32,000 rollouts is 1 GiB a step. |
| In the store | It would last, but takes a request for each destroy, or else an index and a second collector. |
| **Two files on the host** | One buffered write, off the path, and 24 bytes of index. They go with the host's disk, and a search by label asks every host. |

A log is put away whenever its sandbox leaves a host, as no host hears of the destruction of a paused one.
With two hosts killed under 328 rollouts, two logs came from an earlier pause and did not say so. Now any that is not from the destruction itself is marked.

## Labels that change
Labels were indexed by family, in a receipt of at most 64. One that is set later gets an entry for its own sandbox, in the same index. Paging then stopped just short of those entries, and never ended;
`TestListingsFindLabelsThatWereSetLater` found that.

## A sandbox's own id
A variable is stale in a forked process, and a file on the disk or one more mount costs every start. The NIS domain name costs one call in a table that is sent anyway.
A link to it at `/sys/forkyard/id` was built and taken out: a program that watches all of `/sys` would follow it into `/proc`, where no capture can find a watch.

## What was measured
Twelve workers ran rollouts in shells, with keys, pauses and grafts, for 110 s, beside 81 collections, while each of two hosts was killed. 317 gave the right bytes, 11 were `SandboxLost`, and `fsck` found nothing.
Nothing has been timed yet. `scripts/trainer-costs.py` is for that, and has not been run. `TestAGraftDoesNotGrowWithItsTree` counts bytes: a graft of 42,000 files writes under 2,000.
