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
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

// A restore of etcd must not take a sandbox back in silence (rule 6). So none runs after a claim or a rollback until the store
// has a ledger.Witness from after that commit. A backup with no later witness then has the sandbox on that incarnation, or
// as it left it. Saves are witnessed too, so that their packs are not collected after a restore, and a host that outlives it notices.

// savePatience is how long the answer to a save waits for its witness, which follows in any case.
const savePatience = time.Second

// quickWitness is the longest that a restored sandbox waits for its witness. It is far under stall.Tolerated.
const quickWitness = 200 * time.Millisecond

// witnesses has one round on its way at a time, for all who wait.
type witnesses struct {
	// covered is the revision up to which the store has one, and saved that of the latest save.
	covered, saved atomic.Int64
	// published is covered, for the witnesses that renewals publish. A resume's may cover a save that had yet to be noted.
	published atomic.Int64
	// abandoned is the latest whose caller has stopped waiting, and finishing says that a goroutine waits in its place.
	abandoned atomic.Int64
	finishing atomic.Bool
	// took is how long the last one took, in nanoseconds.
	took    atomic.Int64
	round   singleflight.Group
	renames blob.Renames
	kept    keptWitnesses
	own     ownWitness
	// storeInUse says that none may be put, as the last claim on the store has failed.
	storeInUse atomic.Bool
}

// witness returns once a restore of etcd to before rev would be noticed. If ctx ends first, the work goes on.
func (h *Host) witness(ctx context.Context, rev int64) error {
	defer phase.Enter(ctx, phase.Etcd)()
	for !h.witnesses.covers(rev) {
		select {
		case round := <-h.witnesses.round.DoChan("", func() (any, error) { return nil, h.storeWitness(rev) }):
			if round.Err != nil {
				return api.Errorf(api.Unavailable, "host %s cannot record its work in the store: %v", h.config.Name, round.Err)
			}
		case <-ctx.Done():
			w := &h.witnesses
			raise(&w.abandoned, rev)
			if h.life.Err() == nil && w.finishing.CompareAndSwap(false, true) {
				go func() {
					defer w.finishing.Store(false)
					_ = h.witness(h.life, w.abandoned.Load()) // nobody waits for it, and witnessSaves takes any that come meanwhile
				}()
			}
			return ctx.Err()
		}
	}
	return nil
}

// covers reports whether nothing is left to do for the commits up to rev.
func (w *witnesses) covers(rev int64) bool {
	saved := w.saved.Load()
	return w.covered.Load() >= rev && (saved > rev || w.published.Load() >= saved)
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
		raise(&w.saved, rev)
	}
}

func raise(highest *atomic.Int64, rev int64) {
	for was := highest.Load(); was < rev && !highest.CompareAndSwap(was, rev); {
		was = highest.Load()
	}
}

// witnessSaves covers those whose call goes on, as a long pause does, or has given up.
func (h *Host) witnessSaves() {
	for sleep(h.life, savePatience) {
		_ = h.witness(h.life, max(h.witnesses.saved.Load(), h.witnesses.abandoned.Load())) // the next round tries again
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
	if w.covers(since) {
		return nil // or it would put the last one again
	}
	if err := h.checkStore(h.life, h.life); err != nil {
		return err
	}
	stored, err := w.race(h.life, func(again bool) (ledger.Witness, int64, error) {
		if again {
			return h.ledger.RaiseWitness(h.life, h.self)
		}
		return h.ledger.WitnessSince(h.life, h.self, since)
	}, func(ctx context.Context, next ledger.Witness, followsSave bool) error {
		w.kept.add(next, followsSave && h.ledger.Level() >= level.Four)
		if followsSave {
			return h.ledger.Guard.StoreSavedWitness(ctx, h.writer(), next)
		}
		return h.writer().Put(ctx, next.Name(), nil)
	})
	if errors.Is(err, ledger.ErrDead) {
		h.die(err)
	}
	if err != nil {
		return err
	}
	w.kept.noteStored(stored.witness)
	w.own.latest.Store(new(stored.witness.Name()))
	w.took.Store(int64(time.Since(began)))
	if stored.followsSave {
		w.published.Store(stored.rev)
	}
	w.covered.Store(stored.rev)
	return nil
}

// A witnessTry is one write of a witness that covers the commits up to rev.
type witnessTry struct {
	witness     ledger.Witness
	rev         int64
	followsSave bool
	err         error
}

// race raises another witness whenever the last is late, as only a new name lies on other disks. Any of them will do.
func (w *witnesses) race(ctx context.Context, next func(again bool) (ledger.Witness, int64, error),
	put func(_ context.Context, _ ledger.Witness, followsSave bool) error,
) (witnessTry, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan witnessTry)
	var try func(again bool)
	try = func(again bool) {
		var t witnessTry
		if t.witness, t.rev, t.err = next(again); t.err == nil {
			t.followsSave = w.saved.Load() > w.published.Load()
			t.err = w.renames.Watch(ctx, 0, func() { go try(true) }, func(ctx context.Context) error { return put(ctx, t.witness, t.followsSave) })
		} else if again && !errors.Is(t.err, ledger.ErrDead) { // the earlier ones go on
			return
		}
		select {
		case ended <- t:
		case <-ctx.Done():
		}
	}
	go try(false)
	select {
	case t := <-ended:
		return t, t.err
	case <-ctx.Done():
		return witnessTry{}, ctx.Err()
	}
}
