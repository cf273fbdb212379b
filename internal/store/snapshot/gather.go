package snapshot

import (
	"bytes"
	"context"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// Gather is Write for scattered runs of whole pages, whose bytes lie end to end in data. It joins neighbours into
// chunks of up to SlotSize, which hash and compress far better than single pages do, and need fewer links. But a
// chunk is read whole, and kept while any of its pages is, so this suits pages that will be read together.
func (e *BlobEditor) Gather(ctx context.Context, runs []Range, data []byte) error {
	return e.note(e.gather(ctx, runs, data))
}

func (e *BlobEditor) gather(ctx context.Context, runs []Range, data []byte) error {
	var group []extent
	var size int64 // of the group, whose bytes are the first in data
	flush := func() error {
		err := e.writeGroup(ctx, group, data[:size])
		group, data, size = group[:0], data[size:], 0
		return err
	}
	for _, r := range runs {
		if err := checkRange(r.Offset, r.Length); err != nil {
			return err
		}
		for at := r.Offset; at < r.End(); at += PageSize {
			page := data[size:][:PageSize]
			hole := bytes.Equal(page, zeroPage[:])
			if size > 0 && (hole || size == SlotSize || at/span(0) != group[0].from/span(0)) {
				if err := flush(); err != nil {
					return err
				}
			}
			switch last := len(group) - 1; {
			case hole:
				if err := e.write(ctx, at, page, false); err != nil {
					return err
				}
				data = data[PageSize:]
			case last >= 0 && group[last].to == at && at%SlotSize != 0:
				group[last].to, size = at+PageSize, size+PageSize
			default:
				group, size = append(group, extent{from: at, to: at + PageSize, skip: size}), size+PageSize
			}
		}
	}
	return flush()
}

// writeGroup stores data as the one chunk of some extents, which lie below one node.
func (e *BlobEditor) writeGroup(ctx context.Context, group []extent, data []byte) error {
	if len(group) == 0 {
		return nil
	}
	l := link{Ref: pack.Ref{Hash: chunk.Sum(data)}, bytes: int64(len(data))}
	base := group[0].from - group[0].from%span(0)
	e.mu.Lock()
	e.size = max(e.size, group[len(group)-1].to)
	d, err := e.top.bottom(ctx, e.reader, base)
	if err == nil {
		if i, j := overlapping(d.extents, group[0].from-base, group[0].to-base); i < j && d.extents[i].chunk.Hash == l.Hash {
			l = *d.extents[i].chunk
		}
	}
	e.mu.Unlock()
	if err == nil && l.isZero() {
		l.Location, err = e.sink.Add(ctx, l.Hash, data)
	}
	if err != nil {
		return err
	}
	// As in writeSlot, d is still in the tree.
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, x := range group {
		x.from, x.to, x.chunk = x.from-base, x.to-base, &l
		d.replace(x.from, x.to, []extent{x})
	}
	return nil
}
