package pager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// linger is how long a base outlives its last sandbox, as the next fork or wake of its family often follows.
const linger = 10 * time.Second

// A base is a tmpfs file that holds some of a blob's pages, each at its own offset.
type base struct {
	pager *Pager
	hash  chunk.Hash
	// Sandboxes map readOnly.
	file, readOnly *os.File

	bytes, mostBytes atomic.Int64
	lastUsed         atomic.Pointer[time.Time]
	// debugged counts the groups in which a debugger needs every page to stay.
	debugged atomic.Int64

	// Pager.mu guards these.
	users int
	timer *time.Timer

	// mu is held for reading by whoever relies on a page being there, and for writing by eviction.
	mu        sync.RWMutex
	windowsMu sync.Mutex
	windows   map[uint64]*baseWindow // by their starts
}

type baseWindow struct {
	// filling is held by the one sandbox that reads the store, so that its siblings need not.
	filling chan struct{}
	// claimed is held by the one that will fill it ahead of need, once it has a loader. Faults do not wait for that.
	claimed chan struct{}
	// base.windowsMu guards this.
	windowContents
}

type windowContents struct {
	filled bitmap
	// emptiedAt is Pager.evictions after pages last left the window, and so every process.
	emptiedAt uint64
	// whole, if set, is our own mapping of a window that was filled at once. It lasts while base.mu is held.
	whole []byte
}

func (p *Pager) openBase(hash chunk.Hash) (*base, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	b := p.bases[hash]
	if b == nil {
		b = &base{pager: p, hash: hash, windows: map[uint64]*baseWindow{}}
		if err := b.create(); err != nil {
			return nil, fmt.Errorf("making a file for shared memory: %w", err)
		}
		p.bases[hash] = b
	}
	b.users++
	b.touch(time.Now())
	return b, nil
}

// mountShared returns a tmpfs that is mounted nowhere, and whose files get huge pages where we ask for them.
func mountShared() (*os.File, error) {
	context, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(context)
	_ = unix.FsconfigSetString(context, "huge", "advise") // a kernel without huge pages is only slower
	const unlimited = "0"
	if err := errors.Join(unix.FsconfigSetString(context, "size", unlimited), unix.FsconfigCreate(context)); err != nil {
		return nil, err
	}
	fd, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "tmpfs"), nil
}

// create requires Pager.mu, as every base has the same name for a moment. Programs see that in their maps.
func (b *base) create() error {
	const name = "memory"
	dir := int(b.pager.shared.Fd())
	fd, err := unix.Openat(dir, name, unix.O_CREAT|unix.O_EXCL|unix.O_RDWR|unix.O_CLOEXEC, 0o400)
	if err != nil {
		return err
	}
	b.file = os.NewFile(uintptr(fd), "base")
	// A mapping can grow past its origin by as much as an address space holds.
	err = errors.Join(unix.Unlinkat(dir, name, 0), b.file.Truncate(snapshot.MaxBlobSize))
	if err == nil {
		b.readOnly, err = os.Open("/proc/self/fd/" + strconv.Itoa(fd))
	}
	if err != nil {
		return errors.Join(err, b.file.Close())
	}
	return nil
}

func (p *Pager) releaseBase(b *base) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if b.users--; b.users > 0 {
		return
	}
	if b.timer != nil {
		b.timer.Stop()
	}
	b.timer = time.AfterFunc(linger, func() { p.closeIfUnused(b) })
}

// DropUnused frees the bases that no Group has.
func (p *Pager) DropUnused() {
	for _, b := range p.listBases() {
		p.closeIfUnused(b)
	}
}

func (p *Pager) closeIfUnused(b *base) {
	p.mu.Lock()
	unused := b.users == 0 && p.bases[b.hash] == b
	if unused {
		delete(p.bases, b.hash)
	}
	p.mu.Unlock()
	if unused {
		b.evict()
		_ = errors.Join(b.file.Close(), b.readOnly.Close()) // nothing is buffered in these
	}
}

func (p *Pager) listBases() []*base {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Values(p.bases))
}

func (b *base) touch(at time.Time) {
	if last := b.lastUsed.Load(); last == nil || at.After(*last) {
		b.lastUsed.Store(&at)
	}
}

// SharedBytes returns the memory that bases hold. It is charged to this process, and the kernel cannot reclaim it.
func (p *Pager) SharedBytes() uint64 { return uint64(p.sharedBytes.Load()) }

// SharedBytesUsedSince returns the size of the bases that have been used since then. Each counts with the most that
// it has held since this last found it unused, so that evicting one that is in use does not hide it.
func (p *Pager) SharedBytesUsedSince(since time.Time) (bytes uint64) {
	for _, b := range p.listBases() {
		var most int64
		if b.lastUsed.Load().After(since) {
			most = max(b.mostBytes.Load(), b.bytes.Load())
		}
		b.mostBytes.Store(most)
		bytes += uint64(most)
	}
	return bytes
}

