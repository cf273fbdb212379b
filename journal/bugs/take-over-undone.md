# A take-over is undone by another janitor's judgement of a cold start

**Id:** LC-4. It is open. **Found by** `make promises` with seed 277785, in [the runs that followed the check of 2b7b2049](../runs/check-of-2b7b2049.md#what-was-mended).

**How it showed.** All roles were shut down and started again, and `fsck --take-over` followed at once and succeeded. Both later collections were `Invalid`, `status` still asked for a take-over, and 92 packs were left.
That broke P34, P56 and P66. Nothing was lost, and another take-over should end the lock.

**Cause.** Each janitor judges the start by itself, and `JudgeStart` in `ledger/cold_start.go` then writes the lock with no condition. `endColdStart` waits only for the judgement of the janitor that serves the call.
So a second janitor that ends its judgement a moment later locks collection again. In that run the two wrote the lock 41 ms apart. The window should close once the first janitor's renewal vouches for the store.

**It can fail CI.** `rig.Replace` takes these same steps, and `TestTheDefaultLease` calls it twice. That has not been seen, and is inferred.

**A possible fix, not tried.** The take-over could wait until no live janitor reports its store as unchecked, and only then delete the lock.

**Test.** This belongs in `internal/janitor/cold_start_test.go` once the bug is fixed. It failed in three runs of three, each time for the delay of 40 ms alone.

```go
// LC-4.
func TestATakeOverOutlastsAnotherJanitorsJudgement(t *testing.T) {
	for _, later := range []time.Duration{40, 100, 200, 300, 500, 800, 1500} {
		bubble.Test(t, func(t *testing.T) {
			etcd, store, ctx := kvtest.New(), newBucket(), t.Context()
			y := newYard(t, etcd, store)
			y.snapshot("needed", y.image, map[string][]byte{"file": noise(1, 10<<10)})
			y.settle()
			copied := etcd.Backup()
			start := func(name string) *Janitor {
				j := newJanitor(t, copied, store)
				j.config.Self.Name = name
				j.start.judged.Store(false)
				go j.Run(ctx)
				return j
			}
			t.Cleanup(func() { time.Sleep(time.Minute) })
			first := start("first")
			time.Sleep(later * time.Millisecond)
			start("second")
			for _, err := first.Fsck(ctx, &api.FsckRequest{TakeOver: true}); err != nil; _, err = first.Fsck(ctx, &api.FsckRequest{TakeOver: true}) {
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(time.Minute)
			if _, err := first.Collect(ctx, nil); err != nil {
				t.Errorf("with the second janitor %d ms later, a collection after the take-over gives %.40s", later, err)
			}
		})
	}
}
```
