package pack

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

const (
	// scratchPackSize bounds what one surviving chunk can keep on disk.
	scratchPackSize = 64 << 20
	// A writer may use one more file at a time for each bytesPerOpenPack that it has written, up to maxOpenPacks.
	maxOpenPacks     = 8
	bytesPerOpenPack = 2 << 20
	// checkBytes is how much a writer writes between looks at the disk.
	checkBytes = 1 << 20
	// flushBytes is how far each file of a writer that keeps pace may be ahead of the disk.
	flushBytes = 1 << 20
)

// Scratch is a directory of scratch packs. It counts each pack's users, and removes the file when none is left.
// A pause that finds the disk full keeps its packs in memory, where only this process can read them, and moves each to the
// store once it is full (spill.go).
type Scratch struct {
	dir            string
	spare, reserve atomic.Uint64
	sweeper        pagecache.Sweeper

	inMemory                sync.Map // ID to *os.File
	memoryBytes, mostMemory atomic.Int64
	store                   SpillStore // may be nil
	spilled                 sync.Map   // ID to ID

	staged sync.Map // ID to *stagedPack
	blocks blockPool

	mu     sync.Mutex
	users  map[ID]int
	sizes  map[ID]uint64 // of the packs whose files are closed
	total  uint64        // of sizes
	spills map[ID]*spill
}

// OpenScratch makes dir if need be, and removes the packs left in it, whose users died with the last process.
func OpenScratch(dir string) (*Scratch, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		if id, err := Parse(Prefix + e.Name()); err == nil && id.IsScratch() {
			if err := os.Remove(filepath.Join(dir, e.Name())); err != nil {
				return nil, err
			}
		}
	}
	return &Scratch{dir: dir, users: map[ID]int{}, sizes: map[ID]uint64{}, spills: map[ID]*spill{}}, nil
}

// Dir returns the directory, for cache.Config.ScratchDir.
func (s *Scratch) Dir() string { return s.dir }

// Spare makes writers fail with ENOSPC once the disk has less than that free. reserve is the part for UseReserve.
func (s *Scratch) Spare(bytes, reserve uint64) {
	s.spare.Store(bytes)
	s.reserve.Store(reserve)
}

// SpillMemory is the most that one writer has in memory, if it can spill.
const SpillMemory = maxOpenPacks * Size

// AllowMemory sets how much all packs in memory may take.
func (s *Scratch) AllowMemory(bytes uint64) { s.mostMemory.Store(int64(bytes)) }

// MemoryBytes is how much they do take.
func (s *Scratch) MemoryBytes() uint64 { return uint64(s.memoryBytes.Load()) }

func (s *Scratch) checkSpare(useReserve bool) error {
	spare := s.spare.Load()
	if useReserve {
		spare -= min(spare, s.reserve.Load())
	}
	var disk unix.Statfs_t
	if spare > 0 && unix.Statfs(s.dir, &disk) == nil && disk.Bavail*uint64(disk.Bsize) < spare {
		return fmt.Errorf("the host's disk is short: %w", unix.ENOSPC)
	}
	return nil
}

// Bytes returns the size of all scratch packs, but for those that are still being written.
func (s *Scratch) Bytes() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.total
}

// Size is Bytes for the scratch packs among ids. Repeats count once.
func (s *Scratch) Size(ids []ID) (bytes uint64) {
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), ID.Compare))
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range ids {
		bytes += s.sizes[id]
	}
	return bytes
}

// DropPages starts writing out the packs that have not changed for age, and drops
// the pages that are written out. Younger ones may well be gone before they need to be.
func (s *Scratch) DropPages(age time.Duration) { s.sweeper.Sweep(s.dir, age) }

// Retain adds a user to each scratch pack in ids. Somebody, such as its writer, must be holding it already.
func (s *Scratch) Retain(ids []ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range ids {
		if id.IsScratch() {
			s.users[id]++
		}
	}
}

