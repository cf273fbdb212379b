// Package spool holds the input and output of all the commands of a host, in bounded memory and disk.
//
// Bytes are wanted until their owner says that they have been passed on, and spare after that. Short of memory,
// a pool moves wanted bytes to disk and drops spare ones, oldest first; but those that a retry may be about to ask for go to
// disk too, where they have a part of the room. Short of disk, it drops spare ones and then wanted ones.
// Short streams, as most results are, have a part of the memory to themselves, so that no flood pushes them out.
//
// Invariants:
//   - A Buffer holds one unbroken range of its stream. Whatever is dropped is dropped from its start.
//   - A read returns the bytes that were appended, or says that they are gone.
//   - Memory passes the pool's size by at most one piece for each writer that has just called MakeRoom.
//
// Lock order: disk.mu, Pool.mu. Pool.mu is never held across a system call.
package spool

import (
	"cmp"
	"container/list"
	"hash/crc32"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// PieceSize is the most that is read, moved to disk or dropped at once.
	PieceSize = 64 << 10
	// pieceOverhead is about what a piece costs beside its bytes.
	pieceOverhead = 160
	// Spare streams of up to shortStream bytes keep one part in shortShare of the memory, or as much as the other spare ones have.
	shortStream, shortShare = 16 << 10, 8
	// Pieces that have been spare for less than retryTime go to disk, where spare ones may have one part in spareShare.
	retryTime, spareShare = time.Minute, 4
)

// Config configures a Pool.
type Config struct {
	// Memory and Disk are the most bytes that it holds in each.
	Memory, Disk int64
	// Dir is where its file lies, which has no name.
	Dir string
	// AdmitDisk, if set, is asked before that much more is written there. It may refuse.
	AdmitDisk func(bytes uint64) (done func(), err error)
}

// A Pool is safe for concurrent use, as are its Buffers.
type Pool struct {
	cfg  Config
	disk disk

	mu               sync.Mutex
	inMemory, onDisk shelf
	// freed are the slots of dropped pieces, until reclaim takes them.
	freed []int64
}

// A shelf has pieces in the order in which they became wanted or spare. Spare ones of short streams in memory lie apart.
type shelf struct{ wanted, spare, short queue }

type queue struct {
	pieces list.List
	bytes  int64
}

func (s *shelf) bytes() int64 { return s.wanted.bytes + s.spare.bytes + s.short.bytes }

func (q *queue) oldest() *piece {
	if q.pieces.Len() == 0 {
		return nil
	}
	return q.pieces.Front().Value.(*piece)
}

type piece struct {
	buffer     *Buffer
	start, end uint64
	// data is nil on disk. Its bytes never change, and once it is sealed none are added.
	data   []byte
	sealed bool
	slot   int64
	sum    uint32
	// queue is nil once it has been dropped.
	queue *queue
	place *list.Element
	cost  int64
	// filed is when it joined its queue.
	filed time.Time
}

// NewPool returns an empty pool.
func NewPool(cfg Config) *Pool { return &Pool{cfg: cfg} }

// Close frees the pool's file. Nothing is moved to disk after that.
func (p *Pool) Close() { p.disk.close() }

// Held returns what the pool has in memory and on disk.
func (p *Pool) Held() (memory, disk int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.inMemory.bytes(), p.onDisk.bytes()
}

// TryMakeRoom is MakeRoom that gives up where it would have to wait for the disk.
func (p *Pool) TryMakeRoom() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.nextToMoveLocked() == nil
}

// MakeRoom brings the pool's memory within its size. Call it before each Append.
func (p *Pool) MakeRoom() {
	if p.TryMakeRoom() {
		return
	}
	p.disk.mu.Lock()
	defer p.disk.mu.Unlock()
	for p.moveOne() {
	}
}

// nextToMoveLocked drops spare pieces for as long as that is the way to make room, and then returns
// the piece that must go to disk, if any. Spare pieces have half the pool: some are still on their way to a caller.
func (p *Pool) nextToMoveLocked() *piece {
	for m := &p.inMemory; m.bytes() > p.cfg.Memory; {
		switch {
		case m.short.bytes > max(p.cfg.Memory/shortShare, m.spare.bytes):
			p.dropThroughLocked(m.short.oldest())
		case m.wanted.bytes > p.cfg.Memory/2:
			return m.wanted.oldest()
		case p.cfg.Disk < spareShare*PieceSize || time.Since(m.spare.oldest().filed) > retryTime:
			p.dropThroughLocked(m.spare.oldest())
		case p.onDisk.spare.bytes+PieceSize > p.cfg.Disk/spareShare:
			p.dropThroughLocked(p.onDisk.spare.oldest())
		default:
			return m.spare.oldest()
		}
	}
	return nil
}

// moveOne reports whether there was a piece to move. The caller holds disk.mu.
func (p *Pool) moveOne() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	moved := p.nextToMoveLocked()
	if moved == nil {
		return false
	}
	moved.sealed = true
	data, used := moved.data, p.onDisk.bytes()
	p.mu.Unlock()
	slot, err := p.disk.write(p.cfg, used, data)
	sum := crc32.ChecksumIEEE(data)
	p.mu.Lock()
	switch {
	case err != nil:
		p.dropThroughLocked(cmp.Or(p.onDisk.spare.oldest(), p.inMemory.spare.oldest(), p.onDisk.wanted.oldest(), moved))
	case moved.queue == nil:
		p.disk.free = append(p.disk.free, slot)
	default:
		moved.data, moved.slot, moved.sum = nil, slot, sum
		p.fileLocked(moved)
	}
	return true
}

