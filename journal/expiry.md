# A time to live ends a sandbox only on evidence

**Ids:** WO-1, GO-3, UO-6, YO-4, ZO-2, ZO-3, ZO-4, ZO-5, and the drained sandbox that was deleted at the end of its time.

**The problem.** Eight bugs were open, and five of them had come with fixes of the others ([store](bugs/store-outage-uses-up-lives.md), [etcd](bugs/outage-uses-up-lives.md), [quota](bugs/refused-renewals-use-up-lives.md)).

**The cause.** A janitor destroyed a sandbox on a guess that its owner could have renewed it, and the janitor is the one role that sees no owner. It stood its own health in for theirs: its probe of the store, its view of hosts.
Where that was too hopeful a sandbox was lost (WO-1, GO-3), and where it was too cautious nothing expired (YO-4, ZO-5). And we kept owners waiting ourselves, since a renewal took the lock that a save holds (ZO-2, ZO-4).
Going past the host after 5 s then spoilt its commits (ZO-3). E2B's layer made a third guess, from the wall clock (UO-6).

**The rule.** Whoever keeps an owner waiting gives that time back; and with no witness, a sandbox is kept for a day.
1. A renewal is one write by a gateway. It waits for no host and no store.
2. A sandbox that is running ends only once its host agrees. The host does not count the time for which a start, a save or an outage held calls up there, nor does the janitor count that in which etcd was too full for renewals. Both use `ledger.Waits`. A gateway tells hosts of [the rest of a slow batch](bugs/slow-batch-uses-up-lives.md).
3. One that is not running, because it was drained, moved or lost, *lapses*: its `expires` moves on by a day, and a renewal, a resume or, unless it is lost, any call revives it.

[expiry.pml](../test/model/expiry.pml) has the rule. It holds in 12,729 states, and each of its five broken variants fails.

**Options.** Only the last was built; the others were judged on paper.

| Option | Why not |
|---|---|
| Every expiry saves, and keeps for a day | E2B's clients leave most sandboxes to their timeouts. A step of 32,000 would be saved and stored for a day, and count against `--capacity` and etcd's third. |
| An expiry in doubt saves | It needs the store just when that is the trouble, and a second path for what cannot be captured. Under GO-3 the resume is refused too, for minutes. A wanted sandbox is better left running. |
| The janitor's clock stops above two thirds of the quota | That clock also forgets the keys of calls and deletes snapshots, so etcd would never get its room back. |
| A life starts afresh after each wait | That was ZO-5. |
| The end of a life in a key of its own | No conflicts at all, but a new format, and every reader would join two keys. |
| The rule above | |

**Renewals against commits.** Each renewal changes the record that its host is about to commit to. The first conflict is expected, and costs a read. After a second the host writes its entry in the index of owners again.
While that entry is newer than the record, renewals wait, for two seconds at most. The host's commit makes the record the newer, so nothing has to be cleaned up, even after a crash.

**What went.** A gateway's `renewAtHost`, `keepLost` and `admitUpdate`; a host's `keepAliveLocked`; the ledger's `Prolong` and `displacedGrace`; the janitor's `Hosted`, and its clock's stop for the store; E2B's own verdict.
What stays: the janitor's [ages](clocks.md), which leave out an outage of etcd, and a child's grace until its fork is answered.

**Costs.**
- A janitor calls a host once more for each round in which something is overdue there. If it cannot reach a live host, that host's sandboxes do not expire meanwhile.
- A renewal reads etcd once more, and the next commit of its host takes two more round trips.
- A drained or lost sandbox that nobody wants holds its record and its packs for a day more. `destroy` frees them.
- A sandbox lives longer by each start or save of over a second. Through E2B, a look at one that is just overdue waits up to 5 s for the verdict.

**Old roles.** A host that does not know `Overdue` counts as agreeing, which is what happened before. An old role that rewrites a record drops `lapsed`, and the sandbox lapses once more. So nothing here waits for the cluster's level.

**What no rule can see.** An owner who cannot reach [gateways that work](bugs/renewals-that-could-not-land.md) looks like one who has gone. A renewal of a sandbox whose host has just died waits for the failover, about 10 s, so as to report the loss.

**Tests.** The marked tests of all the ids failed before, and pass unchanged. ZO-5's required a drained sandbox to be gone after three lives; `test_a_drained_sandbox_is_kept_for_a_day_past_its_time` replaces it, and
`TestALifeDoesNotCountTheTimeThatItsOwnerWaited` has outages that recur. Tests of the removed mechanisms went with them.
By hand, 18 owners with 6 s to live each renewed, saved, paused and rolled back from one thread, through an absent store, a slow one, a stopped etcd, a killed host, a killed janitor and a stopping host. None of 2,166 calls was `NotFound`, and all 21 abandoned sandboxes went.
