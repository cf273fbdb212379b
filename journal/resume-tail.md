# The tail of a fleet's resume

**Problem.** In the [resume on 200 hosts](runs/fleet-table.md), half of the hosts had finished after 125 s and the last after 198 s. The last ones were slower machines.
On [eight hosts](runs/eight-hosts.md), one host still had 17 batches to start after 160 s, while the seven others were idle. Every batch was handed to its host at once, and could move only if that host refused it.

Each host also fetched all its packs in the first 20 to 40 s. That saturated the store, and witnesses and first starts queued behind those reads.

## Options
| Option | Outcome |
|---|---|
| The gateway cancels a waiting batch, or sends it to a second host as well | Not built. The gateway cannot know whether the host has begun it, so starts would be thrown away. |
| The gateway keeps a window of batches for each host | Not built. It does not know how many other gateways send to that host. |
| **A host takes in about nine batches, and sends the others back every 5 s** (`host/intake.go`) | Kept. The gateway then looks for a host that has finished, and otherwise sends the batch again. |

A batch that is sent back has claimed and fetched nothing, so moving it costs nothing. A host takes over another's batch only while it has about two of its own left, since all gateways see the same host finish.
Only batches that may go elsewhere are treated so: those that name no host, or have `or_elsewhere`. The recovery of a lost sandbox is not.

A host now reads the store at the pace at which it starts sandboxes. It also no longer fetches whole packs that hold only files, such as a stranger's packages.

## Figures
These are single runs on eight hosts, on different machines, and they include other changes.

| | Half of the hosts; the last, s | Hosts' time spent waiting for the store, % |
|---|---|---|
| Before, calm | 132; 151 | 2 |
| Before, one slow storage node | unfinished after 230 | |
| After, with a quarter of the storage nodes | 91; 116 | 2 |
| After, one slow storage node | 110; 130 | 0 |

**What stands in the way.** The last host still has to start the nine batches that it has taken in, and to run their first commands. That is about 20 s on a slow machine. A smaller window would leave less time to ride out a slow disk.
