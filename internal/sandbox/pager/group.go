package pager

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// tidyDelay gathers the discards after which slots on disk may be free.
const tidyDelay = time.Second

// everything is all the addresses that a program can have.
var everything = Range{End: tracee.UserTop}

// A Group is the paged memory of one sandbox. It is safe for concurrent use.
type Group struct {
	pager *Pager
	fail  func(error)
	life  context.Context
	end   context.CancelFunc
	// work counts the goroutines that use its descriptors.
	work sync.WaitGroup
	disk *disk
	// ownFault has an element while a fault has the Group's own turn. See inTurn.
	ownFault chan struct{}

	offloadedBytes atomic.Uint64
	overhead       overhead
	pace
	// sources is replaced, never changed.
	sources         atomic.Pointer[[]*Source]
	beforeDuplicate func(bytes uint64) (done func())
	beforeStop      func() (done func())
	onShortage      func() (done func())
	stop            func(context.Context, func())
	feeding         atomic.Bool

	// offloading is held while slots are being written, or freed.
	offloading sync.Mutex

	// mu guards the rest, and the tables of all its spaces.
	mu     sync.RWMutex
	spaces []*Space
	views  []*View
	// reapAt is the number of spaces at which to look for dead ones.
	reapAt   int
	tidying  *time.Timer
	debugged []*base
	prepared bool
}

// A Source is a blob of memory, by the locations that one sandbox has for it.
type Source struct {
	Blob snapshot.Blob
	base *base // nil unless it came from Share
}

// NewSource returns a Source whose pages are copied into each process that touches them.
func NewSource(blob snapshot.Blob) *Source { return &Source{Blob: blob} }

// Share returns a Source whose pages are shared with every sandbox that has the same blob.
func (g *Group) Share(blob snapshot.Blob) (*Source, error) {
	b, err := g.pager.openBase(blob.Hash())
	if err != nil {
		return nil, err
	}
	source := &Source{Blob: blob, base: b}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.sources.Store(new(append(slices.Clone(g.shared()), source)))
	return source, nil
}

func (g *Group) shared() []*Source {
	if sources := g.sources.Load(); sources != nil {
		return *sources
	}
	return nil
}

// File returns what a process maps, privately and at offsets that equal its addresses. It is nil unless the Source
// came from Share, and stays open for as long as the Group.
func (s *Source) File() *os.File {
	if s.base == nil {
		return nil
	}
	return s.base.readOnly
}

// Device returns DevicePath, open. No program may be left with it.
func (g *Group) Device() *os.File { return g.pager.device }

// A Segment is a private mapping of a file, such as a program's data, in whose place a base is mapped.
type Segment struct {
	// File has the pages that the process has not written, or has discarded. It is read a page at a time.
	File io.ReaderAt
	// Start is the address at which the file had Offset.
	Start, Offset uint64
	// Size is the file's.
	Size uint64
}

// Touch notes that the sandbox was in use at that time, which puts off the eviction of its bases.
func (g *Group) Touch(at time.Time) {
	for _, source := range g.shared() {
		source.base.touch(at)
	}
}

// InUse reports whether any process of the sandbox may have paged memory.
func (g *Group) InUse() bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return len(g.spaces) > 0
}

// BeforeDuplicate names a function to call before one of several paged processes is given private pages. Processes that
// have shared a page since a fork each get a copy of their own, which they would not be charged for without the pager.
// done is called once the pages are installed. It must be named before any Space is attached.
func (g *Group) BeforeDuplicate(f func(bytes uint64) (done func())) { g.beforeDuplicate = f }

// Fail ends the Group's sandbox, whose memory is no longer what its programs wrote.
func (g *Group) Fail(err error) { g.fail(errors.Join(ErrDamaged, err)) }

// OffloadedBytes returns the size of the pages that are on local disk, or are kept as deltas.
func (g *Group) OffloadedBytes() uint64 { return g.offloadedBytes.Load() }

// DiskBytes returns the room that the Group takes up on local disk.
func (g *Group) DiskBytes() uint64 { return g.disk.bytes() }

// Close frees all that the Group holds. Its processes must have been killed.
func (g *Group) Close() {
	g.mu.Lock()
	if g.life.Err() != nil {
		g.mu.Unlock()
		return
	}
	g.end()
	spaces := slices.Clone(g.spaces)
	g.mu.Unlock()
	for _, s := range spaces {
		s.interrupt()
	}
	g.work.Wait()

	g.offloading.Lock()
	defer g.offloading.Unlock()
	g.disk.close()
	g.endDebugging()
	for _, source := range g.shared() {
		g.pager.releaseBase(source.base)
	}
}

