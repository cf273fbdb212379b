package host

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/warden"
	"github.com/forkyard/forkyard/internal/ledger"
)

const (
	// extendAfter is how much of its term a host lets pass before it turns to the store. By then a renewal is half a second late.
	extendAfter = 3 * ledger.RenewInterval / 2
	// keepEvery is how often it looks after its enrolment. A revocation may arrive after the suspicion has ended.
	keepEvery = 20 * time.Second
)

// term is the host's standing with rule 5's two authorities.
type term struct {
	enrolment *ledger.Enrolment
	// alone is closed once no host from before a restore of etcd can act.
	alone chan struct{}

	mu sync.Mutex
	// renewed is when the last renewal that etcd granted was sent.
	renewed warden.Instant
	// heard is when etcd or the store last granted one.
	heard warden.Instant
}

// beginTerm is for a host that sent its registration at sent.
func (h *Host) beginTerm(sent warden.Instant, era uint64) error {
	h.term.enrolment, h.term.alone = h.ledger.NewEnrolment(h.writer(), h.self.ID, era), make(chan struct{})
	return h.noteRenewal(sent)
}

func (h *Host) noteRenewal(sent warden.Instant) error {
	h.term.mu.Lock()
	h.term.renewed, h.term.heard = max(h.term.renewed, sent), warden.Now()
	h.term.mu.Unlock()
	return h.given.Fence.Extend(sent, h.self.Term)
}

func (h *Host) sinceRenewal() time.Duration {
	h.term.mu.Lock()
	defer h.term.mu.Unlock()
	return time.Duration(warden.Now() - h.term.renewed)
}

// cutOff reports whether neither etcd nor the store answers, though each has had its time.
func (h *Host) cutOff() bool {
	h.term.mu.Lock()
	defer h.term.mu.Unlock()
	return time.Duration(warden.Now()-h.term.heard) > extendAfter+ledger.RenewInterval
}

// withoutEtcd reports whether only the store can be keeping the fence open.
func (h *Host) withoutEtcd() bool { return h.sinceRenewal() >= h.self.Term }

// mayUseRecords is mayAnswer for work that rests on etcd's records, and so needs a term that etcd has granted.
// An etcd that answers after an outage may be a restored one, which only a renewal shows.
func (h *Host) mayUseRecords(ctx context.Context) error {
	for began := time.Now(); h.withoutEtcd(); {
		if time.Since(began) > fenceWait || !sleep(ctx, fenceWait/40) {
			return api.Errorf(api.Unavailable, "host %s cannot reach etcd", h.config.Name)
		}
	}
	return h.mayAnswer(ctx)
}

// keepEnrolled also clears what a suspicion has left in the store, as soon as etcd answers again.
func (h *Host) keepEnrolled() {
	var kept time.Time
	for wasAway := false; sleep(h.life, ledger.RenewInterval/4); {
		away := h.withoutEtcd()
		if wasAway && !away {
			kept = time.Time{}
		}
		if wasAway = away; time.Since(kept) < keepEvery || h.storeUnchecked.Load() {
			continue
		}
		ctx, cancel := context.WithTimeout(h.life, keepEvery)
		err := h.term.enrolment.Keep(ctx, func(ctx context.Context) error { return h.ledger.Renew(ctx, h.self, h.reportedLoad()) })
		if cancel(); err == nil {
			kept = time.Now()
		} else {
			sleep(h.life, ledger.RenewInterval/2)
		}
	}
}

// extendTerm keeps the fence open while etcd does not answer, for as long as the store lets it. Its tries overlap, as renewals do.
func (h *Host) extendTerm() {
	for {
		since := h.sinceRenewal()
		wait := extendAfter - since
		if wait <= 0 {
			wait = ledger.RenewInterval
			if since < ledger.LongestExtension && !h.storeUnchecked.Load() {
				go h.extendOnce()
			}
		}
		if !sleep(h.life, wait) {
			return
		}
	}
}

func (h *Host) extendOnce() {
	ctx, cancel := context.WithTimeout(h.life, h.self.Term)
	defer cancel()
	sent := warden.Now()
	if err := h.term.enrolment.Extend(ctx); err != nil {
		slog.Warn("cannot extend the term through the store", "error", err)
	} else if h.sinceRenewal() < ledger.LongestExtension { // the machine may have slept
		if err := h.given.Fence.Extend(sent, min(h.self.Term, ledger.DefaultTerm)); err != nil {
			h.die(fmt.Errorf("fence: %w", err))
		}
		h.term.mu.Lock()
		defer h.term.mu.Unlock()
		h.term.heard = warden.Now()
	}
}

func (h *Host) outlastOtherEras() {
	for {
		err := h.checkStore(h.life, h.life)
		if err == nil {
			err = h.term.enrolment.OutlastOtherEras(h.life)
		}
		if err == nil {
			close(h.term.alone)
		}
		if err == nil || !sleep(h.life, failingInterval) {
			return
		}
	}
}

func (h *Host) hasOutlastedOtherEras() bool {
	select {
	case <-h.term.alone:
		return true
	default:
		return false
	}
}

// awaitOtherEras comes before any start from a claim.
func (h *Host) awaitOtherEras(ctx context.Context) error {
	select {
	case <-h.term.alone:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ListRunning implements Host.
func (h *Host) ListRunning(ctx context.Context, _ *api.Empty) (*api.HostBatch, error) {
	res := &api.HostBatch{Incarnation: string(h.self.ID)}
	for _, in := range h.instances() {
		res.Ids = append(res.Ids, in.began.ID)
	}
	return res, h.mayAnswer(ctx)
}