// Evict empties the base that has gone unused for longest, among those that hold at least that many bytes and have
// not been used since then. It returns what that freed, and when the base was last used. Its sandboxes fetch again
// what they touch.
func (p *Pager) Evict(least uint64, since time.Time) (freed uint64, lastUsed time.Time) {
	for _, b := range p.evictionOrder() {
		lastUsed = *b.lastUsed.Load()
		if uint64(b.bytes.Load()) >= least && lastUsed.Before(since) && b.debugged.Load() == 0 {
			return b.evict(), lastUsed
		}
	}
	return 0, time.Time{}
}

// RelievedBytes returns how much Relieve has ever evicted.
func (p *Pager) RelievedBytes() uint64 { return p.relievedBytes.Load() }

// Relieve evicts bases, in use or not, until they have made up for Config.Shortage.
func (p *Pager) Relieve() {
	shortage := p.cfg.Shortage()
	if shortage == 0 {
		return
	}
	for _, b := range p.evictionOrder() {
		freed := b.evict()
		p.relievedBytes.Add(freed)
		if freed >= shortage {
			return
		}
		shortage -= freed
	}
}

func (p *Pager) evictionOrder() []*base {
	type rank struct {
		debugged int64
		lastUsed time.Time
	}
	bases := slices.DeleteFunc(p.listBases(), func(b *base) bool { return b.bytes.Load() == 0 })
	ranks := make(map[*base]rank, len(bases))
	for _, b := range bases {
		ranks[b] = rank{b.debugged.Load(), *b.lastUsed.Load()}
	}
	slices.SortFunc(bases, func(a, b *base) int {
		return cmp.Or(cmp.Compare(ranks[a].debugged, ranks[b].debugged), ranks[a].lastUsed.Compare(ranks[b].lastUsed))
	})
	return bases
}

// evict also unmaps the pages from every process, but leaves the copies that they have made by writing.
func (b *base) evict() (freed uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytes.Load() == 0 {
		return 0
	}
	freed, _ = b.empty(Range{End: snapshot.MaxBlobSize}) // a failure frees nothing
	return freed
}

// empty frees some whole windows. The caller holds mu for writing.
func (b *base) empty(r Range) (freed uint64, err error) {
	const punch = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	if err := unix.Fallocate(int(b.file.Fd()), punch, int64(r.Start), int64(r.Size())); err != nil {
		return 0, fmt.Errorf("freeing shared memory: %w", err)
	}
	now := b.pager.evictions.Add(1)
	b.windowsMu.Lock()
	defer b.windowsMu.Unlock()
	for _, start := range windowsIn(b.windows, r) {
		w := b.windows[start]
		if w.whole != nil {
			b.pager.unmap(w.whole)
		}
		freed += w.filled.count() * pageSize
		w.windowContents = windowContents{emptiedAt: now}
	}
	b.account(-int64(freed))
	return freed, nil
}

func (b *base) account(bytes int64) {
	b.bytes.Add(bytes)
	b.pager.sharedBytes.Add(bytes)
}

// A filledPages says which pages bases have, and remembers the last window that it was asked about. An answer holds
// for as long as the caller holds base.mu.
type filledPages struct {
	base     *base
	window   Range
	contents windowContents
}

// has reports whether a piece's base has the origin of one of its pages.
func (f *filledPages) has(p piece, addr uint64) bool {
	return p.base != nil && f.at(p.base.base, p.origin(addr)).filled.has(p.origin(addr))
}

func (f *filledPages) at(b *base, offset uint64) *windowContents {
	if f.base != b || !contains(f.window, offset) {
		f.base, f.window, f.contents = b, around(offset, windowSize), b.contentsAt(offset)
	}
	return &f.contents
}

func (b *base) contentsAt(offset uint64) windowContents {
	b.windowsMu.Lock()
	defer b.windowsMu.Unlock()
	if w := b.windows[around(offset, windowSize).Start]; w != nil {
		return w.windowContents
	}
	return windowContents{}
}

// missing returns those of offsets whose pages the file lacks.
func (b *base) missing(offsets []uint64) (missing []uint64) {
	var filled filledPages
	for i, offset := range offsets {
		if !filled.at(b, offset).filled.has(offset) {
			missing = append(slices.Grow(missing, len(offsets)-i), offset)
		}
	}
	return missing
}

// fill reads those of some pages that the file lacks, through one sandbox's locations for the blob.
func (b *base) fill(ctx context.Context, blob snapshot.Blob, offsets []uint64) error {
	missing := b.missing(offsets)
	for len(missing) > 0 {
		n, _ := slices.BinarySearch(missing, around(missing[0], windowSize).End)
		if err := b.fillWindow(ctx, blob, missing[:n]); err != nil {
			return err
		}
		missing = missing[n:]
	}
	return nil
}

func (b *base) window(offset uint64) *baseWindow {
	b.windowsMu.Lock()
	defer b.windowsMu.Unlock()
	start := around(offset, windowSize).Start
	w := b.windows[start]
	if w == nil {
		w = &baseWindow{filling: make(chan struct{}, 1), claimed: make(chan struct{}, 1)}
		b.windows[start] = w
	}
	return w
}

