package host

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// Sandboxes' disks are sparse, and their limits add up to far more than the host has.
// A write that then finds no room has succeeded long ago, so its sandbox is lost.
// The host therefore counts as spoken for both what has not been written back, and
// the scratch that pausing its largest sandbox would take. These are in what is left.
const (
	// Below yieldDisk the cache gives way: early enough that it alone never brings the disk to leastDisk.
	yieldDisk = leastDisk + 512<<20
	// Below leastDisk new sandboxes are refused or queued.
	leastDisk = 2 << 30
	// Below holdDisk, sandboxes that grow are held, and snapshots and parks are refused.
	// It is also how far writers can get before they are seen.
	holdDisk = 1 << 30
	// lastDisk is for metadata. Not even a pause takes it.
	lastDisk = 64 << 20
	// freeingTime is how long the room of sandboxes that have left may take to show.
	freeingTime = 3 * time.Second
)

// space accounts for the host's own disk (rule 7).
type space struct {
	dir       string
	scratch   *pack.Scratch
	instances func() []*instance

	measuring sync.Mutex // before mu

	mu sync.Mutex
	// As last measured: what is not owed to sandboxes' files, and the most that pausing one would write.
	free, largest uint64
	// claimed is what captures under way may write, and spent what those since the measure may have.
	claimed, spent uint64
	// freeing is when a sandbox was last paused.
	freeing time.Time
}

func newSpace(dir string, scratch *pack.Scratch, instances func() []*instance) *space {
	s := &space{dir: dir, scratch: scratch, instances: instances}
	s.measure(0)
	return s
}

func less(a, b uint64) uint64 { return a - min(a, b) }

// measure takes a new sample. memory is all that the sandboxes hold.
func (s *space) measure(memory uint64) {
	s.measuring.Lock()
	defer s.measuring.Unlock()
	s.mu.Lock()
	spent := s.spent
	s.mu.Unlock()
	// What is written back meanwhile is counted twice, and so never missed.
	var owed, dirty, largest uint64
	instances := s.instances()
	for _, in := range instances {
		f := in.Footprint()
		owed, dirty, largest = owed+f.Owed, dirty+f.Dirty, max(largest, f.Used)
	}
	var fs unix.Statfs_t
	_ = unix.Statfs(s.dir, &fs) // a disk that cannot be asked counts as full
	free := less(fs.Bavail*uint64(fs.Bsize), owed)
	// Each sandbox's memory is dear to read, and matters only on a disk that might be short.
	if largest += memory; free < largest+2*leastDisk {
		largest = 0
		for _, in := range instances {
			largest = max(largest, in.CaptureBytes())
		}
	}
	s.scratch.Spare(dirty + lastDisk)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.free, s.largest, s.spent = free, largest, s.spent-spent
}

// unclaimed returns the room that is not spoken for. Captures under way are left out: they
// were admitted on the most that they might write, and show once they have.
func (s *space) unclaimed() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return less(s.free, s.largest)
}

// claim holds bytes for a capture, if that leaves what keep returns.
func (s *space) claim(bytes uint64, keep func() uint64) (done func(), ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.free < s.claimed+s.spent+bytes+keep() {
		return nil, false
	}
	s.claimed += bytes
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.claimed, s.spent = s.claimed-bytes, s.spent+bytes
	}, true
}

// admit is claim, with a fresh measure before it refuses.
func (s *space) admit(bytes uint64, keep func() uint64) (done func(), err error) {
	done, ok := s.claim(bytes, keep)
	if !ok {
		s.measure(unknownMemory)
		done, ok = s.claim(bytes, keep)
	}
	if !ok {
		return nil, refusal("the host's disk is short: a capture may need %d MiB, and %d MiB are not spoken for", bytes>>20, s.unclaimed()>>20)
	}
	return done, nil
}

// unknownMemory has measure ask each sandbox.
const unknownMemory = 1 << 60

// admitCapture admits a snapshot or a park, which must leave room to pause.
func (s *space) admitCapture(bytes uint64) (done func(), err error) {
	return s.admit(bytes, func() uint64 { return s.largest + holdDisk })
}

// admitPause may give out the room that is kept for it. A pause that is alone is never
// refused: bytes may overstate it, and scratch stops short of what others have written.
func (s *space) admitPause(ctx context.Context, bytes uint64, alone bool) (done func(), err error) {
	for {
		done, err = s.admit(bytes, func() uint64 { return lastDisk })
		if err == nil || !alone {
			return done, err
		}
		s.mu.Lock()
		freeing := time.Since(s.freeing) < freeingTime
		s.mu.Unlock()
		if !freeing || !sleep(ctx, freeingTime/30) {
			return func() {}, nil
		}
	}
}

// left notes that a sandbox has been paused. Its disk is freed in the background.
func (s *space) left() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.freeing = time.Now()
}
