package host

import (
	"context"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/cpuclass"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// readableTimeout bounds the look at a save before its claim. If the store is slower, the start refuses it instead.
const readableTimeout = 5 * time.Second

// checkReadable says why this host cannot restore a save rightly, or returns nil. From level 2 on, its needs tell.
// Builds before that did not say what they wrote, so their saves must be read.
func (h *Host) checkReadable(ctx context.Context, root snapshot.Root, needs string) error {
	if err := cpuclass.Compatible(needs, h.self.Class); err != nil {
		return api.Errorf(api.Incompatible, "%v", err)
	}
	if needsTell(needs) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readableTimeout)
	defer cancel()
	if err := h.runtime.CheckReadable(ctx, root); api.KindOf(err) == api.Incompatible {
		return err
	}
	return nil
}

func needsTell(needs string) bool {
	return needs == "" || needs == cpuclass.WithLevel(needs, level.Two) // with no needs it has no processes
}

// unreadableLocked is checkReadable for those of boxes that a resume would claim, all at once.
func (h *Host) unreadableLocked(ctx context.Context, boxes []*box, req *api.HostBatch) map[*box]error {
	if req.OrFilesOnly { // the start fails, and then does without the processes
		return nil
	}
	refusals := map[*box]error{}
	var mu sync.Mutex
	var all sync.WaitGroup
	met := map[string]bool{}
	for _, b := range boxes {
		if r := b.record; r != nil && !r.Destroyed && (r.Paused() || req.Recover && b.live.Load() == nil) {
			if met[r.Needs] || needsTell(r.Needs) && h.checkReadable(ctx, r.Root, r.Needs) == nil {
				met[r.Needs] = true
				continue
			}
			all.Go(func() {
				err := h.checkReadable(ctx, r.Root, r.Needs)
				mu.Lock()
				defer mu.Unlock()
				refusals[b] = err
			})
		}
	}
	all.Wait()
	return refusals
}
