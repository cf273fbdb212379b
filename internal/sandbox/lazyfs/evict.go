package lazyfs

import (
	"cmp"
	"context"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// The kernel is slow to free page cache among many sandboxes, and cannot tell what only one of them will ever read
// from what its relatives will want. So the host has it freed from here, a file at a time.
const (
	// Only files of at least minFollowed are followed.
	minFollowed = 2 << 20
	// freeStep is about what one call of Free frees.
	freeStep = 64 << 20
	// closedStep is how many closed attachments of each volume one call drops.
	closedStep = 8
	// A large file that has not been missed for staleAfter may no longer be in use. Nothing else shows that.
	staleAfter = 2 * time.Minute
)

// usage follows the page cache of a large file.
type usage struct {
	// served is how much the kernel has read, and freed how much it had read when the file was last dropped.
	size, served, freed int64
	servedAt            time.Time
}

func (u *usage) cached() int64 { return min(u.served-u.freed, u.size) }

// scattered reports whether n has been warmed for use all over. It shows no misses then, however much it is used.
func (n *node) scattered() bool {
	return n.stream != nil && !n.stream.warmed.IsZero()
}

// noteServed counts any read of a large file.
func (fs *filesystem) noteServed(n *node, size, length int64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	u := cmp.Or(fs.large[n], &usage{size: size})
	fs.large[n], u.served, u.servedAt = u, u.served+length, time.Now()
	if len(n.sources) == 1 && len(n.sources[0].listing.owners) == 1 {
		if a := n.sources[0].listing.owners[0]; !slices.Contains(a.large, n) {
			a.large = append(a.large, n)
		}
	}
}

// dropCache drops the large files that only target has, mapped or not, unless they have proved to be read again.
func (fs *filesystem) dropCache(target Target) {
	var ids []uint64
	fs.mu.Lock()
	if a := fs.byTarget[target]; a != nil {
		shared := func(s source) bool { return len(s.listing.owners) != 1 || s.listing.owners[0] != a }
		for _, n := range a.large {
			if u := fs.large[n]; u != nil && u.cached() >= minFollowed && u.freed <= u.size &&
				!n.scattered() && !slices.ContainsFunc(n.sources, shared) {
				ids, u.freed = append(ids, n.id), u.served
			}
		}
	}
	fs.mu.Unlock()
	for _, id := range ids {
		fs.kernel.InodeNotify(id, 0, -1) // fails only if the kernel has dropped it by itself
	}
}

// dropClosed drops the oldest closed attachments, and reports whether there were any.
func (fs *filesystem) dropClosed() bool {
	left := closedStep
	fs.drop(func(*attachment) (goes, more bool) { left--; return true, left > 0 })
	return left < closedStep
}

// pickLarge names large files to be dropped: of those not missed for age, the ones that were missed last. If families
// take turns and do not all fit, the same few then come and go while the rest stay.
func (fs *filesystem) pickLarge(age time.Duration) (names []string) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	var nodes []*node
	for n, u := range fs.large {
		if u.cached() >= minFollowed && time.Since(u.servedAt) > age {
			nodes = append(nodes, n)
		}
	}
	slices.SortFunc(nodes, func(a, b *node) int { return fs.large[b].servedAt.Compare(fs.large[a].servedAt) })
	for room := int64(freeStep); room > 0 && len(nodes) > 0; nodes = nodes[1:] {
		u := fs.large[nodes[0]]
		names, room, u.freed = append(names, fs.nameLocked(nodes[0])), room-u.cached(), u.served
	}
	return names
}

// nameLocked returns a path by which the client can open a file.
func (fs *filesystem) nameLocked(n *node) string {
	n.named = true
	return path.Join(volumes[fs.volume].name, pinPrefix+strconv.FormatUint(n.id, 10))
}

// Freed is what a call of Free has done, and what it leaves to the client.
type Freed struct {
	Closed bool
	Files  []string
}

func (c *controller) Free(inUse bool, freed *Freed) error {
	for _, fs := range c.volumes {
		freed.Closed = fs.dropClosed() || freed.Closed
	}
	for _, age := range []time.Duration{staleAfter, time.Second} {
		for _, fs := range c.volumes {
			if !freed.Closed && freed.Files == nil && (age == staleAfter || inUse) {
				freed.Files = fs.pickLarge(age)
			}
		}
	}
	return nil
}

// Free frees some page cache, and reports whether it found any. It takes what nobody has attached or has
// missed for minutes, and if asked large files in use, which are mostly read in order. Their mapped pages stay.
func (c *Client) Free(ctx context.Context, inUse bool) bool {
	freed := new(Freed)
	if c.call(ctx, "Control.Free", inUse, freed) != nil {
		return false
	}
	for _, name := range freed.Files {
		if f, err := pagecache.Open(filepath.Join(c.dir, name)); err == nil {
			pagecache.Drop(f)
			f.Close()
		}
	}
	return freed.Closed || freed.Files != nil
}

// DropCache frees the page cache of the large files that nobody else has, unless they have proved to be read again.
func (a *Attachment) DropCache(ctx context.Context) {
	a.client.mu.Lock()
	alone := a.share.users == 1
	a.client.mu.Unlock()
	if alone {
		_ = a.client.call(ctx, "Control.DropCache", a.share.target, &struct{}{}) // this is only advice
	}
}
