package snapshot

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// A Copier reads and unpacks this many pieces of this size at once.
const copierWidth, copierPiece = 8, 512 << 10

// A Copier copies ranges of blobs elsewhere, several pieces side by side.
type Copier struct {
	ctx    context.Context
	reader Reader
	group  *errgroup.Group
}

// NewCopier returns a Copier, which must be waited for.
func NewCopier(ctx context.Context, reader Reader) *Copier {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copierWidth)
	return &Copier{ctx, reader, group}
}

// Add has the sorted ranges of a blob passed to write, in any order and from several goroutines. It returns once the last piece has begun.
func (c *Copier) Add(blob Blob, ranges []Range, write func(p []byte, offset int64) error) {
	var batch []Range
	room := int64(copierPiece)
	for _, r := range ranges {
		for r.Length > 0 {
			part := Range{Offset: r.Offset, Length: min(r.Length, room)}
			batch, room, r = append(batch, part), room-part.Length, Range{Offset: part.End(), Length: r.Length - part.Length}
			if room == 0 {
				c.start(blob, batch, write)
				batch, room = nil, copierPiece
			}
		}
	}
	if batch != nil {
		c.start(blob, batch, write)
	}
}

func (c *Copier) start(blob Blob, ranges []Range, write func([]byte, int64) error) {
	c.group.Go(panics.Guard(func() error {
		if err := c.ctx.Err(); err != nil {
			return err
		}
		excerpt := Excerpt{Blob: blob, Selection: Select(ranges)}
		rest, giveBack := pagecache.Borrow(int(excerpt.Size()))
		defer giveBack()
		if _, err := excerpt.ReadAt(c.ctx, c.reader, rest, 0); err != nil {
			return err
		}
		for _, r := range ranges {
			if err := write(rest[:r.Length], r.Offset); err != nil {
				return err
			}
			rest = rest[r.Length:]
		}
		NoteProgress(c.ctx)
		return nil
	}))
}

// Wait returns the first error, once no write is under way any more.
func (c *Copier) Wait() error { return c.group.Wait() }
