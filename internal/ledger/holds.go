package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/level"
)

// A hold is acknowledged before its sandboxes are paused. From level 5 on it is recorded first, as an order: one key for a call
// by label, and one for each sandbox of a call by id. A resume that may end a hold leaves an order too (journal/short-notice.md).
//
//   - An order by label names the sandboxes that have had its labels ever since its revision, as a Selection does.
//   - A resume that names a sandbox, and any order for its id, ends the holds before it. Holds by label do not end each other.
//   - A sandbox is held if a hold is left, and no pause has been committed, called off or refused for good under that hold's key.
//   - Labels can change, so a resume by label also leaves an order for the id of each sandbox that is held and not paused.
//   - No expiry or recovery removes a held sandbox. Their transactions fail if a hold has come since they looked.
//
// A janitor removes the orders that hold nothing (holds_sweep.go).

// Holds reads and writes those orders. Below level 5 there are none.
type Holds struct{ Ledger *Ledger }

type order struct {
	*recordpb.Order
	pair kv.Pair
}

func decodeOrder(p kv.Pair) (order, error) {
	o := order{new(recordpb.Order), p}
	return o, unmarshal(p, o.Order)
}

func (o order) revision() int64 { return cmp.Or(o.Since, o.pair.Rev) }

func labelOrderKey(labels map[string]string) string {
	return labelOrderPrefix + DeriveID(strings.Join(labelHashes(labels), ""))
}

// Recorded reports whether the cluster's level has orders.
func (h Holds) Recorded() bool { return h.Ledger.Level() >= level.Five }

// AwaitsPause reports whether a hold with that key and those labels has yet to pause s.
func (s *Sandbox) AwaitsPause(key string, labels map[string]string) bool {
	return !s.Paused() && !s.Destroyed && !s.PausedBy(key) && s.Declines(Pausing, key, labels) == nil
}

// Orders has those of some sandboxes.
type Orders struct {
	// holds has the holds that name each and are not before its order by id, and resumed the revision of its last resume by label.
	holds   map[string][]order
	resumed map[string]int64
	// These are the revisions at which keys were read. byID is nil below level 5.
	stamp int64
	byID  map[string]int64
}

// holding returns the holds that have yet to pause s, as it was given to Read.
func (o Orders) holding(s *Sandbox) []order {
	return slices.DeleteFunc(slices.Clone(o.holds[s.ID]), func(hold order) bool {
		return hold.revision() < o.resumed[s.ID] || !s.AwaitsPause(hold.Key, hold.Labels)
	})
}

// Held reports whether there is any.
func (o Orders) Held(s *Sandbox) bool { return len(o.holding(s)) > 0 }

// unchanged returns the guards of a commit that removes s.
func (o Orders) unchanged(s *Sandbox, refusal error) *change {
	ch := new(change)
	if o.byID != nil {
		ch.require(kv.Unchanged(labelOrdersKey, o.stamp), refusal)
		ch.require(kv.Unchanged(sandboxOrderPrefix+s.ID, o.byID[s.ID]), refusal)
	}
	return ch
}

// Read returns the orders of records. It takes one read of etcd for a few, unless an order by label matches them.
func (h Holds) Read(ctx context.Context, records []*Sandbox) (Orders, error) {
	if !h.Recorded() || len(records) == 0 {
		return Orders{}, nil
	}
	ops, keys := []kv.Op{kv.Get(labelOrdersKey).Keys(), kv.Prefix(labelOrderPrefix)}, make([]string, len(records))
	for i, s := range records {
		keys[i] = s.ID
	}
	few := len(keys) <= kv.MaxOps-len(ops)
	if few {
		for _, id := range keys {
			ops = append(ops, kv.Get(sandboxOrderPrefix+id))
		}
	} else {
		ops = append(ops, kv.Prefix(sandboxOrderPrefix).Count())
	}
	res, err := h.Ledger.conn.read(ctx, ops...)
	if err != nil {
		return Orders{}, err
	}
	var own []order
	if few {
		var pairs []kv.Pair
		for _, reply := range res.Replies[2:] {
			pairs = append(pairs, reply.Pairs...)
		}
		own, err = decodeAll(pairs, decodeOrder)
	} else if res.Replies[2].Count > 0 {
		own, err = getAll(ctx, h.Ledger, sandboxOrderPrefix, keys, decodeOrder)
	}
	byLabel, damage := decodeAll(res.Replies[1].Pairs, decodeOrder)
	if err = cmp.Or(err, damage); err != nil {
		return Orders{}, err
	}
	orders := Orders{holds: map[string][]order{}, resumed: map[string]int64{}, stamp: res.Replies[0].One().Rev, byID: map[string]int64{}}
	since := map[string]int64{}
	for _, o := range own {
		id := suffix(o.pair.Key, sandboxOrderPrefix, 0)
		since[id], orders.byID[id] = o.revision(), o.pair.Rev
		if !o.Resumes {
			orders.holds[id] = []order{o}
		}
	}
	for _, o := range byLabel {
		named, err := h.Ledger.Select("", "", o.Labels).hadLabelsAt(ctx, records, o.revision())
		if err != nil {
			return Orders{}, err
		}
		for _, s := range named {
			if o.Resumes {
				orders.resumed[s.ID] = max(orders.resumed[s.ID], o.revision())
			} else if o.revision() > since[s.ID] {
				orders.holds[s.ID] = append(orders.holds[s.ID], o)
			}
		}
	}
	return orders, nil
}

