# Placement and routing with many gateways

## Problem
Gateways share nothing but loads that are a second old, and clients take turns among them. With one gateway that does not
show. With six it broke three things.

## A snapshot's home
Only the gateway that had taken a snapshot knew where its data was warm, so the other five would fork it cold elsewhere. The
snapshot's record now names the incarnation that took it (30fe22d). Children went there unless it was crowded, or had 64 sandboxes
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

So a recent placement came to count for more than its sandboxes (`rushCost`, since replaced: see the last section). In `TestGatewaysWithOneStaleViewDoNotHerd`, six placers with one
stale view place 2,000 tasks on 400 hosts that hold 200 to 300 sandboxes each. This is a **simulation**, five runs each:

| A placement counts for | Hosts used | The busiest got (its share is 5) |
|---|---|---|
| itself | 171 to 183 | 42 to 47 |
| 16 more | 207 to 219 | 19 to 21 |
| 64 more | 332 to 350 | 12 |

## Evicting one sandbox
The cold probe evicts its sandbox three times a second. Every host read two records for that, and dropped all its idle mounts and
decoded nodes. The gateway now reads once, and a host that has none of the packs does nothing.

## At 400 real hosts
With 64, preparing a task took 30 s at p99, where it had taken 48. But the group wait at p99 went from 3.94 s to 7.31 s in that run, which had other
changes too. We cannot rule this one out as the cause. [breadth-runs.md](runs/breadth-runs.md) has both runs.

## By speed, and by asking
**The tail of the group wait was a few slow machines.** In a run at 40 hosts the median group took 0.42 s on one machine and 1.51 s on another of
the same kind. In another, three machines of ten had 19 of the 20 slowest groups. The second run at 400 hosts has the same pattern. Placement counted only sandboxes, so
it could not see that, nor that another group had just arrived. We had suspected `rushCost`, but it hardly applied in the hold, where groups went to their snapshot's home.

**First try (2804208): how busy a host is.** A host averages its machine's queue of runnable threads, and adds what it has just admitted. The gateway takes the best three of eight hosts
and the home, and offers the group to the first on condition that it is no busier than would make the second better. So the usual fork makes no more calls than before, and
gateways with one stale view do not herd, as the host knows what they have all sent it. A host that takes 250 ms to answer is passed over. A home is worth more the more packs its snapshot has.

That gained little: 2.63 s became 2.29 s. New tasks avoided the slow machines too, so by the hold the others had up to a fifth more than their share. Five of them ran out of free memory and stalled in
reclaim (page cache left by the run before will have added to that), and their greater counts cancelled their speed. A slow machine also looks idle once it gets less work.

**Second try (d431ee4): how slow it is.** Starting `/bin/true` on an idle machine told slow from quick by a third at most. But the CPU time that an init takes to build its jail, which is the same work
everywhere, went from 0.9 to 1.8 ms, and picked out the machines that had been slowest. Hosts report it, and forks are placed by it. New tasks, their first children and a preemption's families are placed by count,
which kept hosts between 750 and 892 sandboxes.

Three clusters of 40 hosts, each running the old and then the new on the same machines; so the order was not alternated. The old is 00bf103 or f709e0f. The new also
[pivots less](scale-kernel.md#what-a-fork-and-a-resume-cost) and [writes late saves again](preemption.md#writing-a-late-save-again).

| | Old | New |
|---|---|---|
| Group wait p99, s | 2.63, 1.86, 2.05 | **0.95, 1.17, 0.97** |
| Group wait p50, s | 0.71, 0.58, 0.66 | 0.50, 0.55, 0.49 |
| Resident resume p99, ms | 267, 103, 123 | 53, 106, 62 |
| Storm, s | 4.38, 4.62, 4.38 | 3.68, 3.71, 4.06 |
| Pause everything, s | 50, 45, 45 | 54, 57, 42 |
| Prepare a task, p99, s | 20, 27, 17 | 24, 30, 25 |
| Correct rollouts per core-hour | 13,978; 15,257; 14,732 | 14,751; 14,991; 15,268 |

Slow machines now get 19 to 44 of 660 groups, and quick ones over 100. More groups start cold, which did not show in the cost. Preparing got slower, and we have not looked why. On machines that are all alike
only the first try's part is left, which we have not measured alone. In the simulation above the busiest host now gets 9 to 11. None of this has run at 400 hosts.
