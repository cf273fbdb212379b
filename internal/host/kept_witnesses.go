package host

import (
	"context"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// keptWitnesses are those that this host has in the store. It needs the last, the last that follows a save, and the last two
// that it has published, as other roles learn of a later one only at their next renewal (ledger/store_saved.go).
type keptWitnesses struct {
	mu sync.Mutex
	// plain is the name of the last, unless that follows a save.
	plain string
	// all has those that follow a save, and saved is the last of them.
	all       []ledger.Witness
	saved     ledger.Witness
	published [2]ledger.Witness
}

// add returns the name of one that can be deleted at once, or "".
func (k *keptWitnesses) add(w ledger.Witness, followsSave bool) (needless string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	needless, k.plain = k.plain, ""
	if followsSave {
		k.all, k.saved = append(k.all, w), w
	} else {
		k.plain = w.Name()
	}
	return needless
}

// publish writes to etcd only if there has been a save since it last succeeded.
func (k *keptWitnesses) publish(ctx context.Context, records *ledger.Ledger, self *ledger.Incarnation) error {
	k.mu.Lock()
	w, done := k.saved, k.published[0]
	k.mu.Unlock()
	if w == done {
		return nil
	}
	if err := records.PublishWitness(ctx, self, w); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.published = [2]ledger.Witness{w, k.published[0]}
	return nil
}

// takeNeedless must follow a publish that has succeeded, as one that has failed may still land.
func (k *keptWitnesses) takeNeedless() (names []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	needed := append(k.published[:], k.saved)
	k.all = slices.DeleteFunc(k.all, func(w ledger.Witness) bool {
		if slices.Contains(needed, w) {
			return false
		}
		names = append(names, w.Name())
		return true
	})
	return names
}

// publishWitnesses sends no request on an idle host. A busy one deletes the witnesses of a second's saves in one.
func (h *Host) publishWitnesses() {
	kept := &h.witnesses.kept
	for sleep(h.life, ledger.RenewInterval) {
		if kept.publish(h.life, h.ledger, h.self) != nil {
			continue
		}
		if needless := kept.takeNeedless(); len(needless) > 0 {
			go func() { _ = blob.DeleteAll(h.life, h.config.Store, needless) }() // or else a janitor does
		}
	}
}
