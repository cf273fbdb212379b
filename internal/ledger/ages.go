package ledger

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// An Age says that whatever was written up to Rev is at least that old, by a janitor's monotonic clock. That stays true.
type Age struct {
	Rev   int64
	Least time.Duration
}

// PutAges leaves ages for the next janitor.
func (l *Ledger) PutAges(ctx context.Context, ages []Age) error { return l.putAges(ctx, agesKey, ages) }

// PutFineAges is PutAges for more than can be written often. It does nothing while etcd is nearly full.
func (l *Ledger) PutFineAges(ctx context.Context, ages []Age) error {
	if l.Space.Crowded() {
		return nil
	}
	return l.putAges(ctx, fineAgesKey, ages)
}

func (l *Ledger) putAges(ctx context.Context, key string, ages []Age) error {
	var value []byte
	for _, age := range ages {
		value = binary.AppendVarint(binary.AppendVarint(value, age.Rev), age.Least.Milliseconds())
	}
	ch := new(change)
	ch.put(key, value)
	_, err := l.conn.apply(ctx, ch)
	return err
}

// GetAges returns all that those two were last given, oldest first.
func (l *Ledger) GetAges(ctx context.Context) ([]Age, error) {
	res, err := l.conn.read(ctx, kv.Get(agesKey), kv.Get(fineAgesKey))
	if err != nil {
		return nil, err
	}
	ages, fine := decodeAges(res.Replies[0].One().Value), res.Replies[1].One()
	var since time.Duration
	if i := slices.IndexFunc(ages, func(a Age) bool { return a.Rev >= fine.Rev }); i >= 0 {
		since = ages[i].Least
	}
	for _, age := range decodeAges(fine.Value) {
		if len(ages) > 0 && age.Rev >= ages[0].Rev { // a restore has voided earlier ones
			ages = append(ages, Age{age.Rev, age.Least + since})
		}
	}
	slices.SortFunc(ages, func(a, b Age) int { return cmp.Or(cmp.Compare(a.Rev, b.Rev), cmp.Compare(b.Least, a.Least)) })
	return ages, nil
}

// decodeAges reads as far as it can.
func decodeAges(value []byte) (ages []Age) {
	for {
		rev, n := binary.Varint(value)
		ms, m := binary.Varint(value[max(n, 0):])
		if n <= 0 || m <= 0 {
			return ages
		}
		ages, value = append(ages, Age{rev, time.Duration(ms) * time.Millisecond}), value[n+m:]
	}
}
