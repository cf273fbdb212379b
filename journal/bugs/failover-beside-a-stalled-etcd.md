# Failover is late beside an etcd that is slow and stalls

**Ids:** FP-1. An independent check found it, with `make promises` on seed 414251. **It is open.** It is akin to [PR-9](failover-beside-slow-etcd.md) and [PR-10](failover-after-outage.md).

**How it showed.** A host was killed while every member of etcd was frozen for 0.3 s at a time, for 30 s. A janitor saw it dead after 22.6 s and fenced it after 29.8 s. Its sandbox answered elsewhere after 32.9 s.
That breaks P31. Nothing wrong was answered. It was seen once. With seed 955623 the same scene's failover took 15.7 s.

The machine's load was 180 to 245, and its own disk had probably stalled: a host said that its disk did not answer, and a gateway that it could not reach etcd.
No snapshot, fork, pause, resume or removal succeeded in the first 9 s. Counted from the first that did, the failover still took 23.9 s.

**Cause.** It was not shown for that run. By reading: `janitor/failover.go` takes such a stall for an outage, and spares a silent host for as long again, or until the others have left it behind by 9 s.
That count begins again whenever most hosts are late. The wait for the fence follows, and then transactions on an etcd that is still slow.

**One try.** A janitor counts at most a second of silence for each look, and at 0.9 s a transaction its looks are 1.4 s apart. Counting the whole gap, up to 2.5 s, took the second test from 21.9 s to 20.4, and left the first at 21.2.
It also gives a host up sooner just when etcd is slow to take its renewals, so it was not kept. What remains is 12.7 s of terms, and transactions that must follow one another: the look, the mark, the look that sees it, and the fence's three.

**It had become worse.** For a while the first control took 25.3 s and the second test 27.8, so the first test failed for another reason than its mark's, which only `make known` shows.
A log of the janitor's transactions had the cause: its looks were 2.0 s apart and not 1.25, as a read for the clock of lives had joined their loop. That read now has a loop of its own (20.2 s).
The fence had also gained a read of the members, which now runs beside its read of uploads (19.5 s). The tests are unchanged.

**Elections do it too.** [A later check](../runs/check-of-e987220d.md) saw 22.2 s while two members of etcd failed in turn. Its record was not kept, so this cause is likely and not shown.
On a fake clock we cut everybody off from etcd for a few seconds, soon after a host's death. Each gap does not count as silence, and then earns a grace of about its own length. The worst of 16 timings, from the death to the fence:

| Gaps | none | one | two |
|---|---|---|---|
| of 2 s | 12.9 s | 15.9 | 19.0 |
| of 3 s | 12.9 | 17.5 | 21.1 |
| of 4 s | 12.9 | 23.1 | 31.2 |

The grace stays. With the short lease it is what keeps an election from costing sound hosts their sandboxes.

**Test.** Two in [stalled_etcd_test.go](../../internal/janitor/stalled_etcd_test.go) are **expected to fail**, under `make known`. They run a janitor on a fake clock, and count only as far as the fence. Neither comes near 32.9 s.

| Test | Each transaction takes | Stall | Fenced after |
|---|---|---|---|
| `TestFailoverIsInTimeBesideAnEtcdThatIsSlowAndStalls` | 0.75 s | 12 s | 21.2 s, from the end of the stall |
| Its controls | 0.75 s; no time | none; 12 s | 19.5 s; about 16 s |
| `TestFailoverIsInTimeBesideAnEtcdThatIsOnlySlow` | 0.9 s | none | 21.9 s |

So it needs no stall. PR-9's test has that last case too, and passes because it allows 30 s.
The scene is `go run -tags ceph ./test/promises -scenes 'slow etcd' -programs`, which does not force the stall.
