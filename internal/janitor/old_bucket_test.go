package janitor

import (
	"maps"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// restoreIntoANewBucket backs a cluster up, lets it delete and collect a snapshot, and returns the restored etcd and both buckets.
func restoreIntoANewBucket(t *testing.T) (etcd kv.Store, old, restored *bucket) {
	t.Cleanup(func() { time.Sleep(time.Minute) })
	memory := kvtest.New()
	old, restored = newBucket(), newBucket()
	y := newYard(t, memory, old)
	snap := y.snapshot("wanted", y.image, map[string][]byte{"work": noise(1, 100<<10)})
	y.settle()
	etcd, restored.objects = memory.Backup(), maps.Clone(old.objects)
	for _, name := range must(y.ledger.Guard.GetStoreMark(y.ctx)).BackupMarks() {
		check(t, restored.Put(y.ctx, name, nil))
	}
	y.remove(snap)
	y.settle()
	return etcd, old, restored
}

func TestAJanitorWithTheOldBucketTakesNothingOver(t *testing.T) {
	if knownbug.Shows(t, "UOP-4", `the old bucket's janitor lists \[snapshot wanted\] for deletion`) {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		ctx, takeOver := t.Context(), &api.FsckRequest{TakeOver: true}
		etcd, old, restored := restoreIntoANewBucket(t)
		right, stale := newJanitor(t, etcd, restored), newJanitor(t, etcd, old)
		for _, j := range []*Janitor{right, stale} { // the first declares the restore
			go j.Run(ctx)
			time.Sleep(20 * time.Second)
		}
		if res, err := stale.Fsck(ctx, takeOver); err == nil {
			t.Errorf("the old bucket's janitor lists %v for deletion", res.Affected)
		}
		if !stale.wrongStore.Load() || right.wrongStore.Load() {
			t.Errorf("called wrong: the old bucket, %v; the new one, %v", stale.wrongStore.Load(), right.wrongStore.Load())
		}
	})
}
