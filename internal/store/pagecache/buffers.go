package pagecache

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A disk pays for each physically separate part of a request, so buffers lie in huge pages: see journal/huge-buffers.md.
// They also lie outside Go's heap, where each would let as much garbage lie beside it.
const (
	// A slab is one mapping, which the kernel aligns to its huge pages. Buffers are whole units of it.
	unitSize, slabUnits = 128 << 10, 64
	// A slab gives its memory back once it has gone unused for slabRest. It stays mapped.
	slabRest = time.Second
)

var buffers slabPool

// Borrow returns size bytes of any contents, which start at a page and have room for at least 128 KiB. giveBack must be called, once.
func Borrow(size int) (data []byte, giveBack func()) { return buffers.borrow(size) }

type slab struct {
	memory []byte
	taken  uint64 // a bit for each unit
	// used says that it has been since the last trim, and filled that it has memory.
	used, filled bool
}

// A slabPool gives out the first place that fits, so that the later slabs rest after a burst.
type slabPool struct {
	mu       sync.Mutex
	slabs    []*slab
	trimming bool
}

func (p *slabPool) borrow(size int) (data []byte, giveBack func()) {
	units := max(size-1, 0)/unitSize + 1
	p.mu.Lock()
	s, first, mask := p.takeLocked(units)
	p.mu.Unlock()
	if s == nil {
		return make([]byte, size, units*unitSize), func() {} // the runtime aligns what is so large
	}
	return s.memory[first*unitSize:][: size : units*unitSize], func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if s.taken, s.used, s.filled = s.taken&^mask, true, true; !p.trimming {
			p.trimming = true
			time.AfterFunc(slabRest, p.trim)
		}
	}
}

func (p *slabPool) takeLocked(units int) (s *slab, first int, mask uint64) {
	for i := 0; units <= slabUnits; i++ {
		if i == len(p.slabs) {
			memory, err := unix.Mmap(-1, 0, slabUnits*unitSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
			if err != nil {
				break
			}
			_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // small pages will do
			p.slabs = append(p.slabs, &slab{memory: memory})
		}
		s = p.slabs[i]
		for first, mask = 0, 1<<units-1; first+units <= slabUnits; first, mask = first+1, mask<<1 {
			if s.taken&mask == 0 {
				s.taken |= mask
				return s, first, mask
			}
		}
	}
	return nil, 0, 0
}

func (p *slabPool) trim() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.trimming = false
	for _, s := range p.slabs {
		if s.filled && !s.used && s.taken == 0 {
			_ = unix.Madvise(s.memory, unix.MADV_DONTNEED) // or else it keeps its memory
			s.filled = false
		}
		p.trimming, s.used = p.trimming || s.used, false
	}
	if p.trimming {
		time.AfterFunc(slabRest, p.trim)
	}
}
