package kvtest

import (
	"context"
	"sync/atomic"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// Swappable is a store that can be replaced under its clients, as by a restore, while they are using it.
type Swappable struct{ atomic.Pointer[Memory] }

// NewSwappable returns one that begins as first.
func NewSwappable(first *Memory) *Swappable {
	s := new(Swappable)
	s.Store(first)
	return s
}

// Txn implements kv.Store.
func (s *Swappable) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	return s.Load().Txn(ctx, txn)
}

// Compact implements kv.Store.
func (s *Swappable) Compact(ctx context.Context, rev int64) error { return s.Load().Compact(ctx, rev) }

// Space implements kv.Store.
func (s *Swappable) Space(ctx context.Context) (kv.Space, error) { return s.Load().Space(ctx) }

// Close implements kv.Store.
func (s *Swappable) Close() error { return s.Load().Close() }
