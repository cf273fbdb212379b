# A lease of 30 s

## The problem
One lease of 5 s had to be short for a failover and long for a hiccup. Under a training load, eight seconds without etcd and the store spoilt 40 of 140 live rollouts, a cut of 15 s all 47 of its host's,
and a machine that stood still for 8 s all 153 (HS-1). None of those faults destroys any state. A dead host spoils only its own sandboxes, and a trainer can go on in a new fork without waiting for any lease.

## What a longer lease breaks
A prototype registered hosts with 30 s and changed nothing else. It spoilt no rollout in those scenes, but it was unsafe, and its failover took 71 s.

| What assumed 5 s | Now |
|---|---|
| A restore of etcd takes longer than a lease, so the first host of the next era waits only for extensions through the store. | A host puts its lease's length in the store, and renews once more, before it takes it. Whoever waits reads it there, so lowering the setting changes nothing for earlier hosts. |
| A janitor of 0.2.0 sweeps a folder after 6.7 s, and a host of 0.2.0 waits that long after a restore. | Long leases begin at level 4, which shuts those builds out. |
| A host that starts with a silent host's name marks that one dead after 6 s. | It waits until the janitor has fenced it. |
| Each renewal waits a whole lease for one member of etcd. Records may be used for a lease after the last renewal. | Both stay at 5 s, as does the silence after which gateways stop using a host. |

A host that is running when the level is raised lengthens its record in etcd, and puts a witness after that. Without the witness, a restore of an earlier backup could go unnoticed, and its janitor would wait out 5 s.

## How soon a dead host's ids can be resumed
| Option | After a silent death | |
|---|---|---|
| Suspect after a lease, then wait out a lease and a third, as with 5 s | 71 s | The prototype |
| Suspect after 6 s, revoke, and wait out a lease and a margin | 38.5 s | The margin is 1.5 s for the backstop and a thirtieth for clocks. That gives the old 6.7 s for the short lease. |
| Count from the last renewal, and keep extensions through the store at 5 s | 33 s | In a long outage of etcd, a hiccup of the store would again freeze every host, and each would write to the store every second. |
| **Count from the last renewal, unless the store shows an extension** | **33 s** | Taken. A host keeps each proof for as long as the extension that it earned, and the janitor lists the folder after its revocation. |

The floor is the lease and its margin, 32.5 s, and half a second until the janitor has read the last renewal. A host that has lost only etcd extends once, and is fenced after 38.5 s.
The janitor's graces only delay the suspicion, so up to 26 s of them now cost nothing. We took each of the nine out in turn. Seven then failed a test of the short lease.
The other two had no test, and now have: a lone host with the long lease is fenced at once when a full etcd takes writes again, and a host whose successor renews waits out the others' grace. So none was deleted.

A janitor counts from the first look that showed the last renewal. After a gap of 5 s between looks, etcd may have been restored to that very renewal. It then begins again, unless it had suspected the host and [the store shows no return](bugs/stall-restarts-a-failover.md).
So a host that dies during an outage of etcd is fenced 33 s after that. The model assumes that a janitor's transaction is not held up across a whole restore; the manual has every janitor stopped first.

While etcd is away, a host now extends every 5 s, with a read of its own enrolment in each second between. That is a fifth of the writes and listings. The reads are how it knows within 2.5 s that it is cut off, which interrupts sandboxes that talk with the outside.

## A host that is known to be dead
A crashed daemon's successor already retired it at once. A killed warden's did not, which cost 13 s and would now have cost 33. So a daemon notes its incarnation in the host's directory, with where it ran.
The next warden's first daemon retires it if the note proves its end: the same boot and the same locked directory, or a later boot of the same machine, by the firmware's id, at the same address.
It also watches for 1.5 s that the old one does not renew. A machine with no such id waits for the lease, most of which a restart takes anyway. The second proof has only a unit test, as no test restarts a machine.

## What is left
A machine that stands still for longer than the lease and 1.5 s loses its sandboxes, even if nobody has taken them over, as when a laptop with `forkyard up` sleeps.
At its waking the sandboxes would run before any process could freeze them, and the kernel has a timer that kills but none that freezes a cgroup. With a janitor running, the host would have been fenced a second later.

## Checks
`test/model/leases.pml` held in 5,994,125 states, and failed with each of ten planted bugs. With a host's return from a suspicion it has 81 million, which take five minutes and 5.5 GB. The simulation has worlds with both leases, and one more plant.
`TestTheDefaultLease` holds the rig to its promises with this lease, through 25 s outages and two failovers. It runs in CI, though [a check](runs/check-of-2c40d0ad.md) took it for one of `make faults-slow`.
