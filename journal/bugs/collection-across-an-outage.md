# A collection across an outage of the store stays undecided

**Id:** CK-6. It broke P62 in `make promises`, on seed 838278.

**How it showed.** A collection was still `Unavailable` after three minutes, and a janitor that was started in that outage exited.

**Cause.** The first guess was that the store's client recovers slowly. It does not: with that scene alone, both waiting collections ended within seconds of the store's return.
The seed's eight scenes together showed it again, with the janitor's steps logged. The call had begun in the scene before, in which etcd and the store come and go, and both were up for only 2.6 and then 8.2 of its 180 s.
It deleted the garbage in that second gap, began to compact, and waited there for the store.

The log also showed why collections took 7 to 15 s with all services up. Each new snapshot of a deep sandbox that still runs is as scattered as the last, so one round after another gathered about 40 packs.

**Fix.**
- Once the garbage has gone, a collection answers with `unfinished` if a probe of the store fails, which takes 10 to 15 s.
- Only its first round gathers small packs.
- A role that starts without the store waits, as it does for etcd. `forkyard up` still gives up after 30 s.

**Tests.** `TestACollectionThatHasSweptDoesNotWaitOutAnOutage`, `TestACollectionDoesNotChaseARunningChain` and `TestAJanitorThatStartsWithoutTheStoreWaitsForIt`. Each failed first.
The two scenes then held P62 on that seed. That shows little: the store was younger, and the call ended in the gap. All eight have not been run again.

**What remains.** Deleting garbage needs etcd and the store together, and here took 7.4 s of the gap's 8.2. With a shorter gap the call would again be undecided for three minutes, since P62 counts outages too.
