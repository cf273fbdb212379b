package pager

import (
	"math/bits"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Buffers lie outside Go's heap, where each would let as much garbage lie beside it. Those of a burst give their memory
// back once they have gone unused for bufferRest. They stay mapped.
const bufferRest = time.Second

// buffers has a pool for each power of two from faultSize to windowSize. All are aligned to pages, as direct I/O needs.
var buffers [6]bufferPool

type bufferPool struct {
	mu sync.Mutex
	// free is a stack. The first empty have no memory, and the first resting have not been used since the last trim.
	free           [][]byte
	empty, resting int
	trimming       bool
}

// borrow returns room for at most a window's pages. giveBack must be called, once.
func borrow(pages int) (data []byte, giveBack func()) {
	size := pages * pageSize
	class := bits.Len(uint(max(size-1, 0) / faultSize))
	buf := buffers[class].take()
	if buf == nil {
		var err error
		if buf, err = unix.Mmap(-1, 0, faultSize<<class, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
			return make([]byte, size, faultSize<<class), func() {} // the runtime aligns what is so large
		}
	}
	return buf[:size], func() { buffers[class].put(buf) }
}

func (p *bufferPool) take() (buf []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.free) - 1; last >= 0 {
		buf, p.free = p.free[last], p.free[:last]
		p.empty, p.resting = min(p.empty, last), min(p.resting, last)
	}
	return buf
}

func (p *bufferPool) put(buf []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.free = append(p.free, buf); !p.trimming {
		p.trimming = true
		time.AfterFunc(bufferRest, p.trim)
	}
}

func (p *bufferPool) trim() {
	for p.trimOne() {
	}
}

// trimOne reports whether there may be more to do now.
func (p *bufferPool) trimOne() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.empty < p.resting {
		_ = unix.Madvise(p.free[p.empty], unix.MADV_DONTNEED) // or else it keeps its memory
		p.empty++
		return true
	}
	if p.resting, p.trimming = len(p.free), p.empty < len(p.free); p.trimming {
		time.AfterFunc(bufferRest, p.trim)
	}
	return false
}

// pageOf returns the i'th page of a buffer.
func pageOf(data []byte, i int) []byte { return data[i*pageSize:][:pageSize] }
