package host

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
)

// smallPause is the size below which all sandboxes count as alike.
const smallPause = 32 << 20

// pauseInTime is pauseAll. If there is a limit on its time, it saves the small sandboxes first, and so as many as it can.
func (h *Host) pauseInTime(ctx context.Context, req *api.HostBatch, how pause) []*api.Outcome {
	if req.Deadline == nil {
		return h.pauseAll(ctx, req.Ids, how)
	}
	defer h.attend(req.Ids)()
	classes := map[int][]string{} // each has sandboxes about four times as large as the last
	for _, id := range req.Ids {
		var size uint64
		if in := h.running(id); in != nil {
			size = in.CaptureBytes() + in.WakeBytes()
		}
		class := (bits.Len64(size/smallPause) + 1) / 2
		classes[class] = append(classes[class], id)
	}
	outcomes := make([][]*api.Outcome, len(classes))
	deadline := time.Now().Add(req.Deadline.AsDuration())
	var all sync.WaitGroup
	for i, class := range slices.Sorted(maps.Keys(classes)) {
		// One sandbox that will not stop must not use up the time of all larger ones.
		turn, done := context.WithTimeout(ctx, time.Until(deadline)/2)
		all.Go(func() {
			defer done()
			outcomes[i] = h.pauseAll(ctx, classes[class], how)
		})
		<-turn.Done()
	}
	all.Wait()
	return slices.Concat(outcomes...)
}
