package pager

import (
	"context"
	"sync"

	"github.com/forkyard/forkyard/internal/store/cache"
)

// Fill reads ranges of a shared Source into its base, in the background. The
// channel is closed when that is over.
func (g *Group) Fill(source *Source, ranges []Range) <-chan struct{} {
	return g.fill(g.life, source, ranges)
}

// FillWhole is Fill for most of a base. It leaves no copy on the disk.
func (g *Group) FillWhole(source *Source, ranges []Range) <-chan struct{} {
	return g.fill(cache.Passing(g.life), source, ranges)
}

func (g *Group) fill(life context.Context, source *Source, ranges []Range) <-chan struct{} {
	done := make(chan struct{})
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.life.Err() != nil {
		close(done)
		return done
	}
	g.work.Go(func() {
		defer close(done)
		_ = source.fillAhead(life, ranges) // faults report
	})
	return done
}

// fillAhead shares the work with siblings, which want the same windows in the same order. It takes those that none has
// claimed, and only then waits for the others. One that waited with a loader in hand would leave nearly all loaders idle.
func (s *Source) fillAhead(ctx context.Context, ranges []Range) error {
	var mu sync.Mutex
	var theirs []Range
	err := eachPiece(ctx, s.lacking(ranges), func(ctx context.Context, part Range) error {
		w := s.base.window(part.Start)
		select {
		case w.claimed <- struct{}{}:
			return s.fillClaimed(ctx, w, part)
		default:
			mu.Lock()
			defer mu.Unlock()
			theirs = append(theirs, part)
			return nil
		}
	})
	if err != nil {
		return err
	}
	return eachPiece(ctx, theirs, func(ctx context.Context, part Range) error {
		w := s.base.window(part.Start)
		select {
		case w.claimed <- struct{}{}:
			return s.fillClaimed(ctx, w, part)
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

// fillClaimed gives the claim up.
func (s *Source) fillClaimed(ctx context.Context, w *baseWindow, part Range) error {
	defer func() { <-w.claimed }()
	if s.base.hasAll(part) {
		return nil
	}
	return s.base.pager.ahead(ctx, func() error {
		offsets := make([]uint64, 0, part.Size()/pageSize)
		for offset := part.Start; offset < part.End; offset += pageSize {
			offsets = append(offsets, offset)
		}
		return s.base.fill(ctx, s.Blob, offsets)
	})
}

// lacking cuts ranges at windows, and returns the parts of which the base lacks some page.
func (s *Source) lacking(ranges []Range) (parts []Range) {
	for _, r := range ranges {
		for part := range byWindow(r) {
			if !s.base.hasAll(part) {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// hasAll is for a part of one window.
func (b *base) hasAll(part Range) bool {
	filled := b.contentsAt(part.Start).filled
	for offset := part.Start; offset < part.End; offset += pageSize {
		if !filled.has(offset) {
			return false
		}
	}
	return true
}
