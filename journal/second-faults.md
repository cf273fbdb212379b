# A failover beside a second fault

## Problem
On sixteen machines 7 of 17 failovers took over 20 s, and in a later run on fifteen, 5 of 13 ([promises](../docs/promises.md)). The first client was
always told within 16 s, so [fencing](fencing.md) was not the cause, and is unchanged. In nearly all of them something else was broken too.
`TestFailoverBesideASecondFault` kills a host under a sandbox of 150 MiB, with one more fault that lasts up to 40 s. On 8 shared cores, in seconds:

| The second fault | Before (f862bf1) | After |
|---|---|---|
| One gateway of two has no etcd | 41.1, 41.2, 41.7 | 13.8, 13.5, 13.3 |
| Two of the three other hosts have no store | 42.8, 40.7, 41.8 | 13.2, 12.9, 13.0 |
| Two of them are cut from the gateways | 13.4, 13.4, 18.4 | 14.6, 15.0, 13.7 |
| One gateway reaches no host | 28.4, once, on real machines | 13.4, 13.2 |

## A gateway that is cut off
It retried etcd until its caller's deadline. Clients take turns among gateways, so soon all their calls were there.

**Not taken: a limit on the ledger's retries.** Every handler would have to be right about a step that fails halfway, and some are not: a resume that waits for room
ends with the last refusal, and a snapshot that cannot look for its earlier try reports a loss. It would also leave the calls that wait on a host in the same partition.

**Taken: it behaves as if it had crashed** (`gateway/contact.go`), which the protocol already survives. After 5 s without any answer from etcd, every call is cancelled, sends nothing more, and
ends as `Unavailable`, even if its handler succeeds. Five seconds is the term: if etcd is away for everybody, the hosts are frozen by then. Any transaction counts as an answer, so an etcd
that is only overloaded cancels nothing. The same holds when two or more hosts are live and none answers a ping.

Refusing is not enough, since half of all tries would still come, and back off. So answers carry `Retry-After`, and both SDKs pass that gateway over.

What it costs:
- A lone gateway without etcd used to serve sandboxes whose host it knew. It no longer does.
- Clients now spend their patience on an outage, where they used to wait. That of the CLI and of Python went from 30 and 60 s to 90.
- A repeated `exec` resumed its sandbox, so a slow etcd could have undone a preemption. A retry now says that its command has begun, and waits.
- The E2B layer has no other gateway, so its calls wait as before. So do port connections and imports that are under way.

Calls to a silent address also queued for dials, two at a time and 5 s each: 50 s for 20 calls, on a fake clock. They now share one timeout.

## A host that looks idle because it is cut off
A host without the store renews, is the least busy, claims the sandbox, and then waits. A claim cannot be taken back. So before a lost sandbox is offered, the host has 500 ms
to read its record and manifest (`Host.Fetch`), or else counts as busy. If all are slow, one is taken all the same, 1.5 s later.

## Fetching during the wait
Rule 5 has everybody wait 6.7 s between the mark and the fence. A gateway that holds a call for the sandbox now has its *heir*, a host chosen by a hash of the family, read the saved state meanwhile,
and the resume prefers that host. Nothing is claimed or run. We let each host have 2 MiB/s from the store, by dropping packets; the state is about 20 MB there.

| | Failovers, s |
|---|---|
| No fetching ahead | 24.0, 23.4, 24.0 |
| In steps of 8 MiB, for 10 s (bd8e382) | 20.9, 26.6, 21.3 |
| In steps of 8 MiB, until the fence | 22.0, 22.1, 22.1, 20.0 |
| **In steps of 1 MiB, until the fence** | 21.5, 12.4, 17.3, 19.1 |

We expected the whole 6.7 s. We suppose that many large reads on a narrow way time out and are hedged; and after the fence the daemon and lazyfs fetched the same bytes. At 16 MiB/s all took 12.7 to 13.8 s,
with or without. **One of four is still over 20 s**, and no bound holds on a store that is slow enough. So that case (in 0bec34b) was a measurement, and is not kept as a test.

## A roll call of etcd's members: not kept
On real machines calls stalled for 4 to 13 s around some faults of one etcd member. We guessed that quick refusals during an election run the tries' timeouts up, and that tries then come round to the silent
member. So a slow try had every member asked for something that needs no leader, and those that did not answer were passed over (2f99c92). On the rig, over 15 cuts of one member each, the slowest read took 2.1 s
with and without. In the worst real case every host stopped answering, 15 s after another member had come back, so we now suppose that etcd itself had no quorum. Its logs were not kept.

## Reads that waited for a dead machine
A later [check](runs/independent-check-2.md) saw reads wait one or two minutes while the store served others. A try was given four times the slowest recent answer, up to 30 s, times its size in MiB;
a second try had to be paid for with hedges, which an outage uses up; and two that were both lost left no room for a third. The connections to a dead machine also stayed idle in the pool for a minute, for further
tries to pick. On a fake clock, a read of 4 MiB whose first two tries are lost failed after 120 s.

Now a read that has been silent for 2 s, and is late by the recent mean, gets a second try free. Only one of the two waits as long as a slow store may need, and the other is replaced
after 2, 4 and 8 s. That read takes under 5 s. A store that becomes slow for everybody gets up to four tries for each of the first reads, until the mean has caught up. Connections are probed
after 2 s, so those to a dead machine are gone after 6. That these caused the waits on real machines is inferred.

## A full host's queue
A lost sandbox joined the queue of its new host behind every call that had come since its own host died. It is now counted as having waited those 13 s, and so is its first command.
Only the gateway's half has a test, and the gain has not been measured.

## Left
- After an outage of etcd, a silent host is spared for as long again, up to 30 s. One that died during a freeze of 20 s was lost 26 s after that ended.
- A sandbox of 144 MiB still took 10 s to read itself in, once, from a Ceph that was short of CPU.
- A frozen gateway holds the calls that it has for 7 s, once for each client. A shorter ping would drop uploads on slow links.
- A gateway that is cut off just before the fence still adds up to 5 s, and one that is cut from a single host 10 s.
- A host that is cut from its peers waits 500 ms for each of them, every 10 s, before it reads an image from the store.
- While Ceph gets over the loss of a node, a resume waits for what was not fetched before.
