package ledger

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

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

const witnessFormat = MarkPrefix + "%d-%d"

// Name is that of its object in the store.
func (w Witness) Name() string { return fmt.Sprintf(witnessFormat, w.era, w.count) }

func (w Witness) compare(other Witness) int {
	return cmp.Or(cmp.Compare(w.era, other.era), cmp.Compare(w.count, other.count))
}

func decodeWitness(era, count kv.Pair) (w Witness) {
	w.era, _ = binary.Uvarint(era.Value)
	w.count = count.Version
	return w
}

// Witnesses returns the latest among the names that the store has under MarkPrefix, and the others, which it makes needless.
func Witnesses(names []string) (latest Witness, earlier []Witness) {
	var all []Witness
	for _, name := range names {
		var w Witness
		if _, err := fmt.Sscanf(name, witnessFormat, &w.era, &w.count); err == nil {
			all = append(all, w)
		}
	}
	if len(all) == 0 {
		return Witness{}, nil
	}
	latest = slices.MaxFunc(all, Witness.compare)
	return latest, slices.DeleteFunc(all, func(w Witness) bool { return w == latest })
}

// RaiseWitness returns a witness that no backup from before rev has reached. The caller must have called
// NoticeRestore with the store's names since it started. It fails as Renew does.
func (l *Ledger) RaiseWitness(ctx context.Context, inc *Incarnation) (w Witness, rev int64, err error) {
	// Landing late or twice only raises the count further.
	res, err := l.retry(ctx, kv.Txn{
		If:   append(inc.remembered(), kv.Absent(floorKey)),
		Then: []kv.Op{kv.Put(witnessKey, nil), kv.Get(eraKey), kv.Get(witnessKey)},
		Else: []kv.Op{kv.Get(beatPrefix + string(inc.ID)).Keys()},
	})
	if err != nil {
		return w, 0, err
	}
	if !res.Succeeded {
		return w, 0, l.forgotten(ctx, inc, res.Replies[0].One())
	}
	w = decodeWitness(res.Replies[1].One(), res.Replies[2].One())
	inc.mu.Lock()
	defer inc.mu.Unlock()
	inc.witnessed = max(inc.witnessed, w.count)
	return w, res.Rev, nil
}
