package host

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

// A restore of etcd must not take a sandbox back in silence (rule 6). So none runs after a claim or a rollback until the store
// has a ledger.Witness from after that commit. A backup with no later witness then has the sandbox on that incarnation, or
// as it left it. Saves are witnessed too, so that their packs are not collected after a restore, and a host that outlives it notices.

// savePatience is how long the answer to a save waits for its witness, which follows in any case.
const savePatience = time.Second

// quickWitness is the longest that a restored sandbox waits for its witness. It is far under stall.Tolerated.
const quickWitness = 200 * time.Millisecond

// witnesses has one on its way at a time, for all who wait.
type witnesses struct {
	// covered is the revision up to which the store has one, and saved that of the latest save.
	covered, saved atomic.Int64
	// took is how long the last one took, in nanoseconds.
	took  atomic.Int64
	round singleflight.Group
	kept  keptWitnesses
	own   ownWitness
	// storeInUse says that none may be put, as the last claim on the store has failed.
	storeInUse atomic.Bool
}

// witness returns once a restore of etcd to before rev would be noticed. If ctx ends first, the work goes on.
func (h *Host) witness(ctx context.Context, rev int64) error {
	defer phase.Enter(ctx, phase.Etcd)()
	for h.witnesses.covered.Load() < rev {
		select {
		case round := <-h.witnesses.round.DoChan("", func() (any, error) { return nil, h.storeWitness(rev) }):
			if round.Err != nil {
				return api.Errorf(api.Unavailable, "host %s cannot record its work in the store: %v", h.config.Name, round.Err)
			}
		case <-ctx.Done():
			if h.life.Err() == nil {
				go func() { _ = h.witness(h.life, rev) }() // nobody waits for it
			}
			return ctx.Err()
		}
	}
	return nil
}

// noteSave is told of the records of each save or import that has landed.
func (w *witnesses) noteSave(records []ledger.Record) {
	for _, r := range records {
		var rev int64
		switch r := r.(type) {
		case *ledger.Sandbox:
			rev = r.Rev
		case *ledger.Image:
			rev = r.Rev
		}
		for was := w.saved.Load(); was < rev && !w.saved.CompareAndSwap(was, rev); {
			was = w.saved.Load()
		}
	}
}

// witnessSaves covers those whose call goes on, as a long pause does, or has given up.
func (h *Host) witnessSaves() {
	for sleep(h.life, savePatience) {
		_ = h.witness(h.life, h.witnesses.saved.Load()) // the next round tries again
	}
}

// witnessSoon is for a commit that has to be reported whatever the store does.
func (h *Host) witnessSoon(ctx context.Context, rev int64) {
	ctx, cancel := context.WithTimeout(ctx, savePatience)
	defer cancel()
	_ = h.witness(ctx, rev) // the next one covers it too
}

// isWitnessed reports whether a start from record need not wait. A new child needs no witness: a restore can only remove it.
func (h *Host) isWitnessed(record *ledger.Sandbox) bool {
	return record.Epoch == 1 && record.Generation == 1 || h.witnesses.covered.Load() >= record.Rev && h.hasOutlastedOtherEras()
}

// startBesideWitnessLocked restores b's sandbox while its witness is on its way, and lets its programs run only after that.
// If the witness is slow or fails, it gives the restore up, and is not done.
func (h *Host) startBesideWitnessLocked(ctx, life context.Context, b *box) (done bool, err error) {
	// Nothing is restored from a store that may be the wrong one.
	if took := time.Duration(h.witnesses.took.Load()); took == 0 || took > quickWitness/2 || h.storeUnchecked.Load() || !h.hasOutlastedOtherEras() {
		return false, nil
	}
	life, giveUp := context.WithCancel(life)
	defer giveUp()
	quick, cancel := context.WithTimeout(life, quickWitness)
	defer cancel()
	rev := b.record.Rev
	witnessed := sync.OnceValue(func() error { return h.witness(quick, rev) })
	go func() {
		if witnessed() != nil {
			giveUp()
		}
	}()
	err = h.startLocked(ctx, life, b, witnessed)
	if witnessed() != nil {
		h.witnesses.took.Store(int64(quickWitness))
		return false, nil
	}
	return true, err
}

// witnessClaim waits for the witness that a start from record needs.
func (h *Host) witnessClaim(ctx, life context.Context, record *ledger.Sandbox) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(life, cancel)()
	if err := h.witness(ctx, record.Rev); err != nil {
		return err
	}
	return h.awaitOtherEras(ctx)
}

func (h *Host) storeWitness(since int64) error {
	w, began := &h.witnesses, time.Now()
	if w.covered.Load() >= since {
		return nil // or it would put the last one again, and then delete it
	}
	if err := h.checkStore(h.life, h.life); err != nil {
		return err
	}
	next, rev, err := h.ledger.WitnessSince(h.life, h.self, since)
	if errors.Is(err, ledger.ErrDead) {
		h.die(err)
	}
	if err != nil {
		return err
	}
	followsSave := w.saved.Load() > w.covered.Load()
	if followsSave {
		err = h.ledger.StoreSavedWitness(h.life, h.writer(), next)
	} else {
		err = h.writer().Put(h.life, next.Name(), nil)
	}
	if err != nil {
		return err
	}
	if needless := w.kept.add(next, followsSave); needless != "" {
		go func() { _ = h.config.Store.Delete(h.life, needless) }() // or else a janitor does
	}
	w.own.latest.Store(new(next.Name()))
	w.took.Store(int64(time.Since(began)))
	w.covered.Store(rev)
	return nil
}
