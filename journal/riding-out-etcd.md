# Riding out etcd, a host that returns, and a crash that is known at once

## The problem
Under load, etcd away for 8 s spoilt 30% of all rollouts, and for 60 s 86%. Every host froze, because it could not tell an outage from its own partition.
A host that was cut off for 8 s lost all its sandboxes, though nobody had been told so. A crash of the daemon took 13 s to be known.

## The store as a second authority
A host whose renewal is half a second late extends its term through the store, once a second. Whoever ends a term revokes it there first, and then waits it out.

| Option | Verdict |
|---|---|
| Ask peers or gateways whether they have etcd | No proof: they may be on the same side of a partition. |
| `GET` a revocation, and extend on 404 | A proxy may cache the 404. |
| A conditional `PUT` | One request, but not every S3 has it, and one that ignores the condition fails unsafely. |
| **Put an object of a new name, and list the host's folder** | A listing that shows the name is no older than the put. Three requests a second for each host, and only in an outage. Taken. |

Wrong guesses, all before any code ran:
- *A revocation names the beat that it is for, and a host ignores those for earlier beats.* A restored etcd has earlier beats, so its janitor's revocation would be ignored.
  Now any revocation stops a host. It deletes only those that it had listed before a renewal that succeeded.
- *Revoking is deleting the enrolment.* A late copy of the put would bring it back. So revocations are objects, kept for two hours, and a host extends for one at most.
- *An open fence is enough for everything.* It used to mean, too, that a restored etcd had been noticed by a renewal. A host that rides out the restore could start a sandbox from
  a record that has gone back. So work that rests on records needs a term from etcd (`mayUseRecords`); only calls to running sandboxes do without.

**An older janitor** fences without revoking, so hosts enrol only at level 2. **A restored etcd** has forgotten hosts, but the store has not: an enrolment counts only once a renewal
has followed it, so whoever lists after the declaration finds it. A host of the new era revokes all those of other eras, and waits, before it starts anything from a claim.
**A janitor with the wrong bucket** would revoke in vain, so both sides act only on a store in which they have seen the cluster's mark.

Gateways ask the hosts what they run once etcd has been silent for 1.5 s. Asking for each unknown sandbox would cost a call to every host, at every retry for a paused one.

## A host that returns
The plan was a new incarnation that takes back what nobody was told is lost, with each loss committed before it is told. But no call hears of a loss before the fence,
so the fence can be that commit. A janitor now only *suspects* a silent host, waits, and then marks it dead by compare-and-swap on the beat that it suspected.
A renewal in between undoes it all. Incarnations still never go back, uploads and packs stay rooted, and no record is written. Listings say `lost` only from the fence on.

This does nothing for a host that returns after the fence, at about 13 s. Taking back its idle sandboxes still needs the plan above.

## A crash
The warden starts a daemon only after it has seen every process of the last one gone. It hands each the last incarnation's id in a memfd, and the new one retires that.
A file would also cover a killed warden, but may be another machine's or an earlier boot's.

## Checks
`test/model/terms.pml` holds in 479,519 states, and fails with each of ten planted bugs. The simulation has hosts that extend through a caching proxy, one that is cut from
etcd alone, and four more plants.

| On four cores of a busy machine, one run each | Before | After |
|---|---|---|
| etcd stopped, two hosts, 8 rollouts with a timer each | `Interrupted` after 6 s | After 600 s, none of 9,117 commands; the longest took 0.94 s |
| From a crash of the daemon, and of lazyfs, to `SandboxLost`; one sandbox | 13 s | 0.83 and 0.72 s; 2.7 s with the cores several times overloaded |
| From a suspicion to the fence, on Ceph | 6.7 s, by design | 6.8, 6.8 and 7.2 s |

A start that overlaps its witness came in at the same time, and went round the wait after a restore. `TestNothingResumesAfterARestoreUntilEarlierHostsAreWaitedOut` now holds that.

## What it costs
- No host is fenced while no janitor can write to the store. No resume could start then either, but callers now hear `Unavailable` and not `SandboxLost`.
- Each host reads its enrolment every 20 s. It lists its folder only after a late renewal, and then at doubling intervals up to ten minutes: [listings overloaded Ceph's index](runs/fleet-table.md).
- Each janitor lists the marks every 5 s.
- With `--capacity`, a host without etcd cannot reserve more, and holds the sandboxes that outgrow its grant. Promise 5 comes first.
- Hosts that run through a restore answer until they reach the restored etcd, or are revoked. If the restore shows in no witness, a forgotten host that cannot reach
  etcd is revoked only by the janitor's sweep, within about a minute. Its sandboxes have no records, so nobody can claim them.
