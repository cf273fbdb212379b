# Fencing a host

## Problem
A dead host's sandboxes must be resumable within 20 s, never run in two places, and all survive a minute without etcd.

## Leases and watches: not used
With etcd's leader frozen for 18 s, 484 and 500 of 1,000 healthy leases vanished just after the thaw
([engines.md](engines.md), commit e86b9c4). A watch on a frozen member looks like a quiet cluster. So the ledger uses only
transactions, and views of members poll. That also left an interface small enough to fake and to schedule.

A host has a *beat* key, which exists while it is live, and a *member* key, which exists until it is fenced. Commits need
the first; taking a sandbox needs the absence of the second. Failover therefore writes nothing for each sandbox.

The client stays with one etcd member and moves on when a try fails (1 s for the first three, then up to 4 s). The stock
client takes members in turn, and kept using a frozen one for about 12 s (engines.md).

## Safety and suspicion are apart
Safety is one line: a janitor fences 8 s (the 6 s term and a third) after *it* first read the host as dead, on its own
monotonic clock. Everything else only decides when to suspect, and may be wrong:

- Silence counts only between looks at etcd that succeeded. After an outage hosts are spared for as long again, up to 30 s, or until they renew.
  A fixed 30 s would break the 20 s bound whenever a host and etcd's leader die together.
- If all of several hosts go silent at once, they are spared for up to 5 minutes. It is more likely their way to etcd, and
  there is no host to fail over to. A host whose name has registered again is not spared.
- While three or more members have lately renewed late, nobody is marked, for up to 5 minutes. We added this after a run of
  1,000 simulated hosts, on a machine at a load average of 650 to 800, marked 36 healthy ones dead: etcd still answered the
  janitor's reads while renewals queued. A test on a fake clock covers it; that load has not been repeated.

On a fake clock a cut-off host is marked after 6.3 s and fenced 8.5 s later. Among 1,000 simulated hosts on real etcd it
took 14.3 to 15.4 s in all, in three runs.

## How it is checked
`test/model/check.sh` has spin search a model of rules 1-5: 5,238,924 states with no violation, and 13 broken variants that
each fail. It has one sandbox, two hosts and one save each; lanes and pending forks are not in it.

`test/model/simulate.sh` runs the real ledger and janitor on a fake clock under a seeded scheduler, which loses requests and
replies, applies them seconds late, and freezes, cuts off and kills processes. etcd is a fake that a test holds to the real
one. Hosts and gateways are small stand-ins, so this says nothing of `internal/host`; `make faults` does.

`make model` runs both. 10,000 seeds pass: 8.3 million calls, 157,000 faults, 15,700 crashes, 58,400 late arrivals, 37,000
takeovers and 21,000 compactions, with the promises checked after every write. So do 228 planned crashes, three at each call
of the longest save, fork, takeover, failover, collection and compaction seen. Each of 16 bugs planted in the real source is
caught, the slowest at seed 131. `make test` runs three seeds and a few crashes.

The first version caught too little. It missed a collector that reads roots at several revisions until actors were made to
dawdle between calls. It then missed, in 200 seeds, a fork that ignores a change of its source, because a collector had to
come by at the right moment. Now the checker asserts the invariant itself: a pack that no root reaches is never reached again.
The first version was also not repeatable, because goroutines raced to name lanes.

## A shorter term
The figures above are for a term of 6 s. With the whole fault rig on two cores of a shared machine, two failovers took
20.2 and 20.3 s: 15 s of waiting, and 5 s for a cold resume that was short of CPU. The term is now 5 s, which shortens the
wait after the mark from 8 s to 6.7 s. A host is still marked only after 6 s of silence, so no more sandboxes are lost;
the cost is that they freeze a second sooner when etcd is slow.

## Why a failover took 19 s on an idle machine
The host was marked dead only after 11 s. That is the 10 s for which a late renewal counted as recent, and one more: three members that
were 2.5 s late once spared everybody for all that time. On a fake clock one such hiccup made the fence come after 21.2 s. We have no log of
the real run's renewals, so the cause is inferred from the figure. Now only the time that the overload lasted is taken off a host's silence,
and the same hiccups give 12.9 to 16.9 s. Hosts are still spared for as long as an overload goes on.

The janitor also let a step pass before it saw its own mark, and another before it fenced. From the mark to the fence now takes 6.7 s, not 7.6.

**Not taken:** a mark lands only if the host has not renewed since, so its term could be counted from the last renewal seen, and would be
over by the mark. That would save 3 to 5 s. But rule 5 has the wait follow the mark, and those seconds are what a starved warden has in hand.

## A grace that outlasted its reason
`TestFailover` took 21 s on 8 cores that were not short of anything: the resume took 0.1 s. The test before it had cut etcd off for a minute,
and the killed host was marked exactly 30 s after the janitors saw etcd again. The grace was one time for all members, so it also
spared a host that had long since come back. We had put slow failovers down to starved cores, but this one grows likelier the faster the machine.
Now each member's grace ends with its next renewal. In the 30 s after an outage, one that renews and then falls silent gets the usual 6 s.

## Where a starved failover's time goes
With the whole rig on two cores beside two or eight spinners, all four runs failed, at 22 to 30 s. We expected a late janitor, but the loss was known after 12.2 to 14.2 s in all of them.
The rest was the restore and the first command: 8 to 16 s in the five failovers that passed 20 s, and mostly 1 to 3 s in the others. **All five had gone to a host that had restarted seconds before.**
It has no image in memory and is still filling its pools, but being empty it was sent nearly all the lost sandboxes at once: nine in one run.

A host now reports itself four times as busy when it starts, fading over 20 s, and counts resumes as work to come, as it did forks. [The runs](runs/promise-runs.md) since then are
on a machine that had less other work, so they are no clean comparison. The saved state is now [fetched during rule 5's wait](second-faults.md).

Twice the mark itself was late on cores that were not starved. One cause is above. In the other (17.2 s) both janitors spared a host for 3.5 s, while two more rigs shared the disk;
we infer that etcd's writes stalled. Each second of that still adds one to a failover, so a stall of 7 s would break the bound.
