package cache

import (
	"context"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// An OtherCopy finds in the store a leaf that cannot be read from scratch.
type OtherCopy func(context.Context, pack.Ref) (pack.Location, bool)

// SetOtherCopy has find asked before such a read fails.
func (c *Cache) SetOtherCopy(find OtherCopy) { c.otherCopy.Store(&find) }

// elsewhere is for a ref that has failed. A node's copy will not do: it leads to packs that its parent does not list.
func (c *Cache) elsewhere(ctx context.Context, ref pack.Ref) pack.Ref {
	if ref = c.located(ref); !ref.Pack.IsScratch() || ref.Hash.IsNode() { // the first if it was spilled just now
		return ref
	}
	if find := c.otherCopy.Load(); find != nil {
		if at, found := (*find)(ctx, ref); found {
			ref.Location = at
		}
	}
	return ref
}
