package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/warden"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
)

const wrongStoreProblem = "its store is not the one that the cluster last used; correct it, or run `forkyard fsck` to accept a whole copy"

// checkStore fails until the store has been proved to be the cluster's, and any restore of etcd that it shows has been declared.
// Nothing but a mark or an ask is written there before. It waits for the store only as long as proving lasts.
func (h *Host) checkStore(ctx, proving context.Context) error {
	if !h.storeUnchecked.Load() {
		return nil
	}
	if err := h.judgeKeptWitness(ctx); err != nil {
		return err
	}
	return h.proveStore(proving)
}

func (h *Host) proveStore(ctx context.Context) error {
	if err := h.proving.lock(ctx); err != nil {
		return err
	}
	defer h.proving.unlock()
	if h.given.Lineage.Holds(warden.StoreProved) {
		h.ledger.Guard.InheritProof()
	}
	err := h.ledger.Guard.ProveStore(ctx, h.writer())
	switch h.storeUnmarked.Store(errors.Is(err, ledger.ErrUnmarked)); {
	case errors.Is(err, ledger.ErrStoreInUse):
		h.witnesses.storeInUse.Store(true)
		return h.takesNoWork(err.Error())
	case errors.Is(err, ledger.ErrWrongStore):
		h.noteWrongStore()
		return h.takesNoWork(wrongStoreProblem)
	case err != nil:
		return fmt.Errorf("host %s cannot check its store: %w", h.config.Name, err)
	}
	h.witnesses.storeInUse.Store(false)
	h.storeUnchecked.Store(false)
	h.given.Lineage.Note(warden.StoreProved, true)
	return nil
}

func (h *Host) noteWrongStore() {
	h.given.Lineage.Note(warden.StoreProved, false)
	h.storeDiffered.Store(true)
	h.storeUnchecked.Store(true)
}

// A turn is a lock that a caller can give up waiting for. The zero value is ready for use.
type turn struct {
	once sync.Once
	slot chan struct{}
}

func (t *turn) lock(ctx context.Context) error {
	t.once.Do(func() { t.slot = make(chan struct{}, 1) })
	return take(ctx, t.slot)
}

func (t *turn) unlock() { <-t.slot }

// recheckStore notices that the cluster has moved to another store since checkStore succeeded. Without every answer it changes nothing.
func (h *Host) recheckStore() {
	ctx, cancel := context.WithTimeout(h.life, recheckTimeout)
	defer cancel()
	before, err := h.ledger.Guard.GetStoreMark(ctx)
	if err != nil || before.Stored == 0 {
		return
	}
	if !slices.ContainsFunc(before.NewestNames(), func(name string) bool {
		_, err := h.config.Store.Get(ctx, name, 0, 1)
		return errors.Is(err, blob.ErrNotFound)
	}) {
		return
	}
	if _, err := h.ledger.Guard.CheckMarks(ctx, h.config.Store); errors.Is(err, ledger.ErrWrongStore) {
		h.noteWrongStore()
	}
}

const recheckTimeout = 2 * time.Second

// storeProblem is empty unless the store is known to be the wrong one, or may have gone back with etcd.
func (h *Host) storeProblem() string {
	switch {
	case h.witnesses.own.disputed.Load():
		return foreignWitnessProblem
	case h.witnesses.storeInUse.Load():
		return ledger.ErrStoreInUse.Error()
	case h.storeDiffered.Load() && h.storeUnchecked.Load():
		return wrongStoreProblem
	case h.storeUnmarked.Load():
		return "no janitor is running that could confirm its store"
	}
	return ""
}

func (h *Host) storeRefusal() error {
	if problem := h.storeProblem(); problem != "" {
		return h.takesNoWork(problem)
	}
	return nil
}

func (h *Host) takesNoWork(problem string) error {
	return api.Errorf(api.Unavailable, "host %s takes no work, as %s", h.config.Name, problem)
}

// commitInProvedStore sends again the commits that have to wait for another look at the store.
func (h *Host) commitInProvedStore(commits []ledger.Commit) []error {
	errs := h.ledger.CommitEach(h.life, commits)
	var again []ledger.Commit
	var places []int
	for i, err := range errs {
		if errors.Is(err, ledger.ErrStoreUnproved) {
			again, places = append(again, commits[i]), append(places, i)
		}
	}
	if len(again) == 0 {
		return errs
	}
	refusal := h.proveStore(h.life)
	outcomes := slices.Repeat([]error{refusal}, len(again))
	if refusal == nil {
		outcomes = h.commitInProvedStore(again)
	}
	for i, place := range places {
		errs[place] = outcomes[i]
	}
	return errs
}
