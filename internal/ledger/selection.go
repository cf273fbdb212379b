package ledger

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A Selection is the sandboxes that one call names by their labels. The call closes it before its last listing.
// From then on it has, for every try of the call, only those that had the labels at that revision.
type Selection struct {
	l      *Ledger
	once   string
	labels map[string]string
	// order is set for a hold or a resume (holds.go).
	order *recordpb.Order
}

// Select returns the selection of the call of that kind and key. Without labels it has every sandbox.
func (l *Ledger) Select(kind, key string, labels map[string]string) Selection {
	if len(labels) == 0 {
		return Selection{l: l}
	}
	return Selection{l: l, once: Once(kind+" by label", strings.Join(labelHashes(labels), ""), key), labels: labels}
}

// Close spends the call's key, unless another try has.
func (c Selection) Close(ctx context.Context) error {
	if needed, err := c.closeWithOrder(ctx); needed || err != nil {
		return err
	}
	if err := c.l.Keys.Spend(ctx, c.once, nil); !errors.Is(err, ErrRepeated) {
		return err
	}
	return nil
}

// Keep returns those of records that are in the selection. They must have been read before it is called.
func (c Selection) Keep(ctx context.Context, records []*Sandbox) ([]*Sandbox, error) {
	if records = c.matching(records); len(records) == 0 {
		return nil, nil
	}
	spent, err := c.l.Keys.readSpent(ctx, c.once)
	if err != nil || spent.Rev == 0 {
		return records, err
	}
	return c.hadLabelsAt(ctx, records, spent.Rev)
}

func (c Selection) matching(records []*Sandbox) []*Sandbox {
	return slices.DeleteFunc(slices.Clone(records), func(s *Sandbox) bool { return !matches(s.Labels, c.labels) })
}

// hadLabelsAt returns those of records that have had the labels ever since rev.
func (c Selection) hadLabelsAt(ctx context.Context, records []*Sandbox, rev int64) ([]*Sandbox, error) {
	if records = c.matching(records); len(records) == 0 {
		return nil, nil
	}
	entries := map[*Sandbox][]string{}
	for name, value := range c.labels {
		index := familyLabelPrefix + labelHash(name, value)
		for _, s := range records {
			if slices.Contains(s.ownLabels, name) {
				entries[s] = append(entries[s], index+s.ID)
			} else {
				entries[s] = append(entries[s], index+Family(s.ID))
			}
		}
	}
	keys := slices.Concat(slices.Collect(maps.Values(entries))...)
	slices.Sort(keys)
	newer, err := c.l.madeAfter(ctx, slices.Compact(keys), rev)
	return slices.DeleteFunc(records, func(s *Sandbox) bool {
		return slices.ContainsFunc(entries[s], func(key string) bool { return newer[key] })
	}), err
}

// madeAfter returns those of keys that have not existed ever since rev.
func (l *Ledger) madeAfter(ctx context.Context, keys []string, rev int64) (map[string]bool, error) {
	created := make([]int64, len(keys))
	err := inChunks(ctx, keys, kv.MaxOps, func(ctx context.Context, start int, keys []string) error {
		ops := make([]kv.Op, len(keys))
		for i, key := range keys {
			ops[i] = kv.Get(key)
		}
		res, err := l.conn.read(ctx, ops...)
		for i, reply := range res.Replies {
			created[start+i] = reply.One().Created
		}
		return err
	})
	newer := map[string]bool{}
	for i, key := range keys {
		newer[key] = created[i] == 0 || created[i] > rev
	}
	return newer, err
}

// Destroy is Ledger.Destroy for records that Keep has returned. It spares those that have left the selection since, and returns their ids.
func (c Selection) Destroy(ctx context.Context, records []*Sandbox) (tombstones []*Sandbox, spared map[string]bool, err error) {
	spared = map[string]bool{}
	for len(records) > 0 {
		ids, revs := make([]string, len(records)), map[string]int64{}
		for i, s := range records {
			ids[i], revs[s.ID] = s.ID, s.Rev
			delete(spared, s.ID)
		}
		var changed []*Sandbox
		more, err := c.l.destroyIf(ctx, ids, func(s *Sandbox) bool {
			if s.Rev != revs[s.ID] && len(c.labels) > 0 && !s.Destroyed {
				changed, spared[s.ID] = append(changed, s), true
			}
			return !spared[s.ID]
		})
		if tombstones = append(tombstones, more...); err == nil {
			records, err = c.Keep(ctx, changed)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return tombstones, spared, nil
}
