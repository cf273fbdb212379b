package host

import (
	"cmp"
	"context"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// An owner who is waiting for a start, a save or the store cannot be expected to renew meanwhile. Only the host knows
// of that, so a janitor asks it before a time to live ends a sandbox (ledger/expiry.go).

// leastWait is the shortest that is given back.
const leastWait = time.Second

// Overdue implements Host.
func (h *Host) Overdue(ctx context.Context, req *api.HostBatch) (*api.HostBatch, error) {
	return &api.HostBatch{Ids: h.overdue(req.Lives)}, h.mayAnswer(ctx)
}

func (h *Host) overdue(lives map[string]*api.Life) (ids []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, life := range lives {
		b := cmp.Or(h.boxes[id], new(box))
		if b.users == 0 && ledger.HadItsTime(life.Ttl.AsDuration(), life.Expires.AsTime(), &b.waits, &h.outages) {
			ids = append(ids, id)
		}
	}
	return ids
}

// noteOutages records when all sandboxes' calls may have been waiting.
func (h *Host) noteOutages() {
	for last := time.Now(); sleep(h.life, leastWait/2); last = time.Now() {
		if h.troubledSince(last.Add(-2 * stall.Interval)) {
			h.mu.Lock()
			h.outages.Add(last.Add(-stall.Tolerated))
			h.mu.Unlock()
		}
	}
}

// attend marks sandboxes as in use until done, for a call that also waits without their locks.
func (h *Host) attend(ids []string) (done func()) {
	boxes := make([]*box, len(ids))
	for i, id := range ids {
		boxes[i] = h.enterBox(id)
	}
	return func() {
		for _, b := range boxes {
			h.leaveBox(b)
		}
	}
}

var errRenewed = api.Errorf(api.Unavailable, "its time to live has been renewed")

// checkDue fails if the pause is for the end of a life, and record has been given another.
func (how pause) checkDue(record *ledger.Sandbox) error {
	if life := how.lives[record.ID]; life != nil && !record.Expires.Equal(life.Expires.AsTime()) {
		return errRenewed
	}
	return nil
}
