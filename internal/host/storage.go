package host

import (
	"context"
	"errors"

	"github.com/forkyard/forkyard/internal/ledger"
)

const (
	// storageStep is the grain of reservations, which makes most reports free.
	storageStep = 64 << 20
	// reserveEvery is how many checks pass between reservations that have not changed.
	reserveEvery = 6
	// growing is how much a sandbox must gain, once room is spent, to count as a writer.
	growing = 1 << 20
)

// guardStorage keeps room in the store for all that a pause would write, and
// holds the sandboxes that are growing once that room, or the host's own disk,
// is spent (rule 7). They go on when something has been deleted, paused or collected.
func (h *Host) guardStorage() {
	var asked, granted uint64 // both include what has been written
	sizes := map[*instance]uint64{}
	for n := 0; sleep(h.life, ledger.RenewInterval/2); n++ {
		load, written := h.room.load(), h.written.Load()
		// Parked memory and captured files are in scratch. Nothing is taken off for compression.
		unsaved, instances := load.MemoryUsed+h.scratch.Bytes(), h.instances()
		for _, in := range instances {
			unsaved += in.DiskBytes()
		}
		want := (unsaved/storageStep + 2) * storageStep
		if want+written > asked || n%reserveEvery == 0 {
			if asked = want + written; h.reserveStorage(want, written) {
				granted = asked
			}
		}

		spent := unsaved+written > granted && h.room.storageRefusal() != nil || load.DiskFree < leastDisk/2
		if !spent {
			for in := range sizes {
				in.Hold(false)
			}
			clear(sizes)
			continue
		}
		for _, in := range instances {
			size := in.PrivateBytes() + in.DiskBytes()
			if last, seen := sizes[in]; !seen || size < last {
				sizes[in] = size
			} else if size > last+growing {
				in.Hold(true)
			}
		}
	}
}

func (h *Host) reserveStorage(unsaved, written uint64) bool {
	ctx, cancel := context.WithTimeout(h.life, h.self.Term)
	defer cancel()
	err := h.ledger.Reserve(ctx, h.self, unsaved, written)
	switch {
	case errors.Is(err, ledger.ErrFull):
		h.room.setStorage(refusal("storage is short: delete snapshots or sandboxes, and run `forkyard gc`"))
	case err == nil:
		h.room.setStorage(nil)
	}
	return err == nil
}