// Begin records the hold of a call by id, for those of records that it has yet to pause.
func (h Holds) Begin(ctx context.Context, key string, records []*Sandbox) error {
	if !h.Recorded() {
		return nil
	}
	return h.putForEach(WithWork(ctx), &recordpb.Order{Key: key}, records, func(s *Sandbox) bool { return s.AwaitsPause(key, nil) })
}

// End records a resume by id, for those of records that a hold names. A late try does nothing.
func (h Holds) End(ctx context.Context, key string, records []*Sandbox) error {
	// A pause of a held sandbox has the hold, so the resume of any other paused one needs no read.
	records = slices.DeleteFunc(slices.Clone(records), func(s *Sandbox) bool { return s.ResumedBy(key) || s.Paused() && !s.OnHold })
	orders, err := h.Read(ctx, records)
	if err != nil {
		return err
	}
	return h.putForEach(ctx, &recordpb.Order{Resumes: true}, records, func(s *Sandbox) bool { return len(orders.holds[s.ID]) > 0 })
}

func (h Holds) putForEach(ctx context.Context, o *recordpb.Order, records []*Sandbox, wanted func(*Sandbox) bool) error {
	records, value := slices.DeleteFunc(slices.Clone(records), func(s *Sandbox) bool { return !wanted(s) }), mustMarshal(o)
	var changes []*change
	for some := range slices.Chunk(records, kv.MaxOps) {
		if err := h.Ledger.Keys.awaitRoomForKey(ctx); err != nil {
			return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
		}
		ch := new(change)
		for _, s := range some {
			ch.put(sandboxOrderPrefix+s.ID, value)
		}
		changes = append(changes, ch)
	}
	return cmp.Or(h.Ledger.conn.applyEach(ctx, changes)...)
}

// Holding returns a selection whose Close also records the hold of the call with that key.
func (c Selection) Holding(key string) Selection {
	c.order = &recordpb.Order{Key: key, Labels: maps.Clone(c.labels)}
	return c
}

// Resuming returns a selection whose Close also ends the holds of its sandboxes.
func (c Selection) Resuming() Selection {
	c.order = &recordpb.Order{Resumes: true, Labels: maps.Clone(c.labels)}
	return c
}

// closeWithOrder writes c's order together with its key, so that no late try does. It reports whether the order was needed.
func (c Selection) closeWithOrder(ctx context.Context) (needed bool, err error) {
	if c.order == nil || len(c.labels) == 0 || !(Holds{c.l}).Recorded() {
		return false, nil
	}
	ch := new(change)
	if c.order.Resumes {
		if all, err := c.l.conn.readOne(ctx, kv.Prefix(orderPrefix).Count()); err != nil || all.Count == 0 {
			return false, err
		}
	} else {
		ch.hint(labelOrdersKey)
	}
	if err := c.l.Keys.awaitRoomForKey(ctx); err != nil {
		return true, fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	ch.spend(c.once, nil)
	ch.put(labelOrderKey(c.labels), mustMarshal(c.order))
	if _, err = c.l.conn.apply(ctx, ch); errors.Is(err, ErrRepeated) {
		err = nil
	}
	return true, err
}
