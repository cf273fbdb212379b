package cache

import "github.com/forkyard/forkyard/internal/store/pack"

// AppendStaged is pack.Scratch.AppendStaged. Such a record has never left this process's memory, and is not checked again.
func (c *Cache) AppendStaged(b []byte, at pack.Location) (_ []byte, found bool) {
	if c.ownScratch == nil || !at.Pack.IsScratch() {
		return b, false
	}
	return c.ownScratch.AppendStaged(b, at)
}
