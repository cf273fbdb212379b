package host

import (
	"context"
	"maps"
	"sync"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// keptWitnesses are those that this host has in the store. It needs its last, and any that is or may become the published one
// (ledger/store_saved.go).
type keptWitnesses struct {
	mu sync.Mutex
	// publishable has each whose write has begun, and says whether any of its writes followed a save.
	publishable map[ledger.Witness]bool
	// last is known to be stored.
	last ledger.Witness
	// needless has the names that the next sweep deletes. By then every role has heard of the witness that replaces them,
	// and a store that allows one change a second to a name takes the deletion.
	needless []string
}

func (k *keptWitnesses) add(w ledger.Witness, publishable bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.publishable == nil {
		k.publishable = map[ledger.Witness]bool{}
	}
	k.publishable[w] = k.publishable[w] || publishable
}

func (k *keptWitnesses) noteStored(w ledger.Witness) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.last = w
}

// sweep sends at most one request, where the store deletes in batches. Calls must not overlap.
func (k *keptWitnesses) sweep(ctx context.Context, published ledger.Witness, store blob.Store) {
	_ = blob.DeleteAll(ctx, store, k.needless) // or else a janitor does
	k.mu.Lock()
	defer k.mu.Unlock()
	k.needless = nil
	maps.DeleteFunc(k.publishable, func(w ledger.Witness, publishable bool) bool {
		if !w.Before(k.last) || publishable && !w.Before(published) {
			return false
		}
		k.needless = append(k.needless, w.Name())
		return true
	})
}

// sweepWitnesses sends no request on an idle host.
func (h *Host) sweepWitnesses() {
	for sleep(h.life, probeInterval) {
		h.witnesses.kept.sweep(h.life, h.ledger.Guard.PublishedWitness(), h.config.Store)
	}
}
