# Recovering a rollout in a new sandbox

## The problem
A dead host spoilt all its rollouts: their callers waited 13 s, and then had a sandbox that lacked every turn since its fork. With [the long lease](long-lease.md) that wait is 33 s.
The promise of one place is about one id. A new sandbox has another, and so need not wait for a fence.

## The notice
| Option | |
|---|---|
| An event in a command's stream | Writes have no stream, and a rollout that is thinking has no call. |
| Gateways name silent hosts, and clients look at their handles | A handle's host is only where it was last forked or resumed. A drain makes it wrong. |
| **One stream for each client, with the ids on silent hosts** | Taken. It costs a gateway a few reads of etcd for each such host, and nothing while nobody watches. |

A late renewal alone is no sign, as every host is late after an election in etcd. So the gateway then pings the host for half a second. That comes to 1.5 to 2.5 s after a death.

## The new sandbox
It is a fork of the old sandbox's record, so the parent snapshot may be gone, and the save may be a pause. The same transaction makes the old record a tombstone.
So a save that the old host commits at that moment either comes first, and is what the new sandbox starts from, or fails. Unlike other forks it is never undone, since the state may be nowhere else.

The old copy may run until its host hears of the tombstone. With a closed network nobody can tell. One that can reach the outside is first ended by its host, or else the call waits for the fence.

## Which calls were lost
The prototype kept a list since the client's own last snapshot. But drains, periodic saves and other clients' pauses save too, and a replay after one of those would run commands twice.

| Option | |
|---|---|
| Ask the new sandbox which idempotency keys it knows | Keys do not pass to a snapshot's children, and are forgotten after ten minutes. |
| Compare the time of the save with the times of the calls | Clocks jump, and differ between hosts. |
| The command log | It has no writes, and no commands with `logged=False`. |
| **Number the calls that change a sandbox, and save the count** | Taken. It is one field of the saved state, and a gap shows calls from another handle. |

A replay begins the calls in the order of their numbers, each after the endings that its caller had seen. So it also holds for commands in the background, input in pieces, and calls made side by side.
The last calls that got no answer are not replayed. Their callers get an error and repeat them, which is one rule for reads, writes and commands. A caller that has begun another change, answered or not, has accepted the earlier ones. Where that or a call's place cannot be known, the replay is refused.

A handle remembers at most 16 MiB. That alone would let a trainer with 32,000 handles hold 500 GB, so all that is beyond 64 KiB a handle shares 256 MiB, oldest out first.

A wrong guess: we took any error but a fault for an answer. A live host hears of the tombstone before the client hears of the fork, so an open command ended as `NotFound`, and was both replayed and repeated.

## Under load
One run of 17,525 calls in 1,243 rollouts, on four cores of a busy machine. The client had one policy for all scenes: recover with a replay on the notice, or on `SandboxLost` or `Interrupted`.
No answer was wrong, and no rollout was spoilt. Its commands are deterministic.

| Scene | Rollouts hit | Usable again, p50 and p99 | Others' calls, p99 |
|---|---|---|---|
| No fault | | | 0.74 s |
| A host dies | 49 | 2.7 s, 3.3 s | 5.0 s |
| A host is cut off for 25 s | 83 | 2.4 s, 3.6 s | 7.9 s |
| A host is frozen for 25 s | 78 | 3.5 s, 5.3 s | |
| etcd and the store are away; all hosts are frozen; all are cut off, each for 25 s | 357; 254; 442 | | |

The dead host's rollouts had caught up after 9.8 s at the median. Their replays took the others' cores, which misses the bar of 1.5 times a calm run's p99.
So replays now get a quarter of a host's cores while anything else runs there (`policy/replays.go`). That has not been measured under this load.
The commit "scripts: what a dead host costs the other rollouts, and what write-back costs forkyard up" has a rig for it, which has run only at a tenth of the load.
On one machine all hosts share the cores, so three hosts' quarters are three quarters of them. That rig can also give each host cores of its own.

## How often trajectories replay alike
We ran seven of SWE-agent's published trajectories with its own tools, on marshmallow and pydicom, and then `recover(replay=True)`. We left out `submit`, and `pip install`, which needs a network.
**All seven replayed alike,** in 74 commands. But they are of two tasks, and none runs a test suite. So we added commands that agents often use:

| Command | |
|---|---|
| `grep -rn`, `find`, a script's output, pytest cut down to its count | alike |
| **pytest as it is** | **diverged 9 times in 11,** as it prints how long it took |
| `ls -l` of a new file, a minute later; `ps aux` | diverged |
| Python printing an object's address, or a set of strings | diverged |

So expect most rollouts that have run their tests to raise `Diverged`, unless the harness strips times inside the sandbox. The 1% bar holds only for deterministic ones.

### Letting the caller say what counts as alike
| Option | |
|---|---|
| Ignore durations by default | A program that measures time would be replayed with another result, unasked. |
| Compare exit codes alone | pytest ends with 1 whichever tests fail. |
| Give a callback both outputs | Handles would keep outputs, which would push calls out of their 256 MiB, for every user. |
| **A pattern that is taken out of each line before its checksum** | Taken, as `replay_ignores`. Only a client that sets it pays for the search. |

We ran pytest on 21 tests, one of which fails and prints an object's address, in six ways and three times each. Without a pattern all 18 replays diverged. With `TIMES_AND_ADDRESSES`, 15 were alike.
The other three had `--durations`, which orders the tests by their times.
