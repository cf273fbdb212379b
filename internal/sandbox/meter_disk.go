package sandbox

import (
	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// A diskWatch tells a sandbox's own work on its disk from waits that its host has caused.
type diskWatch struct {
	// readAhead is that of its clones at the last look.
	readAhead int64
}

// leastReadAhead is how much of its clones a healthy host reads between two looks, at the least.
const leastReadAhead = 4 << 20

// explain corrects a look. d may be nil.
func (w *diskWatch) explain(look *stall.Look, c stall.Conditions, d *disk.Disk, limits *api.Limits) {
	if d != nil && d.HasClones() {
		w.explainClones(look, c, d.Clones(), limits)
	}
}

func (w *diskWatch) explainClones(look *stall.Look, c stall.Conditions, clones disk.Clones, limits *api.Limits) {
	before := w.readAhead
	w.readAhead = clones.ReadAhead()
	if look.Threads[stall.ForPage] > 0 {
		clones.NoteWaits(look.Answers, int64(limits.MemoryMb<<20))
	}
	switch {
	case c.Store.Busy && look.Threads[stall.ForDisk] > 0 && clones.AreBeingRead(): // their blocks may be in the store
		look.Threads[stall.ForPage], look.Threads[stall.ForDisk] = look.Writing(), 0
	case !c.Store.Busy && w.readAhead-before >= leastReadAhead: // a container would have copied the whole file as it was opened
		look.Threads[stall.ForPage], look.Threads[stall.ForDisk] = 0, look.Writing()
	}
}
