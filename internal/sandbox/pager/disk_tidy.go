package pager

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sys/unix"
)

// A disk takes up no more than twice the size of its pages, and spareBytes. No call of write may be under way during these methods.

// sweep frees the slots that are not used, and the bundles that have no others.
func (d *disk) sweep(used []bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for slot := range d.places {
		if !used[slot] {
			d.places[slot] = 0
		}
	}
	d.freeDeadLocked()
}

// livePagesLocked counts the pages of each bundle that some slot still has.
func (d *disk) livePagesLocked() (byBundle []uint64, bytes uint64) {
	byBundle = make([]uint64, len(d.bundles))
	for _, p := range d.places {
		if p != 0 {
			byBundle[p.bundle()]++
			bytes += pageSize
		}
	}
	return byBundle, bytes
}

func (d *disk) freeDeadLocked() {
	live, _ := d.livePagesLocked()
	var blocks []Range
	wanted := map[*lateWrite]bool{}
	for i, b := range d.bundles {
		if live[i] == 0 {
			d.bundles[i] = nil
		} else {
			blocks, wanted[b.late] = append(blocks, b.blocks()), true
		}
	}
	d.late = slices.DeleteFunc(d.late, func(w *lateWrite) bool { return w.over.Load() })
	for _, w := range d.late {
		w.unwanted.Store(!wanted[w])
		blocks = append(blocks, w.Range) // it may be on its way there
	}
	slices.SortFunc(blocks, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	d.free = nil
	var end uint64
	for _, r := range blocks { // neighbours may share a block
		d.free, end = extend(d.free, Range{Start: end, End: r.Start}), max(end, r.End)
	}
	d.end, d.nextSlot, d.nextBundle = end, 0, 0
}

// shrink gives room back to the file system, if the disk has more than it may.
func (d *disk) shrink(ctx context.Context) {
	held := d.bytes()
	d.mu.Lock()
	_, live := d.livePagesLocked()
	d.mu.Unlock()
	if held <= 2*live+spareBytes {
		return
	}
	for slots := range slices.Chunk(d.strandedSlots(), windowPages) {
		if d.move(ctx, slots) != nil { // those pages stay where they are
			break
		}
	}
	d.mu.Lock()
	d.freeDeadLocked()
	fd, holes, end := int(d.file.Fd()), slices.Clone(d.free), d.end
	d.mu.Unlock()
	// If these fail, the room is used again all the same.
	_ = unix.Ftruncate(fd, int64(end))
	for _, hole := range holes {
		_ = unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(hole.Start), int64(hole.Size()))
	}
}

// strandedSlots returns those whose bundles take up over one and a half times the size of their live pages, in the order of the file.
func (d *disk) strandedSlots() (slots []uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	live, _ := d.livePagesLocked()
	for slot, p := range d.places {
		if p != 0 && 2*d.bundles[p.bundle()].blocks().Size() > 3*live[p.bundle()]*pageSize {
			slots = append(slots, uint32(slot))
		}
	}
	start := func(slot uint32) uint64 { return d.bundles[d.places[slot].bundle()].Start }
	slices.SortStableFunc(slots, func(a, b uint32) int { return cmp.Compare(start(a), start(b)) })
	return slots
}

// move writes the pages of some slots again, in new bundles.
func (d *disk) move(ctx context.Context, slots []uint32) error {
	data, giveBack := borrow(len(slots))
	defer giveBack()
	reads := make([]slotRead, len(slots))
	for i, slot := range slots {
		reads[i] = slotRead{slot, pageOf(data, i)}
	}
	if err := d.read(ctx, reads); err != nil {
		return err
	}
	// These pages are far apart, so each is likely to be read back without the others.
	sizes := slices.Repeat([]int{leastBundled}, len(slots)/leastBundled)
	bundles, err := d.writeBundles(ctx, data, cutEvenly(sizes, len(slots)%leastBundled))
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.placeLocked(slots, bundles)
}