// Release undoes one Retain.
func (s *Scratch) Release(ids []ID) {
	unused := map[ID]uint64{}
	var spent []*spill
	s.mu.Lock()
	for _, id := range ids {
		if n := s.users[id]; n > 1 {
			s.users[id]--
		} else if n == 1 {
			unused[id] = s.sizes[id]
			s.total -= s.sizes[id]
			delete(s.users, id)
			delete(s.sizes, id)
			if up := s.leaveSpillLocked(id); up != nil {
				spent = append(spent, up)
			}
		}
	}
	s.mu.Unlock()
	for _, up := range spent {
		s.store.CloseUpload(up.id)
	}
	for id, size := range unused {
		s.unstage(id)
		if file, ok := s.inMemory.LoadAndDelete(id); ok {
			_ = file.(*os.File).Close()
			if _, spilled := s.spilled.LoadAndDelete(id); !spilled {
				s.memoryBytes.Add(-int64(size))
			}
		} else if err := os.Remove(s.Path(id)); err != nil && !errors.Is(err, os.ErrNotExist) { // making it may have failed
			slog.Warn("cannot remove a scratch pack", "error", err)
		}
	}
}

// Path returns where this process can open a pack, for as long as that is held.
func (s *Scratch) Path(id ID) string {
	if file, ok := s.inMemory.Load(id); ok {
		return fmt.Sprint("/proc/self/fd/", file.(*os.File).Fd())
	}
	return filepath.Join(s.dir, id.FileName())
}

