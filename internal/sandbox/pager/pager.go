// Package pager serves the memory of restored and offloaded processes through userfaultfd.
//
// A restored area is one private mapping of a base: a sparse tmpfs file that holds a blob at its own addresses, and
// that every sandbox with that blob shares. Where a base is filled densely it has huge pages.
// An area that was anonymous when it was first offloaded stays anonymous.
// For each address space (a Space) the pager keeps a table that says where each page can be had: nowhere (it is
// zero), in the base, in the process's own blob, as a small delta over the base, on local disk, or only in the
// process. A Group is the spaces of one sandbox, and a Pager is what the groups of a host share.
//
// Invariants:
//   - A page that is absent from a process, or present and write-protected, has the contents that the table gives it.
//     The kernel lifts the protection at a write, and a scan of the stopped process then marks the page resident.
//   - Pages are installed only while the table is current: the kernel refuses while an event is unread, and an event
//     is read and applied under the exclusive lock.
//   - Events are applied as they come. The kernel does not keep those of different threads in order, which matters
//     for fork (fork.go) and for mremap. So the caller must see to it that no thread moves or grows paged memory while another runs,
//     and that none shrinks it as it moves, which Linux 6.12 reports with the old length. See also remap.go.
//   - A table's leaves never change. So a reader needs no lock, and finds out by a leaf's identity whether what it
//     has read still applies.
//   - An address space has one Space at most, for as long as it lasts. FindMarked and Scan fail if they meet a second.
//   - A userfaultfd is closed only once its process is dead, because the kernel would then show the base in place
//     of every absent page. The Keeper holds a second reference, in case this process dies first.
//   - Every byte that is installed has been checked: a blob's by its hash, and the disk's by a checksum. A page that
//     cannot be had makes its program wait, and then fails the Group.
//
// Lock order: Group.offloading, Group.mu, Pager.mu, base.mu, and then Space.seenMu or base.windowsMu. No lock
// but a base window's own is held while the store is read, and none while a process's memory is read.
package pager

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const (
	pageSize = tracee.PageSize
	// A window is the addresses that one leaf of a table covers, and the most that is moved at once.
	windowPages = 512
	windowSize  = windowPages * pageSize
)

// A Range is a run of whole pages. Lists of them are in order, and do not overlap.
type Range = tracee.Range

// A Keeper holds a second reference to descriptors, in a process that kills every sandbox before it lets them go.
type Keeper interface {
	// Retain returns once the reference exists.
	Retain(id uint64, fd int) error
	Release(id uint64)
}

// Config configures a Pager. Only Dir and Chunks are required.
type Config struct {
	// Dir holds offloaded pages, in files that have no names.
	Dir    string
	Chunks snapshot.Reader
	// Cache, if Chunks is one, tells a busy store from a silent one.
	Cache  *cache.Cache
	Keeper Keeper
	// Shortage returns how many bytes the host must free at once. The kernel cannot reclaim a base, so the pager
	// asks before it adds to one, and evicts that much.
	Shortage func() uint64
	// Room returns how many bytes of private pages sandboxes may yet be given before they ask for them.
	// Freezing a sandbox does not stop those, so it must allow for CopiedBytes.
	Room func() uint64
}

// A Pager is safe for concurrent use.
type Pager struct {
	cfg    Config
	device *os.File
	// shared is the root of the file system that holds the bases.
	shared *os.File
	// loaders bounds the windows that are being read ahead, and so the memory of their buffers.
	loaders *semaphore.Weighted
	// faults has an element for each of the sharedFaults that is reading.
	faults        chan struct{}
	sharedBytes   atomic.Int64
	relievedBytes atomic.Uint64
	overheadBytes atomic.Int64
	// aheadBytes is the private pages that are being read ahead, and copiedBytes all that have ever been installed.
	aheadBytes  atomic.Int64
	copiedBytes atomic.Uint64
	lastID      atomic.Uint64
	// evictions counts the times that pages have left a base, and mappings the windows that this process has mapped.
	evictions atomic.Uint64
	mappings  atomic.Int64
	backlog   *backlog
	// spaces counts the userfaultfds.
	spaces     atomic.Int64
	mostSpaces int64

	mu    sync.Mutex
	bases map[chunk.Hash]*base
}

// New returns a Pager that holds nothing.
func New(cfg Config) (*Pager, error) {
	device, err := os.OpenFile(DevicePath, os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("memory is paged through userfaultfd: %w", err)
	}
	shared, err := mountShared()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("mounting a tmpfs for shared memory: %w", err), device.Close())
	}
	if cfg.Shortage == nil {
		cfg.Shortage = func() uint64 { return 0 }
	}
	if cfg.Room == nil {
		cfg.Room = func() uint64 { return math.MaxInt64 }
	}
	loaders := semaphore.NewWeighted(int64(max(2*runtime.NumCPU(), 8)))
	p := &Pager{cfg: cfg, device: device, shared: shared, loaders: loaders, mostSpaces: mostSpaces(), bases: map[chunk.Hash]*base{}}
	p.faults = make(chan struct{}, sharedFaults)
	fd, err := unix.Openat(int(shared.Fd()), ".", unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("making a file for the backlog: %w", err), device.Close(), shared.Close())
	}
	p.backlog = newBacklog(os.NewFile(uintptr(fd), "backlog"))
	return p, nil
}

// Close frees the bases. Every Group must have been closed.
func (p *Pager) Close() error {
	p.DropUnused()
	return errors.Join(p.device.Close(), p.shared.Close(), p.backlog.file.Close())
}

// CopiedBytes returns how much private memory the pager has ever given to processes.
func (p *Pager) CopiedBytes() uint64 { return p.copiedBytes.Load() }

// NewGroup returns the Group of a sandbox. fail is called, perhaps more than once and from any goroutine, when a
// program waits for a page that cannot be had. The program waits until it is killed. fail must not wait for Close.
func (p *Pager) NewGroup(fail func(error)) *Group {
	g := &Group{pager: p, fail: fail, disk: &disk{dir: p.cfg.Dir, backlog: p.backlog}, ownFault: make(chan struct{}, 1)}
	g.life, g.end = context.WithCancel(context.Background())
	return g
}
