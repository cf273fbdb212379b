package process

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// slowChunks gives one chunk a second, from when it is slowed.
type slowChunks struct {
	snapshot.Reader
	slowed atomic.Bool
	reads  atomic.Int64
	mu     sync.Mutex
}

func (r *slowChunks) Get(ctx context.Context, ref pack.Ref) ([]byte, error) {
	data, err := r.Reader.Get(ctx, ref)
	if len(data) < snapshot.SlotSize {
		return data, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.slowed.Load() {
		r.reads.Add(1)
		time.Sleep(time.Second)
	}
	return data, err
}

// A thread cannot stop in the middle of a read from a file. This one needs 12 chunks for that, of a window that has 32.
func TestAStopOutlastsASlowPager(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	chunks := &slowChunks{Reader: w.env.Chunks}
	w.pager = newPager(t, chunks)
	b := w.start(`exec python3 -uc '
import ctypes, os
heap, size = bytearray(os.urandom(16 << 20)), 12 << 16
at = (8 << 20) - ctypes.addressof(ctypes.c_char.from_buffer(heap)) % (2 << 20)
file, part = os.memfd_create(""), memoryview(heap)[at:at + size]
os.ftruncate(file, size)
while True: print(os.preadv(file, [part if input() else bytearray(size)], 0))'`)
	const size = "786432"
	b.ask("")
	b = b.move(Forking)
	b.ask("") // brings in the interpreter's own pages
	chunks.slowed.Store(true)
	_, err := b.in.WriteString("go\n")
	check(t, err)
	for chunks.reads.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	frozen, err := b.Freeze(t.Context())
	chunks.slowed.Store(false)
	check(t, err)
	frozen.Thaw()
	b.expect(size)
	if reads := chunks.reads.Load(); reads >= 32 {
		t.Errorf("the stop waited for %d chunks", reads)
	}
}
