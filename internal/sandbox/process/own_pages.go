package process

import (
	"context"

	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// mostOwnFetched bounds what FetchOwn brings for one sandbox. One call is unlikely to touch more.
const mostOwnFetched = 256 << 20

// ownPages are those that one process shares with no relative.
type ownPages struct {
	blob  snapshot.Blob
	pages pages
}

// planOwn lists what FetchOwn would fetch. It leaves out a process whose pages the restore has fetched already.
func (r *restorer) planOwn() (own []ownPages) {
	if !r.options.WasActive {
		return nil
	}
	room := uint64(mostOwnFetched)
	for _, p := range r.state.Processes {
		l := r.layouts[p.Pid]
		if size := l.own.bytes() + l.private.bytes(); size > resumeLoadBudget && size <= room {
			own, room = append(own, ownPages{r.blobs[p.Memory.Own-1], l.own.union(l.private)}), room-size
		}
	}
	return own
}

// A WideFetcher brings many chunks to the host's disk, in large requests. A *cache.Cache is one.
type WideFetcher interface {
	snapshot.Reader
	PrefetchWide(ctx context.Context, refs []pack.Ref) error
}

// FetchOwn brings to the host's disk the pages that only this sandbox has, if it was restored with WasActive, and waits for that.
// They are then where its offloaded pages were before its pause. It is only advice. See journal/warm-resume.md.
func (s *Sandbox) FetchOwn(ctx context.Context, chunks WideFetcher) {
	s.mu.Lock()
	all := s.own
	s.own = nil
	s.mu.Unlock()
	var refs []pack.Ref
	for _, own := range all {
		ranges := own.pages.ranges()
		own.blob.LoadNodes(ctx, chunks, ranges)
		selected := snapshot.Excerpt{Blob: own.blob, Selection: snapshot.Select(ranges)}
		found, _ := selected.Refs(ctx, chunks, 0, selected.Size()) // faults report
		refs = append(refs, found...)
	}
	_ = chunks.PrefetchWide(ctx, refs)
}
