package janitor

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

func TestPacksThatArePutBackAfterARestoreAreKept(t *testing.T) {
	memory, store := kvtest.New(), newBucket()
	etcd := kvtest.NewSwappable(memory)
	y := newYard(t, etcd, store)
	wanted := y.snapshot("wanted", y.image, map[string][]byte{"file": noise(1, 10<<10)})
	y.settle()
	backup, copies := memory.Backup(), map[string][]byte{}
	for _, name := range store.names(pack.Prefix) {
		copies[name] = must(store.Get(y.ctx, name, 0, blob.ToEnd))
	}
	y.remove(wanted)
	y.stock.large = 1
	turn := y.collectInBackground()
	check(t, turn(y.ctx))
	if len(store.names(pack.Prefix)) == len(copies) {
		t.Fatal("nothing was collected")
	}

	etcd.Store(backup)
	wantNothingDeleted(t, y.Janitor, store, errRestored)
	for name, data := range copies {
		check(t, store.Put(y.ctx, name, data))
	}
	must(y.Fsck(y.ctx, &api.FsckRequest{TakeOver: true}))
	for range sliceDigits {
		check(t, turn(y.ctx))
	}
	if left := store.names(pack.Prefix); len(left) != len(copies) {
		t.Errorf("%d of %d packs are left", len(left), len(copies))
	}
}

// slowToDelete takes ten seconds for a pack.
type slowToDelete struct{ *bucket }

func (s slowToDelete) Delete(ctx context.Context, name string) error {
	if strings.HasPrefix(name, pack.Prefix) {
		time.Sleep(10 * time.Second)
	}
	return s.bucket.Delete(ctx, name)
}

// restorable is an etcd that can be restored while it is in use.
type restorable struct {
	kv.Store
	backup atomic.Pointer[kvtest.Memory]
}

func (r *restorable) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	if backup := r.backup.Load(); backup != nil {
		return backup.Txn(ctx, txn)
	}
	return r.Store.Txn(ctx, txn)
}

func TestARestoreEndsACollection(t *testing.T) {
	for _, accepted := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			memory, store := kvtest.New(), newBucket()
			etcd := &restorable{Store: memory}
			y := newYard(t, etcd, store)
			var snapshots []*ledger.Snapshot
			for i := range 4 * storeCalls {
				snapshots = append(snapshots, y.snapshot(fmt.Sprint(i), y.image, map[string][]byte{"file": noise(uint64(i), 1<<10)}))
			}
			backup, whole := memory.Backup(), len(store.names(pack.Prefix))
			for _, s := range snapshots {
				y.remove(s)
			}
			j, ended := newJanitor(t, etcd, slowToDelete{store}), make(chan error)
			go func() {
				_, err := j.collect(y.ctx, new(api.CollectResponse))
				ended <- err
			}()
			synctest.Wait()
			if etcd.backup.Store(backup); accepted {
				_, _ = y.checkMark(y.ctx)
				must(y.Fsck(y.ctx, &api.FsckRequest{TakeOver: true}))
			}
			// Those that had been sent, or were waiting for their turn, cannot be called back.
			err := <-ended
			if deleted := whole - len(store.names(pack.Prefix)); !errors.Is(err, errRestored) || deleted > storeCalls+1 {
				t.Errorf("accepted %t: %d packs were deleted, and it ended with %v", accepted, deleted, err)
			}
		})
	}
}

// absent holds deletions of packs up for a minute, as the S3 client does while it tries again.
type absent struct{ *bucket }

func (a absent) Delete(ctx context.Context, name string) error {
	if strings.HasPrefix(name, pack.Prefix) {
		select {
		case <-time.After(time.Minute):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return a.bucket.Delete(ctx, name)
}

func TestNoDeletionOutlastsAnEtcdThatMayHaveBeenRestored(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		etcd, store := kvtest.New(), newBucket()
		y := newYard(t, etcd, store)
		y.remove(y.snapshot("garbage", y.image, map[string][]byte{"file": noise(1, 10<<10)}))
		whole, from := len(store.names(pack.Prefix)), time.Now().Add(time.Second)
		j := newJanitor(t, away{etcd, from, from.Add(10 * time.Second)}, absent{store})
		_, err := j.collect(y.ctx, new(api.CollectResponse))
		if left := len(store.names(pack.Prefix)); api.KindOf(err) != api.Unavailable || left != whole {
			t.Errorf("%d of %d packs are left, and it ended with %v", left, whole, err)
		}
	})
}

func TestAJanitorWithTheWrongStoreNeitherMeasuresNorCollects(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		etcd, store := kvtest.New(), newBucket()
		y := newYard(t, etcd, store)
		garbage := y.snapshot("garbage", y.image, map[string][]byte{"file": noise(1, 10<<10)})
		y.settle()
		stored := func() uint64 { return must(y.ledger.Accounts.GetStorage(y.ctx)).Stored }
		start := func(name string, store blob.Store) {
			j := newJanitor(t, etcd, store)
			j.config.Self.Name = name
			go j.Run(t.Context())
			time.Sleep(2 * time.Minute)
		}
		before := stored()
		if start("first", newBucket()); stored() != before {
			t.Errorf("%d bytes are said to be stored, of %d", stored(), before)
		}
		y.remove(garbage)
		if start("second", store); stored() == 0 || stored() >= before {
			t.Errorf("%d bytes are said to be stored, and %d were with the garbage", stored(), before)
		}
	})
}
