package host

import (
	"cmp"
	"context"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// An owner who is waiting for a start, a save or the store cannot be expected to renew meanwhile. Only the host knows
// of that, so a janitor asks it before a time to live ends a sandbox (ledger/expiry.go).

// leastWait is the shortest that is given back.
const leastWait = time.Second

// Overdue implements Host.
func (h *Host) Overdue(ctx context.Context, req *api.HostBatch) (*api.HostBatch, error) {
	return &api.HostBatch{Ids: h.overdue(req.Lives)}, h.mayAnswer(ctx)
}

// NoteWait implements Host.
func (h *Host) NoteWait(_ context.Context, req *api.HostBatch) (*api.Empty, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range req.Ids {
		if b := h.boxes[id]; b != nil {
			b.waits.AddUnfinished(time.Now().Add(-req.Waited.AsDuration()))
		}
	}
	return &api.Empty{}, nil
}

func (h *Host) overdue(lives map[string]*api.Life) (ids []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, life := range lives {
		b := cmp.Or(h.boxes[id], new(box))
		if b.users == 0 && ledger.Overdue(life, &b.waits, &h.outages) >= 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// noteOutages records when all sandboxes' calls may have been waiting.
func (h *Host) noteOutages() {
	go h.noteAbsentStore()
	for last := time.Now(); tick.Sleep(h.life, leastWait/2); last = time.Now() {
		if h.troubledSince(last.Add(-2 * stall.Interval)) {
			h.noteOutage(last.Add(-stall.Tolerated))
		}
	}
}

func (h *Host) noteOutage(from time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.outages.Add(from)
}

// noteAbsentStore keeps asking the store, as an owner may be waiting for it elsewhere while nothing here reads.
func (h *Host) noteAbsentStore() {
	for heard := time.Now(); tick.Sleep(h.life, leastWait); {
		if len(h.instances()) == 0 || h.storeAnswers(heard) {
			heard = time.Now()
		}
	}
}

// storeAnswers notes an outage since the store was last heard if it fails. Its silence is one too, if it lasts.
func (h *Host) storeAnswers(heard time.Time) bool {
	answer := make(chan error, 1)
	go func() { answer <- blob.Probe(h.life, h.config.Store) }()
	for asked := time.Now(); ; {
		select {
		case <-time.After(leastWait):
			h.noteOutage(asked)
		case err := <-answer:
			if err != nil {
				h.noteOutage(heard)
			}
			return err == nil
		}
	}
}

// attend marks sandboxes as in use until done, for a call that also waits without their locks.
func (h *Host) attend(ids []string) (done func()) {
	boxes := make([]*box, len(ids))
	for i, id := range ids {
		boxes[i] = h.enterBox(id)
	}
	h.moving.Add(int64(len(ids)))
	return func() {
		h.moving.Add(-int64(len(ids)))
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
