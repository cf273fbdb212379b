package janitor

import (
	"errors"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// The same backup is restored twice, and each time a host is the first to start.
func TestNoGenerationIsUsedAgainAfterARestore(t *testing.T) {
	memory, store := kvtest.New(), newBucket()
	etcd := kvtest.NewSwappable(memory)
	y := newYard(t, etcd, store)
	children, _, err := y.ledger.Fork(y.ctx, "key", y.snapshot("task", y.image, nil), []*ledger.Sandbox{{}, {Incarnation: y.host.ID}})
	check(t, err)
	backup := memory.Backup()
	y.settle()

	seen := uint64(100)
	for range 2 {
		etcd.Store(backup.Backup())
		l := must(ledger.OpenStore(y.ctx, etcd))
		check(t, l.Guard.NoticeRestore(y.ctx, store.names(ledger.StoreMarkPrefix)))
		must(l.Register(y.ctx, ledger.Member{Name: "new", Role: ledger.Host}))
		var now uint64
		for _, child := range children {
			if now = must(l.GetSandbox(y.ctx, child.ID)).Generation; now <= seen {
				t.Errorf("%v is in generation %d, and clients may have seen %d", child, now, seen)
			}
		}
		seen = now + 1
		time.Sleep(5 * time.Millisecond)
	}
}

func (y *yard) witness() {
	w, _, err := y.ledger.RaiseWitness(y.ctx, y.host)
	check(y.t, err)
	check(y.t, y.store.Put(y.ctx, w.Name(), nil))
}

// Each backup but the first is from before an fsck has cleared the restore before it.
func TestAWitnessShowsARestoreOnce(t *testing.T) {
	memory, store := kvtest.New(), newBucket()
	etcd := kvtest.NewSwappable(memory)
	y := newYard(t, etcd, store)
	children, _, err := y.ledger.Fork(y.ctx, "key", y.image, []*ledger.Sandbox{{}})
	check(t, err)
	generation := func() uint64 {
		_, _ = y.checkMark(y.ctx)
		return must(y.ledger.GetSandbox(y.ctx, children[0].ID)).Generation
	}
	seen := generation()
	for round := range 3 {
		backup := memory.Backup()
		for range 10 - round {
			y.witness()
		}
		if now := generation(); now != seen {
			t.Fatalf("round %d: with no restore, generation %d became %d", round, seen, now)
		}
		etcd.Store(backup)
		memory = backup
		wantNothingDeleted(t, y.Janitor, store, errRestored)
		now := generation()
		if now <= seen {
			t.Fatalf("round %d: after a restore, generation %d became %d", round, seen, now)
		}
		seen, y.host = now, must(y.ledger.Register(y.ctx, ledger.Member{Role: ledger.Host}))
	}
	must(y.Fsck(y.ctx, &api.FsckRequest{TakeOver: true}))
	y.settle()
	if left := store.names(ledger.StoreMarkPrefix); len(left) != 2 || generation() != seen {
		t.Errorf("the store has %v, and generation %d became %d", left, seen, generation())
	}
}

// No renewal lies between the backup and the restore.
func TestAHostThatOutlivesARestoreMissesItsWitness(t *testing.T) {
	memory, store := kvtest.New(), newBucket()
	etcd := kvtest.NewSwappable(memory)
	y := newYard(t, etcd, store)
	backup := memory.Backup()
	y.witness()
	etcd.Store(backup)
	if err := y.ledger.Renew(y.ctx, y.host, nil); !errors.Is(err, ledger.ErrDead) || !must(y.ledger.Guard.GetStoreMark(y.ctx)).Restored {
		t.Fatal(err)
	}
}
