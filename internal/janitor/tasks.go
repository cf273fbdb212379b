package janitor

import (
	"context"
	"errors"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
)

const (
	// forkLifetime is how long a fork may stay pending before it is undone.
	forkLifetime = 30 * time.Second
	// historyKept is how many historyIntervals of etcd's history are kept.
	historyKept = 3
)

// tidier removes what crashes leave in the ledger.
type tidier struct {
	ledger *ledger.Ledger
	clock  ledger.Clock
	// pending has when each pending fork was first seen. Gateways have no
	// incarnation, so age stands in for death; undoing a live one only fails it.
	pending map[ledger.PendingFork]time.Time
}

func (t *tidier) step(ctx context.Context) error {
	forks, err := t.ledger.PendingForks(ctx)
	if err != nil {
		return err
	}
	seen := map[ledger.PendingFork]time.Time{}
	for _, fork := range forks {
		since, ok := t.pending[fork]
		if !ok {
			since = time.Now()
		}
		if seen[fork] = since; time.Since(since) >= forkLifetime {
			err = errors.Join(err, t.ledger.AbortFork(ctx, fork))
		}
	}
	t.pending = seen
	return errors.Join(err, t.ledger.Guard.VoidRestored(ctx), t.ledger.Tidy(ctx, t.clock))
}

// history compacts etcd. It counts its own steps and not time, so that writers
// who lost a reply to an outage can still look up what became of their write.
type history struct {
	ledger    *ledger.Ledger
	revisions []int64
}

func (h *history) step(ctx context.Context) error {
	rev, err := h.ledger.Revision(ctx)
	if err != nil {
		return err
	}
	if n := len(h.revisions); n > 0 && rev < h.revisions[n-1] {
		h.revisions = nil
	}
	if h.revisions = append(h.revisions, rev); len(h.revisions) <= historyKept {
		return nil
	}
	rev, h.revisions = h.revisions[0], h.revisions[1:]
	ctx, cancel := context.WithTimeout(ctx, historyInterval)
	defer cancel()
	return h.ledger.CompactHistory(ctx, rev)
}
