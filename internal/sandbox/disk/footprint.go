package disk

import "golang.org/x/sys/unix"

// Footprint is what a disk means for the host's own, in bytes. A write succeeds in
// memory, and takes room on the host only when it is written back.
type Footprint struct {
	// Used is as Disk.Used.
	Used uint64
	// Taken is the room that it has on the host. Deleting files gives none back.
	Taken uint64
	// Owed is about how much more it needs there, for what has been written or allocated already.
	Owed uint64
	// Dirty is Owed without what was only allocated.
	Dirty uint64
}

// Footprint takes microseconds.
func (d *Disk) Footprint() (f Footprint) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.upper == nil {
		return f
	}
	f.Used, f.Taken = uint64(d.upper.used()), d.upper.taken()
	f.Owed = f.Used - min(f.Used, f.Taken)
	if f.Dirty = f.Owed; f.Used > 1<<20 {
		f.Dirty = d.upper.count("delayed_allocation_blocks") * blockSize // without it the first measure stands
		f.Owed = max(f.Owed, f.Dirty) // new data need not land where deleted data lay
	}
	return f
}

func (u *upper) taken() uint64 {
	var st unix.Stat_t
	_ = unix.Fstat(int(u.image.Fd()), &st) // then all of it is owed
	return uint64(st.Blocks) * 512
}
