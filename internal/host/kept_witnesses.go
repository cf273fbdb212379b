package host

import (
	"context"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// keptWitnesses are those that this host has in the store. It needs its last, and any that is or may become the published one
// (ledger/store_saved.go).
type keptWitnesses struct {
	mu sync.Mutex
	// all is in the order in which they were added.
	all []keptWitness
	// needless has the names that the next sweep deletes. By then every role has heard of the witness that replaces them,
	// and a store that allows one change a second to a name takes the deletion.
	needless []string
}

type keptWitness struct {
	ledger.Witness
	publishable bool
}

func (k *keptWitnesses) add(w ledger.Witness, publishable bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.all = append(k.all, keptWitness{w, publishable})
}

// sweep sends at most one request, where the store deletes in batches. Calls must not overlap.
func (k *keptWitnesses) sweep(ctx context.Context, published ledger.Witness, store blob.Store) {
	_ = blob.DeleteAll(ctx, store, k.needless) // or else a janitor does
	k.mu.Lock()
	defer k.mu.Unlock()
	k.needless = nil
	if len(k.all) == 0 {
		return
	}
	last := k.all[len(k.all)-1]
	k.all = slices.DeleteFunc(k.all, func(w keptWitness) bool {
		if w.Witness == last.Witness || w.publishable && !w.Before(published) {
			return false
		}
		k.needless = append(k.needless, w.Name())
		return true
	})
}

// sweepWitnesses sends no request on an idle host.
func (h *Host) sweepWitnesses() {
	for sleep(h.life, probeInterval) {
		h.witnesses.kept.sweep(h.life, h.ledger.PublishedWitness(), h.config.Store)
	}
}
