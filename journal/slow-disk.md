# A resume beside one slow disk

**Problem.** On [40 hosts](runs/forty-hosts.md#slow-1-one-slow-disk), one slow disk of twelve all but stopped a resume. We inferred two causes, and simulations now show that each is enough.
The fixes have not met a real slow disk. Of the fault tests only `TestSchedule` has passed on them (seed 919245). The machine's disk filled in `TestFailover`, which ended that run.

## Reads
A silent read was repeated after 2, 6, 14 and 30 s, and no try of a small one lived over 30 s. But the disk also serves a read that was given up. Once its queue was over 30 s long, it served nothing else.

In `TestReadsDoNotDrownASlowDisk`, 64 readers need 192 reads of the slow disk, among 2,304. Each cell has the tries that reached that disk, and the time on a fake clock or the reads that failed.

| The disk takes for each | Least time | Before | Every repeat pays a hedge | Tries wait while their endpoint answers (kept) |
|---|---|---|---|---|
| 20 ms | 4 s | 545; 10 s | 505; 10 s | 383; 8 s |
| 50 ms | 10 s | 825; 39 s | 635; 30 s | 384; 19 s |
| 100 ms | 19 s | 3,621; 114 failed | 1,084; 104 s | 384; 38 s |
| 250 ms | 48 s | 6,311; 184 failed | 6,275; 184 failed | 512; 112 s |
| 500 ms | 96 s | 6,784; 189 failed | 6,417; 188 failed | 604; 261 s |
| 1 s | 192 s | 6,781; 190 failed | 6,715; 191 failed | 676; **128 failed** |

Our first guess, that repeats should pay, does little. The other disks' answers earn the hedges, and a try that follows a timeout needs none.
It is also not enough to watch whether an endpoint answers others. When all of a host's reads wait for that disk it asks for nothing else, takes the store for silent, and [searches](bugs/silent-endpoint.md) every 3 s.

So a try that has been silent for a second has its endpoint asked for a name that does not exist, and again every 3 s (`blob/queued.go`). While that is answered, the try outlasts its timeout.
A read's second try is still replaced after 30 s, and 60 s later, in case both were lost.

**Cost.** A read whose two tries are both lost at endpoints that answer others takes 31 s, where it took 2. At two silent endpoints it takes 3 s. In an outage each endpoint gets one more request a second from each process that waits.

## Witnesses
A host's resumes all wait for one put, whose name decides its disks. Now, if that is late, the host raises the count again and puts the new name too: after 0.5, 1.5, 3 s and so on, up to eight names.
Those times stretch by up to eight if the last put was slow, since each name costs etcd a transaction. In `TestAStuckWitnessIsOvertaken` two names hang for ever, and the round takes 1.5 s.

Rule 4 stands:
- The new count is raised later, under the same guards, so every backup that the first would show up is behind it too. The round covers only the winner's revision.
- A loser that lands late is a true witness, as is a put that timed out. Readers of every build take the latest name.
- **The host must not delete a loser.** A janitor may have kept it as the latest, and deleted the winner. The host deletes only its last winner, after it has stored a later one.

**Checking that found an older hole.** A caller could find its revision uncovered just as a round ended, and begin another. That put the same name again, and then deleted it as the last one.
Until its next save the store had no witness of that host's, and only the host's own disk did. Such a round now does nothing (`TestANeedlessRoundKeepsTheWitness`).

## Left
- The slow disk still gets each read twice, as the first hedge goes out after 30 ms. So a resume takes at least twice what that disk needs, and reads fail if its queue passes two minutes.
- A store with one endpoint is treated as before. That may be a balancer, whose answers say nothing of the server that has the try.
- Reads that wait for that disk take up a host's 32 slots, and hold up the others. A host whose reads are all silent still refuses work.
- A pause still goes at that disk's pace.
