package governor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
)

const (
	// lastDisk is for metadata. Only a pause that is alone takes any of it, and at most pauseReserve.
	lastDisk, pauseReserve = 64 << 20, 48 << 20
	// freeingTime is how long the room of sandboxes that have left may take to show.
	freeingTime = 3 * time.Second
	// unknownMemory has measure ask each sandbox.
	unknownMemory = 1 << 60
	// coreWriteRate is about the most bytes a second that one core can write to files.
	coreWriteRate = 1 << 30
)

// A diskAccount says how much of the host's own disk is not spoken for.
//
// Sandboxes' disks are sparse, and their limits add up to far more than the host has. A write that then finds no room
// has succeeded long ago, so its sandbox is lost. The account therefore counts as spoken for both what has not been
// written back, and the scratch that pausing the largest sandbox would take.
type diskAccount struct {
	governor  *Governor
	measuring sync.Mutex
	// used is what anybody had of it at the last measurement, or was owed.
	used atomic.Uint64
	// unwritten is the offloaded memory that is owed room.
	unwritten atomic.Uint64

	mu sync.Mutex
	// As last measured: what is not owed to sandboxes' files, and the most that pausing one would write.
	free, largest uint64
	// claimed is what captures under way may write, and spent what those since the measurement may have.
	claimed, spent uint64
	// freeing is when a sandbox was last paused.
	freeing time.Time
}

// measure is given all the memory that the sandboxes hold.
func (d *diskAccount) measure(memory uint64) {
	d.measuring.Lock()
	defer d.measuring.Unlock()
	g := d.governor
	d.mu.Lock()
	spent := d.spent
	// A resting sandbox that begins to write is seen late, and what it owes only falls. Neither matters on a disk with room to spare.
	late := uint64(2*stall.JobInterval.Seconds()) * coreWriteRate * uint64(g.limits.Cores)
	ample := memory != unknownMemory && d.free > d.largest+2*g.settings.DiskLow+late
	d.mu.Unlock()

	// What is written back meanwhile is counted twice, and so never missed.
	var dirty, largest uint64
	owed := d.unwritten.Load()
	members := g.list()
	for _, m := range members {
		if m.footprintIn.Renew(m.Sandbox) || !ample || m.footprint.Dirty > g.settings.MinGrowth {
			m.measureFootprint()
		}
		owed += m.footprint.Owed
		dirty += m.footprint.Dirty
		largest = max(largest, m.unsaved)
	}
	var fs unix.Statfs_t
	_ = unix.Statfs(g.config.Dir, &fs) // a disk that cannot be asked counts as full
	free := less(fs.Bavail*uint64(fs.Bsize), owed)
	d.used.Store((fs.Blocks-fs.Bfree)*uint64(fs.Bsize) + owed)
	// Each sandbox's memory is costly to read, and matters only on a disk that might be short.
	largest += memory
	if free < largest+2*g.settings.DiskLow {
		largest = 0
		for _, m := range members {
			largest = max(largest, m.CaptureBytes())
		}
	}
	g.config.Scratch.Spare(dirty+lastDisk, pauseReserve)

	d.mu.Lock()
	defer d.mu.Unlock()
	d.free = free
	d.largest = largest
	d.spent -= spent
}

func (m *member) measureFootprint() {
	f := m.Disks.Footprint()
	m.footprint, m.unsaved = f, f.Used+m.OffloadedBytes()
	m.local.Store(f.Taken + f.Owed + m.Scratch.Bytes())
	m.taken.Store(f.Taken)
	m.dirty.Store(f.Dirty)
	if m.files.Swap(f.Used) != f.Used || f.Owed > 0 {
		m.Disks.Pace()
	}
}

// unclaimed leaves out captures under way: they were admitted on the most that they might write, and show once they have.
func (d *diskAccount) unclaimed() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return less(d.free, d.largest)
}

