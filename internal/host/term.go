package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/warden"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/level"
)

const (
	// extendAfter is how long after its last renewal a host turns to the store. By then the next is half a second late.
	extendAfter = 3 * ledger.RenewInterval / 2
	// keepEvery is how often it looks after its enrolment.
	keepEvery = 20 * time.Second
)

// term is the host's standing with rule 5's two authorities.
type term struct {
	enrolment *ledger.Enrolment
	// alone is closed once no host from before a restore of etcd can act.
	alone chan struct{}
	// predecessor is the last incarnation of an earlier warden, if that is known to have ended.
	predecessor ledger.IncarnationID

	mu sync.Mutex
	// renewed is when the last renewal that etcd granted was sent.
	renewed warden.Instant
	// granted is when the last renewal or extension that has succeeded was sent.
	granted warden.Instant
	// heard is when etcd or the store last answered.
	heard warden.Instant
	// wasLate is when the last renewal that was late succeeded.
	wasLate warden.Instant
}

// lease is the term that a host may ask for now.
func (c *Config) lease() time.Duration {
	if c.Ledger.Level() < level.Four {
		return ledger.ShortTerm
	}
	return max(c.Lease, ledger.ShortTerm)
}

// note takes an answer. sent is zero if that has granted nothing.
func (t *term) note(sent warden.Instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.granted, t.heard = max(t.granted, sent), warden.Now()
}

// wantsExtension lets a sixth of a long lease pass between extensions, which spares the store.
func (t *term) wantsExtension() bool {
	lease := t.enrolment.Term()
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Duration(warden.Now()-t.granted) >= (lease-ledger.ShortTerm)/6
}

// wantsListing reports whether the folder may have changed since listed. Proofs and revocations come only of a late renewal, but a
// revocation may be any time on its way. So listings, which cost a store far more than a read, grow rarer after each.
func (t *term) wantsListing(listed, now warden.Instant) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Duration(now-listed) >= min(time.Duration(listed-t.wasLate), 30*keepEvery)
}

// beginTerm is for a host that sent its registration at sent.
func (h *Host) beginTerm(sent warden.Instant, era uint64) error {
	h.term.enrolment, h.term.alone = h.ledger.NewEnrolment(h.writer(), h.self, era), make(chan struct{})
	h.term.enrolment.Lengthen(h.self.Term)
	if h.config.Lease > ledger.ShortTerm {
		if err := warden.NoteIncarnation(h.config.Dir, h.config.Address, string(h.self.ID)); err != nil {
			slog.Warn("if this host is killed, its lease will have to be waited out", "error", err)
		}
	}
	return h.noteRenewal(sent, ledger.ShortTerm)
}

func (h *Host) noteRenewal(sent warden.Instant, term time.Duration) error {
	h.term.note(sent)
	h.term.mu.Lock()
	if now := warden.Now(); time.Duration(now-h.term.renewed) >= extendAfter {
		h.term.wasLate = now
	}
	h.term.renewed = max(h.term.renewed, sent)
	h.term.mu.Unlock()
	return h.given.Fence.Extend(sent, term)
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

// withoutEtcd reports whether only the store or a long lease can be keeping the fence open.
func (h *Host) withoutEtcd() bool { return h.sinceRenewal() >= ledger.ShortTerm }

// mayUseRecords is mayAnswer for work that rests on etcd's records, and so needs a recent renewal.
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
	var (
		due      time.Time
		listed   warden.Instant // zero unless the last try has succeeded
		failed   bool
		recorded = h.self.Term
	)
	for wasAway := false; sleep(h.life, ledger.RenewInterval/4); {
		away := h.withoutEtcd()
		if wasAway && !away {
			due, listed = time.Time{}, 0
		}
		wasAway = away
		lengthens := recorded < h.config.lease() && !away // the level has been raised
		if time.Now().Before(due) && (!lengthens || failed) || h.storeUnchecked.Load() {
			continue
		}
		began := time.Now()
		ctx, cancel := context.WithTimeout(h.life, keepEvery)
		var err error
		if lease := h.config.lease(); lengthens {
			var rev int64
			if rev, err = h.term.enrolment.RecordLease(ctx, h.self, lease); err == nil {
				err = h.witness(ctx, rev)
			}
			if err == nil {
				h.term.enrolment.Lengthen(lease)
				recorded, listed = lease, 0
			}
		}
		if now := warden.Now(); listed == 0 || h.term.wantsListing(listed, now) || h.term.enrolment.Reach(ctx) != nil {
			listed = now
			err = errors.Join(err, h.term.enrolment.Keep(ctx, func(ctx context.Context) error { return h.ledger.Renew(ctx, h.self, h.reportedLoad()) }))
		}
		cancel()
		wait := keepEvery
		if failed = err != nil; failed { // a store that is slow to fail is overloaded
			wait = min(max(2*time.Since(began), ledger.RenewInterval/2), keepEvery/2)
			wait, listed = wait/2+rand.N(wait), 0
		}
		due = time.Now().Add(wait)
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
	ctx, cancel := context.WithTimeout(h.life, ledger.ShortTerm)
	defer cancel()
	if !h.term.wantsExtension() {
		if h.term.enrolment.Reach(ctx) == nil { // for cutOff
			h.term.note(0)
		}
		return
	}
	sent, term := warden.Now(), h.term.enrolment.Term()
	if err := h.term.enrolment.Extend(ctx); err != nil {
		slog.Warn("cannot extend the lease through the store", "error", err)
	} else if h.sinceRenewal() < ledger.LongestExtension { // the machine may have slept
		if err := h.given.Fence.Extend(sent, term); err != nil {
			h.die(fmt.Errorf("fence: %w", err))
		}
		h.term.note(sent)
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
	for id := range (holds{h}).pending(res.Ids) {
		res.Held = append(res.Held, id)
	}
	return res, h.mayAnswer(ctx)
}
