# Committing to etcd

## Problem
Rules 1-3 make every save one guarded transaction. Three things get in the way: a transaction that timed out may land at
any later time; etcd takes 15,000 single records a second but 85,000 batched ([engines.md](engines.md), commit e86b9c4);
and by default it allows 128 operations in one, where a fork has up to 32,000 children.

## Knowing what became of a write
| Option | Why not |
|---|---|
| Retry the compare-and-swap; on a conflict, read the record | By then compaction or a destroy may have changed it again, and "did my pause land?" has no answer. A delayed create can also land after a delete. |
| Stamp each record with its writer | The same: the stamp goes with the record. |
| A receipt key for each commit | Exact, but one more put for each, and all of them to clear away. |
| **A lane key for each batch (chosen)** | One put for up to 39 commits. |

Each process has up to four lane keys. A batch compares its lane's revision and puts the batch's number there, so at most
one try ever lands, and the key says at what revision. Reading each commit's guards one revision earlier gives its exact
outcome. So callers see success or a definite refusal unless their context ends. The price is that etcd must keep a few
minutes of history. The first three options were argued away, not built. The planted bug "a retry is not told from its
first try" is the first option without the read, and the simulation catches it at seed 4.

## Large transactions
etcd counts its 128 operations along a path through nested transactions, not over the whole tree. Split 40/48/40, one request
carries 39 commits that fail separately, or one fork of about 900 children, on any etcd. A test holds these numbers to a
real one. Larger forks write under a pending root that hides the children.

Siblings share an id prefix and their labels, so the label index has one entry for a fork, not for a child. Pack lists take
a byte a pack, and 13 for each upload. Paging through a range is quadratic, since etcd counts all of it each time (11.5 s
for 300,000 keys by the thousand, in engines.md); ids are hashes, so scans cut the range by their first two letters.

## Figures: SIMULATED hosts, real etcd, ledger and janitor
`BenchmarkSimulatedFleet`: 1,000 hosts with their own connections, renewing every second; 1,000,000 records of 75 packs
each; 3 etcd members. All ran on one 32-core machine **shared with other work, at a load average of 60 to 300**, once each.
The columns differ in load as well as in code, so they do not show what the change gained.

| | before the window (d6eeb89) | with it (9327968) | again (1448434) |
|---|---|---|---|
| 2,000 forks of 16 | 1.8 s | 0.8 s | 0.9 s |
| the same with a time to live, ending at 1,000,000 records | 1.7 s | 1.5 s | 1.8 s |
| one fork of 32,000 | 2.5 s | 1.1 s | 0.9 s |
| list one task's children / one host's sandboxes | 42 / 17 ms | 18 / 3 ms | 296 / 3 ms |
| pause 300,000 by label | 52 s | 34 s | 54 s |
| **slowest renewal meanwhile** | **16.5 s** | **8.6 s** | **13.9 s** (median 0.27, p99 5.2) |
| resume them; slowest renewal | 41 s; 15.2 s | 31 s; 6.3 s | 48 s; 9.6 s |
| destroy 32,000 by label | 3.2 s | 2.7 s | 9.3 s |
| read every root | 56 s | 23 s | 38 s |
| a host's death to its fence | 14.8 s | 14.3 s | 15.4 s |
| etcd's file; memory of a member | 1.3 GB; up to 2.7 GB | 1.3 GB; up to 2.6 GB | 1.3 GB; up to 2.5 GB |

## A wrong guess, and what is still open
We thought that renewals were safe because they take no lane. But they wait in etcd's log, and 1,000 hosts with four full
lanes put 156,000 commits there. Members now keep a window of bytes in flight, 8 KiB at first, which grows only while etcd
is quick. These runs do not prove that it helps. The slowest renewal is still longer than the 6 s term, which would freeze that host's sandboxes for a moment. No
host was marked dead in these runs, but 36 were in another, at a load average of 650 to 800 ([fencing.md](fencing.md)).
We do not know how much of the rest is the starved machine, with all 1,000 hosts in one
process, and how much is their unpaced reads. The benchmark has them all commit at once, with no capture or upload first.
It needs a run on quiet machines.

## Renewals behind a preemption, again
Reading the code found worse than slowness. A try was given up after 1 s, and a renewal after 2.5 s. So while etcd took over a second, every
renewal landed and none was ever answered: hosts looked alive, and stayed frozen. With a lag of 3 s on a fake clock a host was frozen for
54 s of 60. Renewals now overlap, one a second, and each waits a whole term. That host is never frozen.

The queue itself is the smallest windows of all hosts, which no window can shrink. So a host whose batches stay slow now rests between them,
for at most 4 ms for each member of the cluster. That cap keeps a small cluster, whose etcd is slow for other reasons, from resting for nothing.

SIMULATED, on a fake clock: an etcd that applies in order, loaded as 1,000 hosts load one that takes 9,000 commits a second. The work alone takes 35.8 s.

| | The pause | Slowest renewal, after the first 10 s |
|---|---|---|
| Overlapping, but tries of 1 s | 52 s | 3.7 s |
| Each waits a term | 52 s | 1.9 s |
| And hosts rest (40 runs each) | 42-54 s, median 46 | 0.37-0.65 s |

The first batches all come at once, and one renewal waits 1.8 s behind them.

## On a real etcd it was the reads
`BenchmarkSimulatedFleet` then ran on an idle VM of 4 AMD cores, which three etcd members shared with all 1,000 SIMULATED hosts, over 1,000,000 records. Its hosts now renew as real ones do.
A renewal is *late* if its host's term ran out before it was answered. The slow ones all fell in the seconds in which hosts read their records, 300 each, before committing any.
So a host now reads 32 at a time. Single reads, which calls wait for, are not held. Pausing 300,000, and resuming them, in the order run:

| | Slowest renewal, s | Late | Took, s |
|---|---|---|---|
| Before | 6.1; 4.3 | 81; 34 | 64; 62 |
| Before | 5.0; 4.8 | 11; 7 | 58; 47 |
| **32 at a time** | 3.0; 2.4 | 29; 0 | 70; 47 |
| Before | 3.4; 3.5 | 1; 0 | 54; 43 |
| **32 at a time**, four more runs | 2.2-3.0; 1.7-2.5 | 0; 0 | 43-59; 40-49 |

No renewal of those 29 took over 3 s, so we suppose that the starved benchmark sent them late. The last two runs went on to pause and resume all 1,000,000:

| | Slowest renewal, s | Late | Took, s |
|---|---|---|---|
| Pause | 2.4; 2.7 | 0; 0 | 190; 177 |
| Resume | 3.9; 5.0 | 0; 0 | 249; 263 |

That of 5.0 s timed out, and the next one, which overlapped it, came in time. So on this small machine there is no margin. Gateways are not paced: while four of them recorded 900,000 forks
as fast as they could, 34 and 4 renewals were late in two of the five runs with this change.

## A change that is given up raced its own lane
`TestSimulationRepeats` failed in two runs of `make test`, and many times in repeats under load, always at call 722. A caller that gave up sent its next change while
its lane was being freed, so it sometimes opened another. No outcome differed, but a seed no longer fixed the run. A caller now waits for a
batch that nobody wants, which ends at once: 192 of 192 repeats passed.
