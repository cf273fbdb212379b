package pack

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// What is about to be uploaded need not pass through the disk. A staged pack is a scratch pack in this process's memory, whose
// leaves are already the records that the store will have. If it outlives stagedLife, as after a failed pause, it becomes an
// ordinary scratch pack with the same offsets. See journal/one-pass-pause.md.
const (
	stagedLife     = 5 * time.Second
	stagedPackSize = 16 << 20
	// Staged packs may take the memory that AllowMemory says is free, or else a share of the heap's limit, up to mostStaged.
	stagedShare, mostStaged = 8, 1 << 30
)

// Staging is a Sink that makes staged packs while there is memory for them. Only this process can read those.
type Staging struct{ writer *ScratchWriter }

// Staging returns a Sink whose packs are the writer's, like the others.
func (w *ScratchWriter) Staging() Staging { return Staging{w} }

type stagedPack struct {
	id ID

	mu     sync.RWMutex
	blocks [][]byte // nil once it has left memory
	size   int
}

// Add implements Sink.
func (s Staging) Add(ctx context.Context, hash chunk.Hash, data []byte) (Location, error) {
	w := s.writer
	if checkSize(data) != nil || !w.scratch.mayStage() {
		return w.Add(ctx, hash, data)
	}
	effort := chunk.Full
	if hash.IsNode() { // an upload writes it anew
		effort = chunk.None
	}
	record := records.Get().(*[]byte)
	defer records.Put(record)
	*record = chunk.EncodeInto(*record, data, effort)

	w.staging.Lock()
	defer w.staging.Unlock()
	if err := w.note(nil); err != nil {
		return Location{}, err
	}
	if w.staged != nil && w.staged.size+len(*record) > stagedPackSize {
		w.closeStagedLocked()
	}
	if w.staged == nil {
		w.staged = &stagedPack{id: w.newPackID()}
		w.scratch.staged.Store(w.staged.id, w.staged)
	}
	at, err := w.staged.append(&w.scratch.blocks, *record)
	return at, w.note(err)
}

var leastStaged = sync.OnceValue(func() int64 { return debug.SetMemoryLimit(-1) / stagedShare })

func (s *Scratch) stagingRoom() int64 {
	return min(max(s.mostMemory.Load(), leastStaged()), mostStaged)
}

func (s *Scratch) mayStage() bool { return s.blocks.bytes() < s.stagingRoom() }

// HasRoomToStage reports whether staged packs have under three quarters of the memory that they may.
func (s *Scratch) HasRoomToStage() bool { return s.blocks.bytes() < s.stagingRoom()/4*3 }

func (w *ScratchWriter) closeStagedLocked() {
	if p := w.staged; p != nil {
		w.staged = nil
		w.scratch.count(p.id, uint64(p.size))
		time.AfterFunc(stagedLife, func() { w.scratch.settle(p) })
	}
}

func (p *stagedPack) append(pool *blockPool, record []byte) (Location, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := Location{Pack: p.id, Offset: uint32(p.size), Length: uint32(len(record))}
	for len(record) > 0 {
		if p.size == len(p.blocks)*blockSize {
			block, err := pool.take()
			if err != nil {
				return Location{}, err
			}
			p.blocks = append(p.blocks, block)
		}
		n := copy(p.blocks[p.size/blockSize][p.size%blockSize:], record)
		p.size, record = p.size+n, record[n:]
	}
	return at, nil
}

// AppendStaged appends the record at a location to b, if that is in a staged pack.
func (s *Scratch) AppendStaged(b []byte, at Location) (_ []byte, found bool) {
	staged, ok := s.staged.Load(at.Pack)
	if !ok {
		return b, false
	}
	p := staged.(*stagedPack)
	p.mu.RLock()
	defer p.mu.RUnlock()
	from, to := int(at.Offset), int(at.Offset)+int(at.Length)
	if p.blocks == nil || to > p.size {
		return b, false
	}
	for from < to {
		part := p.blocks[from/blockSize][from%blockSize:]
		part = part[:min(len(part), to-from)]
		b, from = append(b, part...), from+len(part)
	}
	return b, true
}

// settle moves a closed pack to the disk, if anybody still holds it. Until the disk takes it, it stays in memory.
func (s *Scratch) settle(p *stagedPack) {
	s.mu.Lock()
	held := s.users[p.id] > 0
	if held {
		s.users[p.id]++
	}
	s.mu.Unlock()
	if !held {
		return
	}
	defer s.Release([]ID{p.id})
	if err := s.writeOut(p); err != nil {
		slog.Debug("a staged pack stays in memory", "error", err)
		_ = os.Remove(s.Path(p.id)) // if it was made
		time.AfterFunc(stagedLife, func() { s.settle(p) })
		return
	}
	s.unstage(p.id)
}

func (s *Scratch) writeOut(p *stagedPack) error {
	if err := s.checkSpare(false); err != nil {
		return err
	}
	file, err := os.OpenFile(s.Path(p.id), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	for i := 0; i < len(p.blocks) && err == nil; i++ {
		_, err = file.Write(p.blocks[i][:min(blockSize, p.size-i*blockSize)])
	}
	pagecache.WriteOut(file.Name()) // at the disk's pace; Sync still hears of a failure
	return errors.Join(err, file.Sync(), file.Close())
}

// unstage frees a pack's memory, if it has any.
func (s *Scratch) unstage(id ID) {
	if staged, ok := s.staged.LoadAndDelete(id); ok {
		p := staged.(*stagedPack)
		p.mu.Lock()
		defer p.mu.Unlock()
		s.blocks.giveBack(p.blocks)
		p.blocks = nil
	}
}
