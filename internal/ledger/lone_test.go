package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

func TestATryIsShortOnlyIfThereIsAnotherMember(t *testing.T) {
	server := must(embedded.Start(t.Context(), embedded.Config{Dir: t.TempDir(), NoSync: true}))
	t.Cleanup(server.Close)
	for _, endpoints := range [][]string{server.Endpoints(), append(server.Endpoints(), server.Endpoints()...)} {
		l := must(Open(t.Context(), Config{Endpoints: endpoints}))
		t.Cleanup(func() { l.Close() })
		etcd, began := &tapped{Store: l.conn.store}, time.Now()
		l.conn.store = etcd
		var atMost, atLeast time.Duration
		etcd.onNextWrite(func(ctx context.Context, txn kv.Txn) (kv.Result, error) {
			deadline, _ := ctx.Deadline()
			atMost, atLeast = deadline.Sub(began), time.Until(deadline)
			return etcd.Store.Txn(ctx, txn)
		})
		wantErr(t, "write", l.Accounts.SetCapacity(t.Context(), 1), nil)
		if lone := len(endpoints) == 1; lone && atMost < longestTry || !lone && atLeast > time.Second {
			t.Errorf("with %d endpoints the first try had %v to %v", len(endpoints), atLeast, atMost)
		}
	}
}
