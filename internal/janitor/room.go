package janitor

import (
	"context"
	"errors"
	"log/slog"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// A compaction writes before anything is freed, so under a capacity it reserves its room as a host does. It takes half
// of what is free at most, as hosts hold their writers when none is. A store with none needs compaction most of all,
// and so gets one small step between collections.
const smallestStep = 64 // parts of the capacity

// written is what one incarnation's compactions have put in the store. Janitor.compacting guards it.
type written struct {
	by    *ledger.Incarnation
	bytes uint64
}

// fit cuts p down to what there is room for, and reserves that.
func (c *compaction) fit(ctx context.Context, p *plan, s *survey) error {
	storage, err := c.ledger.Accounts.GetStorage(ctx)
	if err != nil || storage.Capacity == 0 {
		return err
	}
	room := (storage.Capacity - min(storage.Capacity, storage.Stored+storage.Reserved)) / 2
	least := uint64(0)
	if c.written == 0 {
		least = storage.Capacity / smallestStep
	}
	if err = c.reserve(ctx, p.cut(s, max(room, least))); errors.Is(err, ledger.ErrFull) {
		p.cut(s, least)
		return nil
	}
	return err
}

// settle turns the reservation into what has been written.
func (c *compaction) settle(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, hostTimeout)
	defer cancel()
	if err := c.reserve(ctx, 0); err != nil && !errors.Is(err, ledger.ErrFull) {
		slog.Warn("janitor: releasing the capacity that a compaction reserved", "err", err) // or else the next one does
	}
}

func (c *compaction) reserve(ctx context.Context, unwritten uint64) error {
	return c.ledger.Accounts.Reserve(ctx, c.self, unwritten, c.ever.bytes)
}

// cut keeps the first of the moves that fit in room, and at least one if there is any room. It returns about what they will write.
func (p *plan) cut(s *survey, room uint64) (bytes uint64) {
	for _, refs := range s.chunks { // any node may lie above what moves
		for _, ref := range refs {
			if ref.Hash.IsNode() {
				bytes += uint64(ref.Length)
			}
		}
	}
	fits := map[pack.ID]bool{}
	for _, id := range p.order {
		more := uint64(0)
		for _, ref := range s.chunks[id] {
			if _, kept := p.kept[ref.Hash]; !kept && !ref.Hash.IsNode() {
				more += uint64(ref.Length)
			}
		}
		if !p.move[id] || room == 0 || len(fits) > 0 && bytes+more > room {
			break
		}
		fits[id], bytes = true, bytes+more
	}
	if p.move = fits; len(fits) == 0 {
		return 0
	}
	return bytes
}
