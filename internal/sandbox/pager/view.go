package pager

import (
	"context"
	"slices"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// A View is a process's paged memory at the moment of a capture. It stays readable while the process runs on.
type View struct {
	// The private pages that the last View did not have as they are now are Resident or Offloaded. The caller reads
	// the first from the process before it runs again, and the second through Read.
	Resident, Offloaded []Range
	// DeltaBytes is the size of its Contents' Deltas.
	DeltaBytes int

	group *Group
	// In table, the private pages are marked as saved.
	table table
}

// Contents says what a View consists of.
type Contents struct {
	// Equal are the pages that are as a Source has them at the same addresses.
	Equal map[*Source][]Range
	// The Patched pages are among those, but differ by Deltas, which lie end to end.
	Patched []Range
	Deltas  []byte
	// Private are its other pages. What is in neither is zero, or a Segment's.
	Private []Range
}

// A Baseline says what a capture builds on.
type Baseline int

const (
	// FromNothing asks for every private page.
	FromNothing Baseline = iota
	// FromLastView says that the caller has stored the Space's last View.
	FromLastView
)

// View must be followed by Release. It has at most room bytes of deltas, and the other pages that have any are private.
func (st *Stopped) View(ctx context.Context, baseline Baseline, room int) (*View, error) {
	s, g := st.space, st.space.group
	var filled filledPages
	mayBeNear := func(p piece, addr uint64, e entry) bool {
		return e == entryOf(resident, 0) && p.moved == 0 && filled.has(p, addr)
	}
	batches := selectPages(s.piecesIn([]Range{everything}), mayBeNear)
	if all := slices.Concat(batches...); len(batches) < workers && len(all) > 4*workers { // few pages, but each takes a read
		batches = slices.Collect(slices.Chunk(all, len(all)/(2*workers)))
	}
	if err := readEach(ctx, batches, st.compareWritten); err != nil {
		return nil, err
	}
	v := &View{group: g}
	g.mu.Lock()
	defer g.mu.Unlock()
	e := editor{table: &s.table}
	for _, p := range s.table.pieces(everything) {
		for addr, page := range p.pages() {
			switch k := page.kind(); {
			case k == none, (k == inBase || k == inOwnBlob) && p.moved == 0, page&saved != 0 && baseline == FromLastView:
				continue
			case k == asDelta && p.moved == 0 && page&saved == 0 && v.DeltaBytes+maxDelta <= room:
				v.DeltaBytes += len(p.leaf.delta(page))
				continue
			case k == resident:
				v.Resident = extend(v.Resident, pageAt(addr))
			default:
				v.Offloaded = extend(v.Offloaded, pageAt(addr))
			}
			if page&saved == 0 {
				e.open(addr).entries[indexOf(addr)] |= saved
			}
		}
	}
	e.finish()
	v.table = s.table.clone()
	g.views = append(g.views, v)
	return v, nil
}

// Contents takes a while, and does not need the process to stand still.
func (v *View) Contents() Contents {
	c := Contents{Equal: map[*Source][]Range{}}
	for _, p := range v.table.pieces(everything) {
		equalBase, equalOwn := c.Equal[p.base], c.Equal[p.own]
		for addr, page := range p.pages() {
			switch k := page.kind(); {
			case k == none:
			case k == inBase && p.moved == 0:
				equalBase = extend(equalBase, pageAt(addr))
			case k == inOwnBlob && p.moved == 0:
				equalOwn = extend(equalOwn, pageAt(addr))
			case page&saved != 0:
				c.Private = extend(c.Private, pageAt(addr))
			default:
				equalBase = extend(equalBase, pageAt(addr))
				c.Patched, c.Deltas = extend(c.Patched, pageAt(addr)), append(c.Deltas, p.leaf.delta(page)...)
			}
		}
		if equalBase != nil {
			c.Equal[p.base] = equalBase
		}
		if equalOwn != nil {
			c.Equal[p.own] = equalOwn
		}
	}
	return c
}

// compareWritten gives back to the base the pages that have been written, and ended as they began or within a delta
// of that. Such is the lot of most pages of an interpreter that counts references.
func (st *Stopped) compareWritten(_ context.Context, b batch) error {
	_, changes, giveBack, err := st.read(b, tracee.ReadRanges)
	giveBack()
	st.space.commit(slices.DeleteFunc(changes, func(c change) bool { return !c.near() }))
	return err
}

// InBulk is for the Reads of a pause, which take their turns at the disk apart from those of faults.
func InBulk(ctx context.Context) context.Context { return pagecache.InBulk(ctx) }

// Read copies Offloaded pages into data, end to end.
func (v *View) Read(ctx context.Context, ranges []Range, data []byte) error {
	// Many ranges lie in one piece, and are best read together. So are the slots of neighbouring pieces.
	slots, room := slotLists.Get().(*[windowPages]slotRead), lists.Get().(*list)
	defer slotLists.Put(slots)
	defer lists.Put(room)
	fromDisk, addrs := slots[:0], room[:0]
	var p piece
	flush := func() error {
		if len(addrs) == 0 {
			return nil
		}
		size := len(addrs) * pageSize
		var err error
		fromDisk, err = v.group.readAllButSlots(ctx, p, addrs, data[:size], fromDisk)
		data, addrs = data[size:], addrs[:0]
		return err
	}
	for _, r := range ranges {
		for addr := r.Start; addr < r.End; addr += pageSize {
			if !contains(p.Range, addr) {
				if err := flush(); err != nil {
					return err
				}
				p = v.table.pieceAt(addr)
			}
			addrs = append(addrs, addr)
		}
	}
	if err := flush(); err != nil {
		return err
	}
	return v.group.disk.read(ctx, fromDisk)
}

// Release lets the View's slots on disk be used again.
func (v *View) Release() {
	g := v.group
	g.mu.Lock()
	defer g.mu.Unlock()
	g.views = slices.DeleteFunc(g.views, func(other *View) bool { return other == v })
	g.tidySoon()
}
