# Placement and routing with many gateways

## Problem
Gateways share nothing but loads that are a second old, and clients take turns among them. With one gateway that does not
show. With six it broke three things.

## A snapshot's home
Only the gateway that had taken a snapshot knew where its data was warm, so the other five would fork it cold elsewhere. The
snapshot's record now names the incarnation that took it (30fe22d). Children go there unless it is crowded, or has 64 sandboxes
more than the best of eight other hosts. We found this by reading, and did not run the old way on several gateways.

## Routes
Each gateway had to read each sandbox's record once, so with six of them most first calls waited for etcd: 32,000 single reads
in a storm. We could pin a client to a gateway, which loses the even spread, or let a gateway watch records, which the design
forbids. Instead a call carries the host on which its client last saw the sandbox. The host has the last word in any case, so a
wrong hint costs one detour. The Go and Python clients send it; others work as before.

## Herding
Each gateway takes the emptiest of eight random hosts, counting what it has lately placed itself. We thought that enough. But a new
task counts as one sandbox, while hosts differ by tens. At 400 hosts the first step, on empty hosts, was ready in about 25 s,
and later ones took 35 to 45 s: some machines ran flat out while the median one was at 30%.

So a recent placement now counts for more than its sandboxes. In `TestGatewaysWithOneStaleViewDoNotHerd`, six placers with one
stale view place 2,000 tasks on 400 hosts that hold 200 to 300 sandboxes each. This is a **simulation**, five runs each:

| A placement counts for | Hosts used | The busiest got (its share is 5) |
|---|---|---|
| itself | 171 to 183 | 42 to 47 |
| 16 more | 207 to 219 | 19 to 21 |
| **64 more** | 332 to 350 | 12 |

## Evicting one sandbox
The cold probe evicts its sandbox three times a second. Every host read two records for that, and dropped all its idle mounts and
decoded nodes. The gateway now reads once, and a host that has none of the packs does nothing.

## At 400 real hosts
With 64, preparing a task took 30 s at p99, where it had taken 48. But the group wait at p99 went from 3.94 s to 7.31 s in that run, which had other
changes too. We cannot rule this one out as the cause. [docs/scale.md](../docs/scale.md) has both runs.
