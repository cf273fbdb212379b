package ledger

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// A fresh mark shows that a process reads what a janitor writes, which it also does on a live replica. So it first
// puts an empty object with a random name, its ask. Whoever makes a mark lists those after the raise, and confirms their names with it.
const (
	askPrefix = "ask/"
	// askLife is when one is taken for that of a process that has gone.
	askLife = time.Hour
)

// An ask was in the store before any count above this one was raised.
type ask struct {
	name  string
	count uint64
	era   uint64
}

// asks is what a process remembers of its own, and of those that it has heard.
type asks struct {
	mu sync.Mutex
	// own outlasts a try that has run out of time, so that the next needs no other mark.
	own   *ask
	heard map[string]time.Time
}

// askJanitor proves the store of a process that has no proof. It makes no mark.
func (g *StoreGuard) askJanitor(ctx context.Context, store blob.Store, m Marks) error {
	own, err := g.ownAsk(ctx, store, m.StoreMark)
	if err != nil {
		return err
	}
	answered := func(m StoreMark) bool { return m.Stored >= m.awaited && m.Stored > own.count }
	if !answered(m.StoreMark) {
		if _, err := g.conn.retry(ctx, kv.Txn{Then: []kv.Op{kv.Put(wantedMarkKey, nil)}}); err != nil {
			return err
		}
	}
	for patience := janitorPatience; !answered(m.StoreMark); patience *= 2 {
		count := m.Count
		if err = g.pollMark(ctx, patience, answered); err == nil {
			m, err = g.CheckMarks(ctx, store)
		}
		switch {
		case err != nil:
			return err
		case m.Unclaimed():
			return ErrStoreInUse
		case !answered(m.StoreMark) && m.Count == count:
			return ErrUnmarked
		}
	}
	g.dropAsk(ctx, store, own)
	if !slices.Contains(strings.Fields(m.heard), own.name) && !g.held.Load() {
		return ErrWrongStore
	}
	g.hold(m.StoreMark)
	return nil
}

func (g *StoreGuard) ownAsk(ctx context.Context, store blob.Store, m StoreMark) (*ask, error) {
	a := &g.asks
	a.mu.Lock()
	own := a.own
	if a.mu.Unlock(); own != nil && own.era == m.Era() {
		return own, nil
	}
	name := randomName()
	if err := store.Put(ctx, askPrefix+name, nil); err != nil {
		return nil, err
	}
	m, err := g.GetStoreMark(ctx)
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.own = &ask{name: name, count: m.Count, era: m.Era()}
	return a.own, nil
}

func (g *StoreGuard) dropAsk(ctx context.Context, store blob.Store, own *ask) {
	a := &g.asks
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.own == own {
		a.own = nil
	}
	go func() { _ = store.Delete(context.WithoutCancel(ctx), askPrefix+own.name) }() // or else a janitor does
}

// hearAsks returns the names of those that the store has, with spaces between.
func (g *StoreGuard) hearAsks(ctx context.Context, store blob.Store) (string, error) {
	names, err := blob.Names(ctx, store, askPrefix)
	if err != nil {
		return "", err
	}
	a, heard := &g.asks, map[string]time.Time{}
	var old []string
	a.mu.Lock()
	for _, name := range names {
		since, known := a.heard[name]
		if !known {
			since = time.Now()
		}
		if heard[name] = since; time.Since(since) > askLife {
			old = append(old, name)
		}
	}
	a.heard = heard
	a.mu.Unlock()
	_ = blob.DeleteAll(ctx, store, old) // or else the next mark does
	return strings.ReplaceAll(strings.Join(names, " "), askPrefix, ""), nil
}
