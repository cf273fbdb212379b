package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestASandboxLivesUntilItsResumeIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		records, err := ledger.OpenStore(ctx, kvtest.New())
		check(err)
		defer records.Close()
		self, err := records.Register(ctx, ledger.Member{Name: "a", Role: ledger.Host})
		check(err)
		upload, err := records.OpenUpload(ctx, self)
		check(err)
		id := pack.ID{Upload: upload}
		snap := &ledger.Snapshot{ID: "s", Root: snapshot.Root{Manifest: pack.Ref{Hash: chunk.Sum(nil), Location: pack.Location{Pack: id, Length: 1}}, Packs: []pack.ID{id}}}
		check(records.Commit(ctx, ledger.Commit{By: self, Upload: upload, Put: []ledger.Record{snap}}))
		children, _, err := records.Fork(ctx, "key", snap, []*ledger.Sandbox{{Incarnation: self.ID, TTL: 20 * time.Second}})
		check(err)
		b := &box{id: children[0].ID, record: children[0]}
		outlives := func(d time.Duration) bool {
			for range d / time.Second {
				time.Sleep(time.Second)
				check(records.Expire(ctx, kvtest.At(time.Now()), nil))
			}
			record, err := records.GetSandbox(ctx, b.id)
			check(err)
			return !record.Destroyed
		}

		unanswered, answered := context.WithCancel(ctx)
		defer answered()
		h := &Host{life: ctx, ledger: records, self: self}
		h.keepAliveLocked(unanswered, map[*box]error{b: nil})
		if !outlives(95 * time.Second) {
			t.Error("it expired while it was being started")
		}
		if answered(); outlives(21 * time.Second) {
			t.Error("it outlives its time")
		}
	})
}
