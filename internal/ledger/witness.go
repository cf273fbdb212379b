package ledger

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A Witness shows that etcd once got this far. A host raises a count in etcd, and then puts an empty object of that
// name in the store, before it acts on a commit that a restore must not undo in silence. So a store with a later
// witness than etcd's means that etcd was restored. Only a host that has looked for one may raise the count.
type Witness struct {
	// era rises when a restore is declared, which puts etcd ahead again.
	era uint64
	// count is how often witnessKey has been put.
	count int64
}

const witnessFormat = StoreMarkPrefix + "%d-%d"

// Name is that of its object in the store. A cloud's store limits the writes to each range of names, and rising counts would all
// fall at the end of one. Leading zeros, which every build reads, deal them out to sixteen.
func (w Witness) Name() string {
	return fmt.Sprintf("%s%s%d-%d", StoreMarkPrefix, strings.Repeat("0", int(w.count%16)), w.era, w.count)
}

// Era is that of the StoreMark in whose time it was raised.
func (w Witness) Era() uint64 { return w.era }

// Before reports whether w was raised before other.
func (w Witness) Before(other Witness) bool { return w.compare(other) < 0 }

func (w Witness) compare(other Witness) int {
	return cmp.Or(cmp.Compare(w.era, other.era), cmp.Compare(w.count, other.count))
}

func decodeWitness(era, count kv.Pair) (w Witness) {
	w.era, _ = binary.Uvarint(era.Value)
	w.count = count.Version
	return w
}

// Witnesses returns the latest among the names that the store has under StoreMarkPrefix, and the others, which it makes needless.
func Witnesses(names []string) (latest Witness, earlier []string) {
	all := map[string]Witness{}
	for _, name := range names {
		var w Witness
		if _, err := fmt.Sscanf(name, witnessFormat, &w.era, &w.count); err != nil {
			continue
		}
		if all[name], earlier = w, append(earlier, name); w.compare(latest) > 0 {
			latest = w
		}
	}
	return latest, slices.DeleteFunc(earlier, func(name string) bool { return all[name] == latest })
}

// RaiseWitness returns a witness that no backup from before rev has reached. The caller must have called
// NoticeRestore with the store's names since it started. It fails as Renew does.
func (l *Ledger) RaiseWitness(ctx context.Context, inc *Incarnation) (w Witness, rev int64, err error) {
	// Landing late or twice only raises the count further.
	res, err := l.conn.retry(ctx, kv.Txn{Then: inc.raise()})
	if err != nil {
		return w, 0, err
	}
	w, ok := inc.noteRaise(res)
	if !ok {
		return w, 0, l.forgotten(ctx, inc, res.Replies[0].Nested.Replies)
	}
	return w, res.Rev, nil
}

// WitnessSince is RaiseWitness, unless a commit of inc's has raised one at since or later.
func (l *Ledger) WitnessSince(ctx context.Context, inc *Incarnation, since int64) (w Witness, rev int64, err error) {
	inc.mu.Lock()
	w, rev = inc.raised, inc.raisedAt
	if inc.mu.Unlock(); rev >= max(since, 1) {
		return w, rev, nil
	}
	return l.RaiseWitness(ctx, inc)
}

const witnessOps = 3

// raise returns the witnessOps that end a transaction which raises the count. They have guards of their own, and fail nothing else.
func (inc *Incarnation) raise() []kv.Op {
	return []kv.Op{
		kv.Nest(kv.Txn{
			If:   append(inc.remembered(), kv.Absent(floorKey)),
			Then: []kv.Op{kv.Put(witnessKey, nil)},
			Else: inc.whyForgotten(),
		}),
		kv.Get(eraKey), kv.Get(witnessKey),
	}
}

// noteRaise takes the result of such a transaction.
func (inc *Incarnation) noteRaise(res kv.Result) (w Witness, ok bool) {
	replies := res.Replies[len(res.Replies)-witnessOps:]
	inc.mu.Lock()
	defer inc.mu.Unlock()
	if !replies[0].Nested.Succeeded {
		inc.raisedAt = 0
		return w, false
	}
	if w = decodeWitness(replies[1].One(), replies[2].One()); w.count > inc.witnessed {
		inc.witnessed, inc.raised, inc.raisedAt = w.count, w, res.Rev
	}
	return w, true
}

// witnessOf returns whom a batch raises a witness for, or nil. A process has one live incarnation.
func witnessOf(batch []*request) *Incarnation {
	for _, r := range batch {
		if r.witness != nil {
			return r.witness
		}
	}
	return nil
}
