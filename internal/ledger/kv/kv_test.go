package kv_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"reflect"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func dial(t *testing.T, others ...string) kv.Store {
	server, err := embedded.Start(t.Context(), embedded.Config{Dir: t.TempDir(), NoSync: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	store, err := kv.Dial(append(server.Endpoints(), others...), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	return store
}

// A generator makes transactions of the shapes that the ledger sends.
type generator struct {
	*rand.Rand
	rev int64
}

func (g generator) key() string { return fmt.Sprintf("k%02d", g.IntN(24)) }

func (g generator) read() kv.Op {
	op := kv.Get(g.key())
	if g.IntN(2) == 0 {
		op = kv.Prefix(g.key()[:2]).After(g.key()).First(g.IntN(4))
	}
	return []kv.Op{op, op.Keys(), op.Count()}[g.IntN(3)]
}

func (g generator) txn(nested bool) (txn kv.Txn) {
	for range g.IntN(3) {
		key := g.key()
		txn.If = append(txn.If, []kv.Cmp{
			kv.Absent(key), kv.Exists(key), kv.Unchanged(key, g.rev-g.Int64N(3)), {Key: key, MinVersion: 2}, {Key: key, Above: "4"},
		}[g.IntN(5)])
	}
	for range g.IntN(4) {
		ops := []kv.Op{kv.Put(g.key(), fmt.Append(nil, g.Int())), kv.Delete(g.key())}
		if !nested {
			ops = append(ops, g.read(), g.read().At(max(1, g.rev+1-g.Int64N(40))), kv.Nest(g.txn(true)))
		}
		txn.Then = append(txn.Then, ops[g.IntN(len(ops))])
	}
	txn.Else = []kv.Op{g.read()}
	return txn
}

func TestMemoryBehavesAsEtcdDoes(t *testing.T) {
	etcd, memory := dial(t), kvtest.New()
	g := generator{rand.New(rand.NewPCG(1, 2)), 1}
	for i := range 3000 {
		if i%200 == 199 {
			if err := errors.Join(etcd.Compact(t.Context(), g.rev-10), memory.Compact(t.Context(), g.rev-10)); err != nil {
				t.Fatal(err)
			}
		}
		txn := g.txn(false)
		got, err := memory.Backup().Txn(t.Context(), txn)
		if errors.Is(err, kv.ErrRejected) {
			continue // Memory refuses every key written twice, and etcd only most.
		}
		memory.Txn(t.Context(), txn)
		want, wantErr := etcd.Txn(t.Context(), txn)
		got.Cluster = want.Cluster
		if !errors.Is(wantErr, err) || !reflect.DeepEqual(got, want) {
			t.Fatalf("transaction %d: %+v\nmemory: %+v, %v\n  etcd: %+v, %v", i, txn, got, err, want, wantErr)
		}
		g.rev = max(g.rev, want.Rev)
	}
}

func TestLimitsFitADefaultEtcd(t *testing.T) {
	var full kv.Txn
	for i := range kv.MaxNestedWrites {
		full.Then = append(full.Then, kv.Put(fmt.Sprint("k", i), nil))
	}
	for i := range kv.MaxNestedCmps {
		full.If, full.Else = append(full.If, kv.Absent(fmt.Sprint("k", i))), append(full.Else, kv.Get("k"))
	}
	full.Else = append(full.Else, kv.Put("refused", nil))
	outer := kv.Txn{Then: []kv.Op{kv.Nest(full)}}
	for len(outer.Then) < kv.MaxNested {
		outer.Then = append(outer.Then, kv.Nest(kv.Txn{}))
	}
	etcd := dial(t)
	if res, err := etcd.Txn(t.Context(), outer); err != nil || !res.Replies[0].Nested.Succeeded {
		t.Fatal(res, err)
	}
	outer.Then = append(outer.Then, kv.Nest(kv.Txn{}))
	if _, err := etcd.Txn(t.Context(), outer); !errors.Is(err, kv.ErrRejected) {
		t.Fatalf("one more operation: %v", err)
	}
}

func TestLeavesAFrozenMember(t *testing.T) {
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	address := frozen.Addr().String()
	store, failures := dial(t, address, address), 0
	for range 20 {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		if _, err := store.Txn(ctx, kv.Txn{Then: []kv.Op{kv.Get("k")}}); err != nil {
			failures++
		}
		cancel()
	}
	if failures > 2 {
		t.Fatalf("%d tries failed, with two frozen members", failures)
	}
}
