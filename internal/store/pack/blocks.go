package pack

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	blockSize = 256 << 10
	// spareLife is how long a block is kept that nobody has needed.
	spareLife = time.Second
)

// A blockPool has memory outside Go's heap, which would grow by twice as much. Fresh pages cost several times what a copy
// into them does, so blocks are used again. Its lock is a leaf.
type blockPool struct {
	taken atomic.Int64

	mu    sync.Mutex
	spare [][]byte
	// idle is how many of the first in spare have been there since the last trim.
	idle     int
	trimming bool
}

// bytes is how much has been taken.
func (p *blockPool) bytes() int64 { return p.taken.Load() * blockSize }

func (p *blockPool) take() (block []byte, err error) {
	if block = p.takeSpare(); block == nil {
		if block, err = unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
			return nil, err
		}
	}
	p.taken.Add(1)
	return block, nil
}

func (p *blockPool) takeSpare() (block []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.spare) - 1; last >= 0 {
		block, p.spare, p.idle = p.spare[last], p.spare[:last], min(p.idle, last)
	}
	return block
}

func (p *blockPool) giveBack(blocks [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken.Add(-int64(len(blocks)))
	if p.spare = append(p.spare, blocks...); !p.trimming {
		p.trimming = true
		time.AfterFunc(spareLife, p.trim)
	}
}

func (p *blockPool) trim() {
	p.mu.Lock()
	idle := p.spare[:p.idle]
	p.spare = p.spare[p.idle:]
	p.idle = len(p.spare)
	if p.trimming = p.idle > 0; p.trimming {
		time.AfterFunc(spareLife, p.trim)
	}
	p.mu.Unlock()
	for _, block := range idle {
		_ = unix.Munmap(block) // it is ours, and whole
	}
}