func (s *Scratch) create(id ID, inMemory bool) (*os.File, error) {
	if !inMemory {
		return os.OpenFile(s.Path(id), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	}
	fd, err := unix.MemfdCreate("scratch", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	s.inMemory.Store(id, os.NewFile(uintptr(fd), "scratch"))
	return os.OpenFile(s.Path(id), os.O_WRONLY, 0)
}

// ScratchWriter is a Sink whose chunks can be read as soon as Add returns. It holds the packs that it makes until
// Close, so Retain the packs of what it wrote before that.
//
// Lock order: an openPack's mu or staging, opening, mu, Scratch.mu.
type ScratchWriter struct {
	scratch   *Scratch
	upload    UploadID
	effort    chunk.Effort
	openPacks [maxOpenPacks]openPack
	bytes     atomic.Int64

	keepsPace   bool
	usesReserve bool
	diskIsFull  atomic.Bool // only if usesReserve
	adding      atomic.Int32

	staging sync.Mutex
	staged  *stagedPack // being written

	opening sync.Mutex
	spill   *spill

	mu    sync.Mutex
	packs []ID
	err   error
}

// openPack is a pack being written. The kernel takes writes to one file in turn, and those who wait there spin, so a
// large capture writes several files and waits in Go.
type openPack struct {
	mu       sync.Mutex
	file     *os.File
	id       ID
	size     uint32
	inMemory bool
}

// Compress has the writer compress, which suits chunks that will go to disk. Call it before any Add.
func (w *ScratchWriter) Compress() { w.effort = chunk.Quick }

// KeepPace has the writer wait for the disk, which suits chunks that will stay. The kernel would otherwise write them
// out all at once, and whatever else is on that disk would wait for seconds: on one machine, etcd. Call it before any Add.
func (w *ScratchWriter) KeepPace() { w.keepsPace = true }

// UseReserve lets the writer take the reserve that Spare has set, and then memory and the store. Call it before any Add.
func (w *ScratchWriter) UseReserve() { w.usesReserve = true }

// Writing reports whether an Add is under way.
func (w *ScratchWriter) Writing() bool { return w.adding.Load() > 0 }

var records = sync.Pool{New: func() any { return new([]byte) }}

// NewWriter returns a writer. It makes no file until it is given a chunk.
func (s *Scratch) NewWriter() *ScratchWriter {
	return &ScratchWriter{scratch: s, upload: NewUploadID()}
}

// Add implements Sink.
func (w *ScratchWriter) Add(ctx context.Context, _ chunk.Hash, data []byte) (Location, error) {
	if err := checkSize(data); err != nil {
		return Location{}, err
	}
	record := records.Get().(*[]byte)
	defer records.Put(record)
	*record = chunk.EncodeInto(*record, data, w.effort)
	data = *record
	w.adding.Add(1)
	defer w.adding.Add(-1)
	l := w.lockOpenPack()
	defer l.mu.Unlock()
	err := w.write(ctx, l, data)
	if w.usesReserve && !l.inMemory && (errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT)) {
		w.diskIsFull.Store(true)
		err = w.write(ctx, l, data)
	}
	loc := Location{Pack: l.id, Offset: l.size, Length: uint32(len(data))}
	if err == nil {
		l.size += loc.Length
	}
	if err := w.note(err); err != nil {
		return Location{}, err
	}
	w.bytes.Add(int64(len(data)))
	return loc, nil
}

// write appends data to a locked openPack.
func (w *ScratchWriter) write(ctx context.Context, l *openPack, data []byte) error {
	if l.file != nil && l.inMemory && w.scratch.store != nil && int(l.size)+len(data) > Size {
		if err := w.note(w.closePack(l)); err != nil {
			return err
		}
		if err := w.spillPack(ctx, l.id, l.size); err != nil {
			return err
		}
	}
	if inMemory := w.diskIsFull.Load(); l.file == nil || l.inMemory != inMemory || int(l.size)+len(data) > scratchPackSize {
		if err := w.nextPack(l, inMemory); err != nil {
			return err
		}
	}
	if l.inMemory {
		return w.scratch.writeToMemory(l.file, data)
	}
	if at := int(l.size); at == 0 || at/checkBytes != (at+len(data))/checkBytes {
		if err := w.scratch.checkSpare(w.usesReserve); err != nil {
			return err
		}
	}
	_, err := l.file.Write(data)
	if at := int(l.size); w.keepsPace && at/flushBytes != (at+len(data))/flushBytes {
		pagecache.Flush(int(l.file.Fd()))
	}
	return err
}

func (s *Scratch) writeToMemory(file *os.File, data []byte) (err error) {
	if s.memoryBytes.Add(int64(len(data))) > s.mostMemory.Load() {
		err = fmt.Errorf("the host's disk is short, and so is its memory: %w", unix.ENOSPC)
	} else {
		_, err = file.Write(data)
	}
	if err != nil {
		s.memoryBytes.Add(-int64(len(data)))
	}
	return err
}

func (w *ScratchWriter) lockOpenPack() *openPack {
	open := min(1+int(w.bytes.Load()/bytesPerOpenPack), maxOpenPacks)
	for i := range open {
		if w.openPacks[i].mu.TryLock() {
			return &w.openPacks[i]
		}
	}
	l := &w.openPacks[rand.N(open)]
	l.mu.Lock()
	return l
}

// nextPack gives a locked openPack a new file.
func (w *ScratchWriter) nextPack(l *openPack, inMemory bool) error {
	if err := w.note(w.closePack(l)); err != nil {
		return err
	}
	id := w.newPackID()
	var err error
	l.file, err = w.scratch.create(id, inMemory)
	l.id, l.size, l.inMemory = id, 0, inMemory
	if err == nil && inMemory { // it may become a stored pack
		if err = w.scratch.writeToMemory(l.file, []byte(header)); err == nil {
			l.size = uint32(len(header))
		}
	}
	return err
}

// newPackID names a pack, which the writer holds.
func (w *ScratchWriter) newPackID() ID {
	w.mu.Lock()
	defer w.mu.Unlock()
	id := ID{w.upload, scratchBit | uint32(len(w.packs))}
	w.packs = append(w.packs, id)
	w.scratch.Retain([]ID{id})
	return id
}

// closePack closes the file of a locked openPack, if it has one.
func (w *ScratchWriter) closePack(l *openPack) error {
	if l.file == nil {
		return nil
	}
	if w.keepsPace {
		pagecache.Flush(int(l.file.Fd()))
	}
	err := l.file.Close()
	l.file = nil
	w.scratch.count(l.id, uint64(l.size))
	return err
}

// count notes the size of a pack that is complete.
func (s *Scratch) count(id ID, size uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sizes[id] = size
	s.total += size
}

// note returns the writer's first failure, which may be err.
func (w *ScratchWriter) note(err error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil && err != nil {
		w.err = fmt.Errorf("write scratch pack: %w", err)
	}
	return w.err
}

// Bytes returns how much has been written.
func (w *ScratchWriter) Bytes() int64 { return w.bytes.Load() }

// Flush closes the open files, and fails if any write has. A later Add starts a new pack.
func (w *ScratchWriter) Flush() (err error) {
	w.staging.Lock()
	w.closeStagedLocked()
	w.staging.Unlock()
	for i := range w.openPacks {
		l := &w.openPacks[i]
		l.mu.Lock()
		err = w.note(w.closePack(l))
		l.mu.Unlock()
	}
	return err
}

// Close flushes, and gives up the writer's hold: packs that nobody else holds are removed. No Add may be
// running. It may be called again.
func (w *ScratchWriter) Close() error {
	err := w.Flush()
	w.mu.Lock()
	packs := w.packs
	w.packs, w.err = nil, errClosed
	w.mu.Unlock()
	w.scratch.Release(packs)
	if errors.Is(err, errClosed) {
		return nil
	}
	return err
}

var errClosed = errors.New("scratch writer is closed")