// fileLocked puts a piece at the end of the queue that it now belongs in.
func (p *Pool) fileLocked(c *piece) {
	c.unfile()
	shelf := &p.inMemory
	if c.cost = int64(cap(c.data)) + pieceOverhead; c.data == nil {
		shelf, c.cost = &p.onDisk, PieceSize
	}
	switch {
	case c.end > c.buffer.wantedFrom:
		c.queue = &shelf.wanted
	case c.data != nil && c.end <= shortStream:
		c.queue = &shelf.short
	default:
		c.queue = &shelf.spare
	}
	c.place, c.filed = c.queue.pieces.PushBack(c), time.Now()
	c.queue.bytes += c.cost
}

func (c *piece) unfile() {
	if c.queue != nil {
		c.queue.pieces.Remove(c.place)
		c.queue.bytes -= c.cost
		c.queue, c.place = nil, nil
	}
}

func (p *Pool) dropThroughLocked(c *piece) { c.buffer.dropBeforeLocked(c.end) }

// A Buffer holds the end of one stream. Drop all of it once it is of no more use.
type Buffer struct {
	pool *Pool
	// They change under pool.mu, which guards the rest.
	start, end atomic.Uint64
	wantedFrom uint64
	pieces     []*piece
}

// NewBuffer returns an empty buffer, whose first byte will have that offset.
func (p *Pool) NewBuffer(start uint64) *Buffer {
	b := &Buffer{pool: p}
	b.start.Store(start)
	b.end.Store(start)
	return b
}

// Start is the offset of the first byte that is still held. The pool may raise it at any time.
func (b *Buffer) Start() uint64 { return b.start.Load() }

// End is the offset of the next byte to be appended.
func (b *Buffer) End() uint64 { return b.end.Load() }

// Append copies data, and never waits.
func (b *Buffer) Append(data []byte) {
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	for len(data) > 0 {
		if n := len(b.pieces); n == 0 || b.pieces[n-1].sealed {
			b.pieces = append(b.pieces, &piece{buffer: b, start: b.End(), end: b.End()})
		}
		last := b.pieces[len(b.pieces)-1]
		n := min(len(data), PieceSize-len(last.data))
		if size := len(last.data) + n; size > cap(last.data) {
			last.data = append(make([]byte, 0, min(max(size, 2*cap(last.data)), PieceSize)), last.data...)
		}
		last.data, data = append(last.data, data[:n]...), data[n:]
		last.end += uint64(n)
		last.sealed = len(last.data) == PieceSize
		b.end.Store(last.end)
		b.pool.fileLocked(last)
	}
}

// Fill is Append with MakeRoom, for a caller that can wait for the disk.
func (b *Buffer) Fill(data []byte) {
	for len(data) > 0 {
		n := min(len(data), PieceSize)
		b.pool.MakeRoom()
		b.Append(data[:n])
		data = data[n:]
	}
}

// indexLocked returns the index of the first piece that ends after offset.
func (b *Buffer) indexLocked(offset uint64) int {
	return sort.Search(len(b.pieces), func(i int) bool { return b.pieces[i].end > offset })
}

// Want says that the bytes from offset on are wanted, and those before it spare. At first all are wanted.
func (b *Buffer) Want(offset uint64) {
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	low, high := b.indexLocked(min(offset, b.wantedFrom)), b.indexLocked(max(offset, b.wantedFrom))
	b.wantedFrom = offset
	for _, c := range b.pieces[low:high] {
		b.pool.fileLocked(c)
	}
}

// DropBefore drops the bytes before offset.
func (b *Buffer) DropBefore(offset uint64) {
	if min(offset, b.End()) <= b.Start() {
		return
	}
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	b.dropBeforeLocked(offset)
}

func (b *Buffer) dropBeforeLocked(offset uint64) {
	n := b.indexLocked(offset)
	for _, c := range b.pieces[:n] {
		if c.unfile(); c.data == nil {
			b.pool.freeLocked(c.slot)
		}
	}
	clear(b.pieces[:n])
	if b.pieces = b.pieces[n:]; len(b.pieces) == 0 {
		b.pieces = nil
	}
	b.start.Store(max(b.Start(), min(offset, b.End())))
}

// Read returns up to a piece of the bytes from offset on, which the caller must not change. It may wait for the disk.
// If it returns none, then offset is before Start or not before End.
func (b *Buffer) Read(offset uint64) []byte {
	p := b.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if offset < b.Start() || offset >= b.End() {
		return nil
	}
	c := b.pieces[b.indexLocked(offset)]
	data := c.data
	if data == nil {
		data = make([]byte, c.end-c.start)
		p.mu.Unlock()
		intact := p.disk.read(c.slot, data) == nil && crc32.ChecksumIEEE(data) == c.sum
		p.mu.Lock()
		if !intact || c.queue == nil { // then its slot may have been used again
			p.dropThroughLocked(c)
			return nil
		}
	}
	return data[offset-c.start : len(data) : len(data)]
}

// Copy returns the bytes from offset up to end, less any at their start that are gone.
func (b *Buffer) Copy(offset, end uint64) []byte {
	end = min(end, b.End())
	offset = min(max(offset, b.Start()), end)
	all := make([]byte, 0, end-offset)
	for offset < end {
		data := b.Read(offset)
		if data == nil {
			all, offset = all[:0], b.Start()
			continue
		}
		data = data[:min(uint64(len(data)), end-offset)]
		all, offset = append(all, data...), offset+uint64(len(data))
	}
	return all
}
