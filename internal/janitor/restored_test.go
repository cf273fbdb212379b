package janitor

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// The same backup is restored twice, and each time a host is the first to start.
func TestNoGenerationIsUsedAgainAfterARestore(t *testing.T) {
	memory, store := kvtest.New(), newBucket()
	etcd := &swapped{memory}
	y := newYard(t, etcd, store)
	children, _, err := y.ledger.Fork(y.ctx, "key", y.snapshot("task", y.image, nil), []*ledger.Sandbox{{}, {Incarnation: y.host.ID}})
	check(t, err)
	backup := memory.Backup()
	y.settle()

	seen := uint64(100)
	for range 2 {
		etcd.Store = backup.Backup()
		l := must(ledger.OpenStore(y.ctx, etcd))
		check(t, l.NoticeRestore(y.ctx, store.names(ledger.MarkPrefix)))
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