// claim holds bytes for a capture, if that leaves what keepLocked returns.
func (d *diskAccount) claim(bytes uint64, keepLocked func() uint64) (done func(), ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.free < d.claimed+d.spent+bytes+keepLocked() {
		return nil, false
	}
	d.claimed += bytes
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.claimed -= bytes
		d.spent += bytes
	}, true
}

// claimAfresh is claim, with a fresh measurement before it refuses.
func (d *diskAccount) claimAfresh(bytes uint64, keepLocked func() uint64) (done func(), ok bool) {
	if done, ok = d.claim(bytes, keepLocked); ok {
		return done, true
	}
	d.measure(unknownMemory)
	return d.claim(bytes, keepLocked)
}

// admit is claimAfresh for a capture.
func (d *diskAccount) admit(bytes uint64, keepLocked func() uint64) (done func(), err error) {
	done, ok := d.claimAfresh(bytes, keepLocked)
	if !ok {
		countRefusedCapture()
		return nil, Refusal("the host's disk is short: a capture may need %d MiB, and the %d MiB that are free must stay so for pausing its sandboxes",
			bytes>>20, d.unclaimed()>>20)
	}
	return done, nil
}

// AdmitCapture suits sandbox.Config. A snapshot or a park must leave room to pause.
func (g *Governor) AdmitCapture(bytes uint64) (done func(), err error) {
	return g.disk.admit(bytes, func() uint64 { return g.disk.largest + g.settings.DiskCritical })
}

// AdmitTrial suits sandbox.Config. A trial must leave room to pause, too, unless it is part of a pause.
func (g *Governor) AdmitTrial(bytes uint64, leaves bool) (done func(), ok bool) {
	return g.disk.claimAfresh(bytes, func() uint64 {
		if leaves {
			return lastDisk
		}
		return g.disk.largest + g.settings.DiskCritical
	})
}

// WriteFits suits sandbox.Config. No hold could stop such a write, and there must be room to pause what it has written.
func (g *Governor) WriteFits(s *sandbox.Sandbox, bytes, pledged uint64) bool {
	// What has been written since the last measurement matters only on a disk that might be short.
	const ample = 64 << 30
	need := g.diskForWrite(bytes) + pledged
	if g.disk.unclaimed() < need+ample {
		g.disk.measure(unknownMemory)
	}
	if g.disk.unclaimed() >= need {
		return true
	}
	var others uint64
	for _, m := range g.list() {
		if m.Sandbox != s {
			others += m.local.Load()
		}
	}
	return pledged == 0 && others < g.settings.MinDisplace // moving them would not help
}

func (g *Governor) diskForWrite(bytes uint64) uint64 { return g.settings.DiskCritical/2 + 2*bytes }

func (d *diskAccount) admitPause(ctx context.Context, bytes uint64, alone bool) (done func(), err error) {
	for {
		done, err = d.admit(bytes, func() uint64 { return lastDisk })
		if err == nil || !alone {
			return done, err
		}
		d.mu.Lock()
		freeing := time.Since(d.freeing) < freeingTime
		d.mu.Unlock()
		if !freeing || !sleep(ctx, 2*tick.Interval) {
			return func() {}, nil
		}
	}
}

// DiskIsShort reports whether a capture that writes that much may have failed for want of disk.
func (g *Governor) DiskIsShort(bytes uint64) bool {
	g.disk.measure(unknownMemory)
	g.disk.mu.Lock()
	defer g.disk.mu.Unlock()
	return g.disk.free < bytes+lastDisk
}

// Remeasure returns once admission knows how much of the disk is free now, or ctx has ended.
func (g *Governor) Remeasure(ctx context.Context) {
	g.disk.measure(unknownMemory)
	g.Refresh(ctx)
}

// Paused notes that a sandbox has left for storage. Its disk is freed in the background.
func (g *Governor) Paused() {
	g.disk.mu.Lock()
	defer g.disk.mu.Unlock()
	g.disk.freeing = time.Now()
}
