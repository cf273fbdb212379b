// Package phase adds up where a call's time goes. A Sheet travels in the call's
// context, and has one phase running at a time, so that nothing counts twice.
package phase

import (
	"context"
	"sync"
	"time"
)

// A Phase is something that a call waits for.
type Phase int

// The phases.
const (
	other Phase = iota
	Queue
	Etcd
	Fetch
	Restore
	count
)

// A Sheet is the time that one call has spent in each phase.
type Sheet struct {
	mu      sync.Mutex
	spent   [count]time.Duration
	running Phase
	since   time.Time
}

type key struct{}

// Begin gives ctx a new Sheet. It starts with the figures of the one that ctx
// has, if any: each sandbox of a batch has waited for what they share.
func Begin(ctx context.Context) context.Context {
	s := &Sheet{since: time.Now()}
	for p := range count {
		s.spent[p] = Spent(ctx, p)
	}
	return context.WithValue(ctx, key{}, s)
}

// Lend returns life with the Sheet of ctx, for work that must outlast its caller.
func Lend(life, ctx context.Context) context.Context {
	return context.WithValue(life, key{}, ctx.Value(key{}))
}

// Enter charges time to p until leave is called. Without a Sheet it does nothing.
func Enter(ctx context.Context, p Phase) (leave func()) {
	s, ok := ctx.Value(key{}).(*Sheet)
	if !ok {
		return func() {}
	}
	before := s.run(p)
	return func() { s.run(before) }
}

func (s *Sheet) run(p Phase) (before Phase) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	s.spent[s.running] += now.Sub(s.since)
	before, s.running, s.since = s.running, p, now
	return before
}

// Spent returns how long the call has been in p, not counting a stay that has yet to end.
func Spent(ctx context.Context, p Phase) time.Duration {
	s, ok := ctx.Value(key{}).(*Sheet)
	if !ok {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.spent[p]
}
