package host

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/save"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/pack"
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
	how.inOrder = true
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

// whenNearlyStored calls then once up has only enough on its way to keep the store busy until the next group has some.
func whenNearlyStored(ctx context.Context, up *save.Upload, then func()) {
	for !up.IsQuick() && up.Unstored() > 2*pack.Size {
		if !sleep(ctx, commitInterval/20) {
			return
		}
	}
	then()
}

// awaitEarlierGroups gives a slow store's bandwidth to one group after another, if there is a deadline. Side by side they would
// all be half saved by then. A small group needs no turn. It returns how to end the turn.
func awaitEarlierGroups(ctx context.Context, h *Host, ids []string, how pause) (letNextBegin func()) {
	var bytes uint64
	for i := 0; how.inOrder && i < len(ids); i++ {
		if in := h.running(ids[i]); in != nil {
			bytes += in.CaptureBytes() + in.WakeBytes()
		}
	}
	if bytes < smallGroup || take(ctx, h.inOrder) != nil { // the group meets that error again
		return func() {}
	}
	return sync.OnceFunc(func() { <-h.inOrder })
}
