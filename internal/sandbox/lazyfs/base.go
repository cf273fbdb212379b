package lazyfs

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A repository lies in its tree's own layer, which one edit makes new. So where a relative's own layer is warm, that becomes the
// tree's base: one more layer, above which the tree's own has only what differs. Overlayfs merges the directories that have changed,
// and the others keep their dentries. See journal/warm-branches.md.
const (
	// A base has had leastWarm of its directories looked into, and has one part in baseShare of the bytes that it stands in for.
	leastWarm, baseShare = 256, 8
	// mostMerged bounds the entries of a tree's changed directories, which stay in memory. All trees' have one part in mergedShare of maxNodes.
	mostMerged, mergedShare = 4096, 8
)

// A difference has a tree's own layer and its order layer, as they are beside a base.
type difference struct {
	base       *attachment
	own, order view
	// entries counts those of the merged directories, and sharedBytes the data in the others.
	entries     int
	sharedBytes int64
}

// findBase returns the warmest attachment that reaches none but those packs, which are sorted. Whoever holds them may so keep it open.
func (fs *filesystem) findBase(packs []pack.ID) (best *attachment) {
	unheld := func(id pack.ID) bool {
		_, found := slices.BinarySearchFunc(packs, id, pack.ID.Compare)
		return !found
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	warmth, merged := leastWarm-1, 0
	for _, a := range fs.byTarget {
		merged += a.merged
		if a.below != nil && a.base == nil && len(a.listings) > warmth && !slices.ContainsFunc(a.packs, unheld) {
			best, warmth = a, len(a.listings)
		}
	}
	if merged > maxNodes/mergedShare {
		return nil
	}
	return best
}

// differ takes what cut has made of a tree. It returns nil unless there is a base worth having.
func (fs *filesystem) differ(views []view, packs []pack.ID) *difference {
	d := &difference{base: fs.findBase(packs)}
	if d.base == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(blob.Optional(fs.ctx), cutTimeout)
	defer cancel()
	own, order, ok := d.merge(ctx, fs, views[ownLayer].listing, d.base.top.madeUp[d.base.name], views[orderLayer].listing)
	var size int64
	for _, e := range views[ownLayer].listing.fixed {
		if e.Name != "usr" {
			size += e.Dir.DataBytes()
		}
	}
	if !ok || d.sharedBytes < size/baseShare {
		return nil
	}
	key := chunk.Sum(append(order.appendOrder(nil), layerCount))
	d.own, d.order = view{listing: own}, view{string(key[:]), order}
	return d
}

// merge returns what the own layer and the order layer must have for ours to show, given that the base has theirs.
// names has placeholders for the entries of all layers.
func (d *difference) merge(ctx context.Context, fs *filesystem, ours, theirs, names *listing) (own, order *listing, ok bool) {
	if d.entries += max(len(names.fixed), len(theirs.fixed)); d.entries > mostMerged {
		return nil, nil, false
	}
	own, order = &listing{madeUp: map[string]*listing{}}, &listing{fixed: slices.Clone(names.fixed), madeUp: map[string]*listing{}}
	for _, e := range theirs.fixed {
		if _, kept := findEntry(names.fixed, e.Name); !kept {
			own.fixed = append(own.fixed, whiteout(e.Name))
		}
	}
	for _, e := range ours.fixed {
		var old snapshot.Entry
		if i, found := findEntry(theirs.fixed, e.Name); found {
			old = theirs.fixed[i]
		}
		ourDir, theirDir, namesDir := ours.madeUp[e.Name], theirs.madeUp[e.Name], names.madeUp[e.Name]
		if ourDir == nil && isSameCopy(e, old) {
			d.sharedBytes += e.Dir.DataBytes() + e.Data.DataBytes()
			continue
		}
		own.fixed = append(own.fixed, e)
		if !isDir(&e) || !isDir(&old) {
			continue
		}
		if ourDir == nil {
			if ourDir, theirDir = fs.readMerged(ctx, e.Dir), fs.readMerged(ctx, old.Dir); ourDir == nil || theirDir == nil {
				return nil, nil, false
			}
			namesDir = &listing{fixed: placeholders(ourDir.fixed)}
		}
		if own.madeUp[e.Name], order.madeUp[e.Name], ok = d.merge(ctx, fs, ourDir, theirDir, namesDir); !ok {
			return nil, nil, false
		}
		i, _ := findEntry(order.fixed, e.Name)
		order.fixed[i].Mode = madeUp(e.Name).Mode
	}
	slices.SortFunc(own.fixed, func(a, b snapshot.Entry) int { return strings.Compare(a.Name, b.Name) })
	return own, order, true
}

// isSameCopy goes by locations too: a tree may have stored anew what is damaged in its relative.
func isSameCopy(a, b snapshot.Entry) bool {
	return a.Dir.Key() == b.Dir.Key() && a.Equal(b) && bytes.Equal(a.Data.Marshal(), b.Data.Marshal())
}

// readMerged returns nil for a directory that is too large, or cannot be read now.
func (fs *filesystem) readMerged(ctx context.Context, tree snapshot.Tree) *listing {
	c, err := fs.contentsOf(ctx, nil, tree)
	if err != nil {
		return nil
	}
	l := new(listing)
	err = c.each(ctx, 0, func(entries []snapshot.Entry) bool {
		l.fixed = append(l.fixed, entries...)
		return len(l.fixed) <= mostMerged
	})
	if err != nil || len(l.fixed) > mostMerged {
		return nil
	}
	return l
}

// whiteout returns the entry by which overlayfs knows that a name of a lower layer is gone.
func whiteout(name string) snapshot.Entry {
	e := madeUp(name)
	e.Mode = unix.S_IFCHR
	return e
}

// appendOrder appends all that an order layer shows.
func (l *listing) appendOrder(b []byte) []byte {
	if l == nil {
		return append(b, 0)
	}
	b = binary.AppendUvarint(b, uint64(len(l.fixed)+1))
	for _, e := range l.fixed {
		b = binary.AppendUvarint(append(append(b, e.Name...), 0), uint64(e.Rank))
		b = l.madeUp[e.Name].appendOrder(b)
	}
	return b
}