func (b *base) fillWindow(ctx context.Context, blob snapshot.Blob, offsets []uint64) error {
	w := b.window(offsets[0])
	select {
	case w.filling <- struct{}{}:
		defer func() { <-w.filling }()
	case <-ctx.Done():
		return ctx.Err()
	}
	missing := b.missing(offsets)
	if len(missing) == 0 {
		return nil
	}
	all := around(missing[0], windowSize)
	whole := len(missing) >= windowPages/2 && b.pager.isDense(ctx, blob, all)
	if whole {
		missing = missing[:0]
		for offset := all.Start; offset < all.End; offset += pageSize {
			missing = append(missing, offset)
		}
	}
	data, giveBack := borrow(len(missing))
	defer giveBack()
	if err := b.pager.readBlob(ctx, blob, missing, func(i int) []byte { return pageOf(data, i) }); err != nil {
		return err
	}
	b.touch(time.Now())
	b.pager.Relieve()
	if whole {
		if err := b.makeWayFor(all); err != nil {
			return err
		}
	}

	b.mu.RLock()
	defer b.mu.RUnlock()
	var mapping []byte
	if whole && b.contentsAt(all.Start).filled == (bitmap{}) {
		mapping = b.mapHuge(all)
	}
	if mapping != nil {
		copy(mapping, data)
		if b.pager.mappings.Add(1) > maxMappings {
			b.pager.unmap(mapping)
			mapping = nil
		}
	} else if err := b.write(missing, data); err != nil {
		return err
	}
	b.windowsMu.Lock()
	defer b.windowsMu.Unlock()
	before := w.filled.count()
	for _, offset := range missing {
		w.filled.set(offset)
	}
	w.whole = mapping
	b.account(int64(w.filled.count()-before) * pageSize)
	return nil
}

// isDense reports whether a blob has data in nearly all of a window, so that filling it whole wastes little.
func (p *Pager) isDense(ctx context.Context, blob snapshot.Blob, window Range) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	ranges, _ := blob.DataRanges(ctx, p.cfg.Chunks, int64(window.Start), windowSize) // the read that follows reports
	var size int64
	for _, r := range ranges {
		size += r.Length
	}
	return 8*size >= 7*windowSize && window.End <= uint64(blob.Size())
}

// maxMappings keeps this process far from the kernel's limit, at which Go's runtime would end it.
const maxMappings = 16384

func (p *Pager) unmap(window []byte) {
	_ = unix.Munmap(window) // at worst the addresses stay in use
	p.mappings.Add(-1)
}

// makeWayFor frees the few pages that a window has, as they would keep a huge page out.
func (b *base) makeWayFor(window Range) error {
	if b.contentsAt(window.Start).filled == (bitmap{}) {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.debugged.Load() > 0 {
		return nil
	}
	_, err := b.empty(window)
	return err
}

// mapHuge allocates an empty window, as one huge page if the kernel has one, and maps it. It returns nil if it cannot.
// Mapping, scanning and unmapping a process's pages all wait for the kernel's record of each, and those of a huge
// page lie together.
func (b *base) mapHuge(window Range) []byte {
	mapping, err := unix.Mmap(int(b.file.Fd()), int64(window.Start), windowSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // small pages will do
	// A lack of memory must be an error here, and not a signal later.
	if unix.Madvise(mapping, unix.MADV_POPULATE_WRITE) != nil {
		_ = unix.Munmap(mapping)
		return nil
	}
	return mapping
}

// write puts pages into the file. They lie end to end in data.
func (b *base) write(offsets []uint64, data []byte) error {
	for _, run := range runsOf(offsets) {
		if _, err := b.file.WriteAt(data[:run.Size()], int64(run.Start)); err != nil {
			return fmt.Errorf("filling shared memory: %w", err)
		}
		data = data[run.Size():]
	}
	return nil
}

// view calls use with the file's page at each of offsets, or nil where it has none. A page lasts only for that call.
func (b *base) view(offsets []uint64, use func(i int, page []byte)) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	room, giveBack := borrow(1)
	defer giveBack()
	var filled filledPages
	for i, offset := range offsets {
		var page []byte
		if w := filled.at(b, offset); w.whole != nil {
			page = pageOf(w.whole, int(indexOf(offset)))
		} else if w.filled.has(offset) {
			if _, err := b.file.ReadAt(room, int64(offset)); err == nil { // or else the blob has it
				page = room
			}
		}
		use(i, page)
	}
}

// readTimeout bounds one try at the store.
const readTimeout = 15 * time.Second

// readBlob copies pages of a blob, which lie near each other, to their places.
func (p *Pager) readBlob(ctx context.Context, blob snapshot.Blob, offsets []uint64, place func(i int) []byte) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := blob.ReadPages(ctx, p.cfg.Chunks, offsets, place); err != nil {
		return fmt.Errorf("reading memory at %#x: %w", offsets[0], err)
	}
	return nil
}