// Attach takes over a userfaultfd that a process has made through Device.
func (g *Group) Attach(fd int) (*Space, error) {
	if err := handshake(fd); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	s, err := g.newSpace(fd, newUserfault(fd))
	if err = errors.Join(err, g.life.Err()); err != nil {
		s.closeDescriptor()
		return nil, err
	}
	g.start(s, table{leaves: map[uint64]*leaf{}})
	return s, nil
}

// newSpace returns a Space even if it fails, as the descriptor of a process that runs must not be closed.
func (g *Group) newSpace(fd int, uffd userfault) (*Space, error) {
	s := &Space{group: g, id: g.pager.lastID.Add(1), uffd: uffd, seen: map[uint64]*windowState{}, pageTables: map[uint64]bool{}}
	s.ownVersion = rand.Uint64()
	g.pager.spaces.Add(1)
	var err error
	if keeper := g.pager.cfg.Keeper; keeper != nil {
		if err = keeper.Retain(s.id, fd); err != nil {
			err = fmt.Errorf("handing over a userfaultfd: %w", err)
		}
	}
	return s, err
}

// start begins to serve a Space. The caller holds mu, and the Group has not been closed unless one of its
// goroutines is the caller.
func (g *Group) start(s *Space, t table) {
	s.table = t
	s.charge(int64(len(t.regions))*regionCost + int64(len(t.leaves))*leafCost)
	g.spaces = append(g.spaces, s)
	g.work.Go(s.serve)
}

// reap interrupts the spaces whose processes have exited or called exec, which the kernel does not report. The
// caller holds mu.
func (g *Group) reap() {
	g.spaces = slices.DeleteFunc(g.spaces, func(s *Space) bool {
		if !s.uffd.isDead() {
			return false
		}
		s.interrupt()
		return true
	})
	g.reapAt = 2*len(g.spaces) + 2
}

// Spaces returns how many address spaces are paged.
func (g *Group) Spaces() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.reap()
	return len(g.spaces)
}

// ErrNoSpace says that a process has no paged memory.
var ErrNoSpace = fmt.Errorf("no userfaultfd belongs to the process: %w", tracee.ErrGone)

// errTwoSpaces says that either of two tables may be the one that has a process's pages.
var errTwoSpaces = errors.New("two userfaultfds belong to one process")

// FindMarked returns the Space of a stopped process, or ErrNoSpace. The kernel does not say which process a fork has
// made, so the caller must map anonymous memory at mark, where no other process has any.
func (g *Group) FindMarked(mark Range) (found *Space, err error) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	for _, s := range g.spaces {
		if s.uffd.register(mark, trapWrites) != nil {
			continue
		}
		if err := s.uffd.unregister(mark); err != nil {
			return nil, err
		}
		if found != nil {
			return nil, errTwoSpaces
		}
		found = s
	}
	if found == nil {
		return nil, ErrNoSpace
	}
	return found, nil
}

// tidySoon frees, in a moment, the slots that tables have let go of. The caller holds mu.
func (g *Group) tidySoon() {
	if g.tidying != nil || g.offloadedBytes.Load() == 0 {
		return
	}
	g.tidying = time.AfterFunc(tidyDelay, func() {
		g.offloading.Lock()
		defer g.offloading.Unlock()
		g.mu.Lock()
		g.tidying = nil
		g.mu.Unlock()
		if g.life.Err() == nil {
			g.sweepDisk()
			g.disk.shrink(g.life)
		}
	})
}

// leaves returns those of all its tables, their losses, and its Views. The caller holds mu.
func (g *Group) leaves() map[*leaf]bool {
	leaves := map[*leaf]bool{}
	for _, s := range g.spaces {
		for _, l := range s.table.leaves {
			leaves[l] = true
		}
		for _, lost := range s.recentLosses() {
			for _, p := range lost.pieces {
				leaves[p.leaf] = true
			}
		}
	}
	for _, v := range g.views {
		for _, l := range v.table.leaves {
			leaves[l] = true
		}
	}
	return leaves
}

// sweepDisk frees the slots that no table and no View refers to. The caller holds offloading.
func (g *Group) sweepDisk() {
	g.mu.RLock()
	leaves := g.leaves()
	g.mu.RUnlock()
	used := make([]bool, g.disk.size())
	var pages uint64
	for l := range leaves {
		for _, e := range l.entries {
			switch {
			case e.kind() == asDelta:
				pages++
			case e.kind() == onDisk && !used[e.value()]:
				used[e.value()] = true
				pages++
			}
		}
	}
	g.disk.sweep(used)
	g.offloadedBytes.Store(pages * pageSize)
}
