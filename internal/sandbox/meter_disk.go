package sandbox

import (
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// A diskWatch tells a sandbox's own work on its disk from waits that its host has caused.
type diskWatch struct {
	// heldBack is when its writers were last held back. own is its disk's count from when that began, and all the host's work since.
	heldBack time.Time
	own      disk.Transfers
	all      time.Duration
}

// explain corrects a look. d may be nil.
func (w *diskWatch) explain(look *stall.Look, c stall.Conditions, d *disk.Disk) {
	if d == nil {
		return
	}
	if c.Store.Busy && look.Threads[stall.ForDisk] > 0 && d.HasClones() && disk.ReadsClones(d) { // whose blocks may be in the store
		look.Threads[stall.ForPage], look.Threads[stall.ForDisk] = look.Threads[stall.ForPage]+look.Threads[stall.ForDisk], 0
	}
	w.all += c.Disk.Work
	if look.Threads[stall.ForWriteBack] > 0 {
		look.Neighbours = w.neighboursShare(d)
	}
}

// neighboursShare is for a sandbox whose writers are held back. It would wait for its own writes in any container with its
// limit on memory, and has lost the rest. Requests end in bursts, so this covers all looks since they were last free for a while.
func (w *diskWatch) neighboursShare(d *disk.Disk) float64 {
	now, known := disk.TransfersOf(d)
	if time.Since(w.heldBack) > stall.Tolerated {
		w.own, w.all = now, 0
	}
	w.heldBack = time.Now()
	if !known || w.all <= 0 {
		return 0
	}
	own := max(float64(now.Bytes-w.own.Bytes)/stall.LeastRate, float64(now.Requests-w.own.Requests)*stall.DiskRequest.Seconds())
	return max(1-own/w.all.Seconds(), 0)
}
