package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const (
	// MaxDepth is how deep a sandbox may nest new directories: as deep as PATH_MAX can name.
	MaxDepth = 2048
	// Below shallowDepth only one directory is scanned at a time, in the whole pool.
	shallowDepth = 32
)

// ErrTooDeep says that a disk cannot be captured until some directories are removed.
var ErrTooDeep = fmt.Errorf("directories are nested more than %d deep", MaxDepth)

// maxMetadata bounds the memory that a capture takes. The disk's size does not: each
// hard link takes a few bytes of it, and repeats its file's attributes in the tree.
const maxMetadata = 256 << 20

// What a capture counts for each of these, beside its length. It is a quarter or so of what they take, as the pool's size allows for.
const (
	bytesPerName      = 128
	bytesPerAttribute = 16
	bytesPerLink      = 64  // a name of an inherited file that has several
	bytesPerIsland    = 256 // data in a file with holes, far enough from the rest to need a node of its own
)

// ErrTooManyNames says that a disk cannot be captured until some files are removed.
var ErrTooManyNames = fmt.Errorf("new files have more than %d MiB of names and attributes", maxMetadata>>20)

func (c *capture) spend(bytes int) error {
	if c.metadata.Add(int64(bytes)) > c.most {
		return ErrTooManyNames
	}
	return budget.Spend(c.ctx, bytes)
}

// A layer is what one capture found in the upper layer. The next shares the
// parts that have not changed. Nothing in it changes once that capture is over.
type layer struct {
	root        *dirState
	inodes      map[uint64]*inode     // by upper inode; see trackedByInode
	indexed     map[uint64]*fileState // copies of lower files with several names, by their number in the tree
	linked      map[uint64]*linkedTo  // the lower tree's files that have several names; nil until needed
	tree        snapshot.Tree
	packs       []pack.ID
	bytes       int64 // about the memory that it takes
	linkedBytes int   // the part of that which is linked
}

// A stamp tells whether an inode has changed. The zero stamp matches nothing.
type stamp struct {
	ino   uint64
	ctime unix.Timespec
}

func (s stamp) matches(st *unix.Stat_t) bool { return s == stamp{st.Ino, st.Ctim} }

// stampOf returns a stamp that any later change will break. A change in the
// clock's present tick might leave ctime as it is, so it gives none for those.
func stampOf(st *unix.Stat_t) stamp {
	var now unix.Timespec
	if unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) != nil || st.Ctim.Nano() >= now.Nano() {
		return stamp{}
	}
	return stamp{st.Ino, st.Ctim}
}

// A capture is one run of Disk.Capture.
type capture struct {
	*Disk
	ctx  context.Context
	fail context.CancelCauseFunc
	sink pack.Sink
	// outline leaves out the contents of files.
	outline bool
	// salvage is nil unless it may leave out what there is no room for.
	salvage *salvage

	// relink has the lower directories with a name of an indexed file in or beneath them, and for each
	// the names of its subdirectories that are such too.
	relink map[pathID][]string
	// reindexed says that some indexed file differs from the last capture's.
	reindexed bool

	metadata atomic.Int64 // counts against most
	most     int64

	nextMu sync.Mutex // guards next.inodes
	next   *layer
}

// Capture returns the disk's contents. Nothing may be writing to it.
//
// It stats every file written since Attach, and reads those written since the
// last Capture. The result reaches into the sink's packs, the attached tree's and
// the last capture's. Chunks given to sink must be readable through Config.Chunks.
func (d *Disk) Capture(ctx context.Context, sink pack.Sink) (snapshot.Tree, error) {
	return d.capture(&capture{ctx: ctx, sink: sink})
}

// Outline is Capture without the reading: the files that have been written have their sizes, but mostly not their
// contents. It is for trying a restore, and no later capture builds on it.
func (d *Disk) Outline(ctx context.Context, sink pack.Sink) (snapshot.Tree, error) {
	return d.capture(&capture{ctx: ctx, sink: sink, outline: true})
}

func (d *Disk) capture(c *capture) (snapshot.Tree, error) {
	d.capturing.Lock()
	defer d.capturing.Unlock()
	d.reading.Store(true)
	defer d.reading.Store(false)
	if d.upper == nil {
		return snapshot.Tree{}, ErrClosed
	}
	c.Disk, c.most, c.next = d, maxMetadata, &layer{inodes: make(map[uint64]*inode)}
	c.ctx, c.fail = context.WithCancelCause(c.ctx)
	defer c.fail(nil)
	c.check(c.run())
	if err := cmp.Or(d.Err(), context.Cause(c.ctx)); err != nil {
		return snapshot.Tree{}, fmt.Errorf("disk: capture: %w", err)
	}
	if !c.outline {
		c.next.packs, c.next.bytes = c.next.tree.Packs(), c.metadata.Load()
		d.remember(c.next)
	}
	return c.next.tree, nil
}

// Retain asks keep whether the last capture may stay in memory. If not, the next reads every written file again.
func (d *Disk) Retain(keep func(bytes int64) bool) {
	d.capturing.Lock()
	defer d.capturing.Unlock()
	if !keep(d.last.bytes) {
		d.remember(new(layer))
	}
}

// Retained returns the packs that the disk holds for its last capture.
func (d *Disk) Retained() []pack.ID {
	d.capturing.Lock()
	defer d.capturing.Unlock()
	return d.last.packs
}

// remember makes next the last capture. d.capturing must be held.
func (d *Disk) remember(next *layer) {
	if scratch := d.pool.config.Scratch; scratch != nil {
		scratch.Retain(next.packs)
		scratch.Release(d.last.packs)
	}
	d.last = next
}

func (c *capture) run() (err error) {
	top := &frame{upper: c.upper.mount, depth: -1}
	if c.salvage.counts() {
		err = c.beginSalvage(top)
	} else if err = c.scanIndex(); err != nil {
		err = fmt.Errorf("hard links: %w", err)
	}
	if err != nil {
		return err
	}
	var st unix.Stat_t
	if err := unix.Fstatat(c.upper.mount, upperDir, &st, 0); err != nil {
		return err
	}
	if c.next.root, err = c.scanDir(top, upperDir, &st, c.last.root); err != nil {
		return err
	}
	root, attached := c.next.root.entry, c.tree.Self()
	root.Ino, root.Nlink = attached.Ino, attached.Nlink
	if st.Ctim == c.rootTime {
		root.Ctime = attached.Ctime
	}
	if c.next.tree = root.Dir.WithSelf(root); c.next.tree.Hash() == c.tree.WithSelf(attached).Hash() {
		c.next.tree = c.tree
	}
	c.next.tree = c.next.tree.Reserving(max(c.tree.MaxIno(), c.reserved))
	return nil
}

// check ends the capture with err, unless that is nil.
func (c *capture) check(err error) {
	if err != nil {
		c.fail(err)
	}
}

// spawn runs task on another core if one is free, and otherwise at once.
func (c *capture) spawn(group *sync.WaitGroup, task func() error) {
	select {
	case c.pool.workers <- struct{}{}:
		group.Go(func() {
			defer func() { <-c.pool.workers }()
			c.check(panics.Catch(task))
		})
	default:
		c.check(panics.Catch(task))
	}
}

// wait waits for group, and returns the first error of the whole capture.
func (c *capture) wait(group *sync.WaitGroup) error {
	group.Wait()
	return context.Cause(c.ctx)
}

var errChanged = errors.New("a file changed while it was being read")

// Capturing reports whether a Capture is under way.
func (d *Disk) Capturing() bool { return d.reading.Load() }
