package ledger

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// An Age says that whatever was written up to Rev is at least that old, by a janitor's monotonic clock. That stays true.
type Age struct {
	Rev   int64
	Least time.Duration
}

// PutAges leaves ages for the next janitor.
func (l *Ledger) PutAges(ctx context.Context, ages []Age) error {
	var value []byte
	for _, age := range ages {
		value = binary.AppendVarint(binary.AppendVarint(value, age.Rev), age.Least.Milliseconds())
	}
	ch := new(change)
	ch.put(agesKey, value)
	_, err := l.apply(ctx, ch)
	return err
}

// GetAges returns what PutAges was last given, as far as that can be read.
func (l *Ledger) GetAges(ctx context.Context) (ages []Age, err error) {
	reply, err := l.readOne(ctx, kv.Get(agesKey))
	for value := reply.One().Value; ; {
		rev, n := binary.Varint(value)
		ms, m := binary.Varint(value[max(n, 0):])
		if n <= 0 || m <= 0 {
			return ages, err
		}
		ages, value = append(ages, Age{rev, time.Duration(ms) * time.Millisecond}), value[n+m:]
	}
}
