package host

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// smallPause is the size below which all sandboxes count as alike.
const smallPause = 32 << 20

// pauseInTime is pauseAll. If there is a limit on its time, it saves the families of small sandboxes first, and so as many
// as it can. A family stays together, as a trainer can use only whole groups.
func (h *Host) pauseInTime(ctx context.Context, req *api.HostBatch, how pause) []*api.Outcome {
	if req.Deadline == nil {
		return h.pauseAll(ctx, req.Ids, how)
	}
	defer h.attend(req.Ids)()
	families, bytes := map[string][]string{}, map[string]uint64{}
	for _, id := range req.Ids {
		family := ledger.Family(id)
		families[family] = append(families[family], id)
		if in := h.running(id); in != nil {
			bytes[family] += in.CaptureBytes() + in.WakeBytes()
		}
	}
	classes := map[int][]string{} // each has sandboxes about four times as large as the last
	for family, ids := range families {
		class := (bits.Len64(bytes[family]/uint64(len(ids))/smallPause) + 1) / 2
		classes[class] = append(classes[class], ids...)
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
