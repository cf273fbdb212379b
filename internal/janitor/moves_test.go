package janitor

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// OP-10. The states are moved twice after the backup.
func TestABackupOutlivesCompactions(t *testing.T) {
	memory, store := kvtest.New(), newBucket()
	etcd := kvtest.NewSwappable(memory)
	y := newYard(t, etcd, store)
	kept := noise(1, 50<<10)
	first := y.snapshot("first", y.image, map[string][]byte{"kept": kept, "a": noise(2, 300<<10), "b": noise(3, 200<<10)})
	second := y.snapshot("second", first, map[string][]byte{"a": nil})
	task := y.snapshot("task", second, map[string][]byte{"b": nil})
	published := &ledger.Image{Name: "published", Root: task.Root}
	check(t, y.ledger.Commit(y.ctx, ledger.Commit{Holders: []ledger.Record{task}, Put: []ledger.Record{published}}))
	children, _, err := y.ledger.Fork(y.ctx, "key", task, []*ledger.Sandbox{{}, {}, {Incarnation: y.host.ID}})
	check(t, err)
	backup := memory.Backup()

	running := must(y.ledger.GetSandbox(y.ctx, children[2].ID))
	running.Pause("", false, false)
	check(t, y.ledger.Commit(y.ctx, ledger.Commit{By: y.host, Put: []ledger.Record{running}}))
	y.remove(published)
	for _, gone := range []ledger.Record{first, second} {
		before := must(y.ledger.GetSnapshot(y.ctx, task.ID)).Root
		y.remove(gone)
		if y.settle(); must(y.ledger.GetSnapshot(y.ctx, task.ID)).Root.Equal(before) {
			t.Fatal("nothing was compacted")
		}
	}

	etcd.Store(backup)
	missing := must(y.Fsck(y.ctx, new(api.FsckRequest))).Missing
	if !slices.ContainsFunc(missing, func(what string) bool { return strings.Contains(what, first.ID) }) {
		t.Errorf("what was deleted since the backup is not among %q", missing)
	}
	restore := must(y.ledger.Guard.GetStoreMark(y.ctx))
	y.remove(first, second)
	if res := must(y.Fsck(y.ctx, &api.FsckRequest{TakeOver: true})); len(res.Missing)+len(res.Damaged) > 0 {
		t.Fatal(res)
	}
	check(t, y.renew(y.ctx))
	must(y.Collect(y.ctx, nil))
	for _, r := range []ledger.Record{task, published, children[0], children[1], children[2]} {
		y.wantFile(r, "kept", kept)
	}
	if err := y.ledger.Relocate(y.ctx, restore, func(r snapshot.Root) (snapshot.Root, bool) { return r, true }); !errors.Is(err, ledger.ErrConflict) {
		t.Errorf("once collection goes on, a late relocation gives %v", err)
	}
}

// onPut calls before ahead of each write.
type onPut struct {
	*bucket
	before func(name string)
}

func (o *onPut) Put(ctx context.Context, name string, data []byte) error {
	if o.before != nil {
		o.before(name)
	}
	return o.bucket.Put(ctx, name, data)
}

// OW-2. The first mark after a restore lets waiting calls in.
func TestATakeOverFindsMovedStatesBeforeAnythingRuns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		memory, store := kvtest.New(), &onPut{bucket: newBucket()}
		etcd := kvtest.NewSwappable(memory)
		y := newYard(t, etcd, store)
		kept := noise(1, 50<<10)
		first := y.snapshot("first", y.image, map[string][]byte{"kept": kept, "a": noise(2, 300<<10)})
		task := y.snapshot("task", first, map[string][]byte{"a": nil})
		y.remove(first)
		backup := memory.Backup()
		y.settle()
		etcd.Store(backup)
		marks := 0
		store.before = func(name string) {
			if strings.HasPrefix(name, ledger.StoreMarkPrefix) {
				marks++
				y.wantFile(task, "kept", kept)
			}
		}
		if res := must(y.Fsck(y.ctx, &api.FsckRequest{TakeOver: true})); !isWhole(res) || marks == 0 {
			t.Fatal(res, marks)
		}
	})
}
