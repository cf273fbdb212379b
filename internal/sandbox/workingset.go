package sandbox

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/snapshot"
)

// A cold start waits for the store once for each page fault, one after another.
// So a snapshot says what its sandbox read first when it was last started, and
// the next start fetches all that at once. It is advice: errors only cost time.

const (
	// maxHintedMemory bounds the whole, since forked processes have data at the same addresses.
	maxHintedMemory = 8 << 20
	hintTimeout     = time.Second
)

// prefetch fetches a snapshot's working set in the background.
func (s *Sandbox) prefetch(m *snapshot.Manifest) {
	if len(m.WorkingSet) == 0 {
		return
	}
	for _, hint := range m.WorkingSet {
		if hint.Path == "" {
			s.hotMemory = append(s.hotMemory, hint.Ranges...)
		}
	}
	go func() {
		if err := snapshot.Prefetch(s.life, s.rt.cfg.Chunks, m, m.WorkingSet); err != nil && s.life.Err() == nil {
			slog.Debug("cannot prefetch a working set", "err", err)
		}
	}()
}

// learn notes the addresses that r read first, if it had to read any. The caller holds the whole gate.
func (s *Sandbox) learn(ctx context.Context, r *run) {
	if r.learnt {
		return
	}
	r.learnt = true
	r.mu.Lock()
	attachments := slices.Clone(r.attachments)
	r.mu.Unlock()
	var hot []snapshot.Range
	for _, a := range attachments {
		hints, _ := a.Touched(ctx)
		for _, hint := range hints {
			hot = append(hot, hint.Ranges...)
		}
	}
	if len(hot) > 0 {
		s.hotMemory = hot
	}
}

// workingSet returns the hints for a snapshot with this memory. The caller holds the whole gate.
func (s *Sandbox) workingSet(ctx context.Context, memory []snapshot.Blob) []snapshot.Hint {
	ctx, cancel := context.WithTimeout(ctx, hintTimeout)
	defer cancel()
	hints, _ := s.disk.Lower().Touched(ctx)
	// Offsets in a blob are addresses, so a range belongs to whichever blobs have data there.
	room := int64(maxHintedMemory)
	for i, blob := range memory {
		hint := snapshot.Hint{Memory: i}
		for _, r := range s.hotMemory {
			if room <= 0 {
				break
			}
			data, _ := blob.DataRanges(ctx, s.rt.cfg.Chunks, r.Offset, r.Length)
			for _, d := range data {
				room -= d.Length
			}
			if len(data) > 0 {
				hint.Ranges = append(hint.Ranges, r)
			}
		}
		if len(hint.Ranges) > 0 {
			hints = append(hints, hint)
		}
	}
	return hints
}
