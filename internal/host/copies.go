package host

import (
	"slices"
	"strings"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// claimable returns those of a resume's copies of records that claimLocked would claim. The commit then checks them.
// Any other answer must rest on a read.
func claimable(req *api.HostBatch) []*ledger.Sandbox {
	return slices.DeleteFunc(ledger.PausedIn(req.Copies), func(r *ledger.Sandbox) bool {
		return r.ResumedBy(req.Key) || (r.OnHold || r.FromBackup) && !req.Recover
	})
}

// assumeLocked gives boxes that have no record theirs from among records.
func assumeLocked(boxes []*box, records []*ledger.Sandbox) {
	for _, r := range records {
		i, found := slices.BinarySearchFunc(boxes, r.ID, func(b *box, id string) int { return strings.Compare(b.id, id) })
		if found && boxes[i].record == nil && boxes[i].live.Load() == nil {
			boxes[i].record = r
		}
	}
}
