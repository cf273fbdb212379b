package process

import (
	"testing"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
)

// COR-2. Reading ahead can install pages at any moment of a count.
func TestAPageThatArrivesDuringACountIsCountedOnce(t *testing.T) {
	t.Parallel()
	const heap = 64 << 20
	b := newWorld(t).startServer(heap >> 20)
	b.offload()
	f, err := b.freeze(t.Context(), false)
	check(t, err)
	defer f.Thaw()
	var count memoryCount
	check(t, f.visitEach(t.Context(), 0, func(v *visit) error {
		_, err := count.add(v.process.pid, v.paged, func() (*pager.Stopped, error) {
			stopped, err := v.paged.Scan(v.process.pid, pagedRanges(v.maps), pager.ForAnything)
			if err != nil {
				return nil, err
			}
			return stopped, v.sandbox.memory.PrepareForDebugger(t.Context())
		})
		return err
	}))
	if total := count.total(); total < heap || total > heap*5/4 {
		t.Errorf("a heap of %d bytes counts as %d", heap, total)
	}
}
