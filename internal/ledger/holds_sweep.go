package ledger

import (
	"cmp"
	"context"
	"slices"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A HoldSweeper removes the orders that are no longer needed. Several may run at once.
type HoldSweeper struct {
	Holds
	// Remind is given the held sandboxes of one hold that have not failed, a page at a time. Their hosts may not have
	// heard of the hold, if its gateway and its caller have both gone.
	Remind func(ctx context.Context, key string, labels map[string]string, held []*Sandbox)
	// sweeps counts how often each order by label has been seen, by its revision.
	sweeps map[int64]int
}

// A resume's order must stay while an earlier hold by label does. So a hold that a few lost or uncapturable sandboxes keep up
// is replaced by an order for each, once it has been seen lingerSweeps times and at most lingerRunning still run.
const lingerSweeps, lingerRunning = 6, DefaultPage

// Sweep goes through all orders once.
func (w *HoldSweeper) Sweep(ctx context.Context) error {
	if !w.Recorded() {
		return nil
	}
	conn := w.Ledger.conn
	res, err := conn.read(ctx, kv.Prefix(labelOrderPrefix), kv.Prefix(sandboxOrderPrefix).Count())
	if err != nil {
		return err
	}
	byLabel, err := decodeAll(res.Replies[0].Pairs, decodeOrder)
	if err != nil {
		return err
	}
	// Any hold that is not in the list is later than the read.
	oldest, sweeps := res.Rev+1, map[int64]int{}
	for _, o := range byLabel {
		if !o.Resumes {
			oldest, sweeps[o.pair.Rev] = min(oldest, o.revision()), w.sweeps[o.pair.Rev]+1
			err = cmp.Or(w.sweepLabel(ctx, o, sweeps[o.pair.Rev] >= lingerSweeps), err)
		}
	}
	w.sweeps = sweeps
	if res.Replies[1].Count > 0 {
		if failure := conn.sweep(ctx, kv.Prefix(sandboxOrderPrefix), func(pairs []kv.Pair) error { return w.sweepSandboxes(ctx, pairs, oldest) }); failure != nil {
			return failure
		}
	}
	// The holds by id that these have ended are gone by now.
	var ended []kv.Pair
	for _, o := range byLabel {
		if o.Resumes && o.revision() < oldest {
			ended = append(ended, o.pair)
		}
	}
	return cmp.Or(err, conn.deleteUnchanged(ctx, ended))
}

// A standing is an order as it is now, with the sandboxes that it holds.
type standing struct {
	order
	held []*Sandbox
}

// heldBy returns the orders that hold any of records, by their keys in etcd.
func (w *HoldSweeper) heldBy(ctx context.Context, records []*Sandbox) (map[string]standing, Orders, error) {
	orders, err := w.Read(ctx, records)
	held := map[string]standing{}
	for _, s := range records {
		for _, o := range orders.holding(s) {
			held[o.pair.Key] = standing{o, append(held[o.pair.Key].held, s)}
		}
	}
	return held, orders, err
}

func (w *HoldSweeper) remind(ctx context.Context, o order, held []*Sandbox) {
	if held = slices.DeleteFunc(slices.Clone(held), func(s *Sandbox) bool { return s.Failed != nil }); len(held) > 0 {
		w.Remind(ctx, o.Key, o.Labels, held)
	}
}

func (w *HoldSweeper) sweepLabel(ctx context.Context, o order, lingers bool) error {
	var narrowed []*change
	left, running := 0, 0
	value := mustMarshal(&recordpb.Order{Key: o.Key, Labels: o.Labels, Since: o.revision()})
	for page := ""; ; {
		records, next, err := w.Ledger.ListSandboxes(ctx, o.Labels, page, MaxPage)
		if err != nil {
			return err
		}
		byOrder, orders, err := w.heldBy(ctx, slices.DeleteFunc(records, (*Sandbox).Paused))
		if err != nil {
			return err
		}
		held := byOrder[o.pair.Key].held
		if len(held) > 0 && byOrder[o.pair.Key].pair.Rev != o.pair.Rev {
			return nil // it has been written again
		}
		w.remind(ctx, o, held)
		onHosts, err := w.countOnHosts(ctx, held)
		if err != nil {
			return err
		}
		left, running = left+len(held), running+onHosts
		for _, s := range held {
			if lingers && running <= lingerRunning {
				ch := new(change)
				ch.require(kv.Unchanged(o.pair.Key, o.pair.Rev), ErrConflict)
				ch.require(kv.Unchanged(sandboxOrderPrefix+s.ID, orders.byID[s.ID]), ErrConflict)
				ch.put(sandboxOrderPrefix+s.ID, value)
				narrowed = append(narrowed, ch)
			}
		}
		if page = next; page == "" {
			break
		}
	}
	if len(narrowed) < left {
		return nil
	}
	if errs := w.Ledger.conn.applyEach(ctx, narrowed); cmp.Or(errs...) != nil {
		return unlessConflict(errs)
	}
	return w.Ledger.conn.deleteUnchanged(ctx, []kv.Pair{o.pair})
}

func (w *HoldSweeper) countOnHosts(ctx context.Context, held []*Sandbox) (n int, err error) {
	fenced, err := w.Ledger.fencedOwners(ctx, held)
	for _, s := range held {
		if s.Failed == nil && !fenced[s.Incarnation] {
			n++
		}
	}
	return n, err
}

// sweepSandboxes is for a page of orders by id. No hold by label is from before oldest.
func (w *HoldSweeper) sweepSandboxes(ctx context.Context, pairs []kv.Pair, oldest int64) error {
	ids := suffixes(pairs, sandboxOrderPrefix, 0)
	records, err := w.Ledger.GetSandboxes(ctx, ids)
	if err != nil {
		return err
	}
	held, _, err := w.heldBy(ctx, slices.DeleteFunc(slices.Clone(records), func(s *Sandbox) bool { return s == nil || s.Paused() }))
	if err != nil {
		return err
	}
	page, err := decodeAll(pairs, decodeOrder)
	if err != nil {
		return err
	}
	var done []kv.Pair
	byCall := map[string]standing{}
	for i, o := range page {
		switch now, holds := held[o.pair.Key]; {
		case holds:
			call := string(now.pair.Value)
			byCall[call] = standing{now.order, append(byCall[call].held, records[i])}
		case records[i] == nil || o.revision() < oldest: // or else it may hide a hold by label
			done = append(done, o.pair)
		}
	}
	for _, call := range byCall {
		w.remind(ctx, call.order, call.held)
	}
	return w.Ledger.conn.deleteUnchanged(ctx, done)
}
