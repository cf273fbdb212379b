# Rewards that placement decided, and excuses that a sandbox could earn

An [independent check](runs/independent-check-2.md) left three ways in which a score did not follow from the program alone (its findings b and e).
We chose among the options by what each gets wrong. Only the last part was measured.

## A host that is smaller than a sandbox's limit
A sandbox of 2,048 MiB on a host of 2 GiB was killed at 1,382 MiB, and the trainer scored `OutOfMemory`.

| Option | What it gets wrong |
|---|---|
| Refuse the sandbox on such a host | Few sandboxes reach their limit. No host under 3 GiB could run one of the default size. |
| Lower the limit to fit the host | The limit would change at a resume, and siblings would differ. |
| Move the sandbox when it gets there | The kernel kills within one page fault, and there may be no larger host. |
| **Prefer hosts that are large enough. On another, reaching the lower figure is `SandboxLost`.** | There a program can lose its sandbox on purpose. It gets no score, good or bad. |

The message names both figures, and [the guide](../docs/operations.md#a-hosts-memory) says how large a host must be.

## Tipping a nearly full host
A hold was the sandbox's own only if it had over half of what was in use. On a host that others had nearly filled, a small sandbox could
allocate until all were frozen, and was interrupted with them.

Now a hold is also its own doing if it has lately grown by more than all the others together, and by 16 MiB (`sandbox/blame.go`). It is then not interrupted.
But it is within its limit, and on another host it would have run on, so its deadline stops as in any queue. Only a timer inside the program can fire.

Blaming whoever grew last, or most, would score an innocent rollout whenever siblings run the same test together. With "more than all the others"
at most one is blamed, and siblings that grow together are all excused.

## Slowing the store
Any read that had no byte for a second was an outage. But a host sends 32 reads at once, and a store that takes them in turn at 50 ms
each keeps the last waiting for 1.6 s. One sandbox with many threads can bring that about, and so can an ordinary resume.

| Option | What it gets wrong |
|---|---|
| An outage only if no read at all gets a byte | One silent storage node holds up a quarter of the reads, while the others go on. |
| Blame the sandbox that has the most waiting threads | One thread can start any number of reads with `posix_fadvise`. |
| Send fewer reads at once while they are slow | A store that is far away, or recovering, needs many at once. |
| **A silent read is no outage while others are answered after half as long a wait** | A store that is slow for everybody, and still answers a busy host once a second, counts as loading. |

In a queue that moves, the reads that are answered have waited about as long as those that are not. Beside a silent node they have hardly waited.
So each cache reports both waits, and the daemon takes the longer of its own and lazyfs's, since their reads share one queue.

**That was not enough.** We had assumed that reads take turns. On a full link they do not: packets are dropped, and one connection backs off for seconds while the
others flow. So a silence is no outage either within 3 s of a read whose bytes took over half a second to arrive. A store that is slow to answer does not cause that, since its
bytes come quickly once they come. In `TestSlowingTheStoreEarnsNoExcuse`, on Ceph, with 64 readers and two links of 20 Mbit/s:

| | Runs that earned `Interrupted` | Time said to be lost, of about 22 s |
|---|---|---|
| Any silent read | 2 of 2 | 10 and 13 s |
| Unless the queue moves | 3 of 4 | 1 to 8 s |
| **Or the link is full** | 0 of 8 | |

The price is that a silent storage node goes unnoticed on a host that keeps its link full. A timer inside a program can then fire, as it can for the loading itself.
