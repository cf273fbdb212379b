package janitor

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// LEA-10.
func TestAStallOfEtcdDelaysAFailoverOnlyForAsLongAsItLasts(t *testing.T) {
	withMarkedStore(t, func(t *testing.T, etcd *kvtest.Memory, store *bucket) {
		way := &link{Store: etcd}
		go newJanitor(t, way, store).Run(t.Context())
		h := takeLease(t, etcd, store)
		const before = 20 * time.Second
		time.Sleep(before)
		way.cut.Store(true)
		time.Sleep(6 * time.Second)
		way.cut.Store(false)
		if took := h.untilFenced(); took > ledger.FenceDelay(ledger.DefaultLease)+ledger.ShortTerm-before {
			t.Errorf("fenced %v after the stall", took)
		}
	})
}

// renewOnce returns until when the host may act by a renewal that it sends now, and by any that this brings on.
func (h leaseholder) renewOnce(ctx context.Context) (until time.Time) {
	ctx, cancel := context.WithTimeout(ctx, ledger.RenewInterval/2)
	defer cancel()
	var mu sync.Mutex
	h.KeepRenewing(ctx, func() (*api.Load, func(time.Duration, error)) {
		sent := time.Now()
		return nil, func(term time.Duration, err error) {
			mu.Lock()
			defer mu.Unlock()
			if err == nil && sent.Add(term).After(until) {
				until = sent.Add(term)
			}
		}
	})
	return until
}

// refusing is a store that can be made to take no writes.
type refusing struct {
	blob.Store
	refuses atomic.Bool
}

func (r *refusing) Put(ctx context.Context, name string, data []byte) error {
	if r.refuses.Load() {
		return errors.New("refused")
	}
	return r.Store.Put(ctx, name, data)
}

// A suspected host renews while the janitor cannot read etcd, and etcd is then put back to just before that.
func TestALeaseThatARestoreHasForgottenIsWaitedOut(t *testing.T) {
	for _, extended := range []bool{false, true} {
		for _, how := range []string{"renews", "renews without the store", "extends"} {
			t.Run(fmt.Sprintf("%s, extended=%v", how, extended), func(t *testing.T) {
				withMarkedStore(t, func(t *testing.T, first *kvtest.Memory, store *bucket) {
					ctx, etcd, hostsStore := t.Context(), kvtest.NewSwappable(first), &refusing{Store: store}
					way := &link{Store: etcd}
					go newJanitor(t, way, store).Run(ctx)
					h := takeLease(t, etcd, store)
					h.Enrolment = h.ledger.NewEnrolment(hostsStore, h.inc, 0)
					h.Lengthen(ledger.DefaultLease)
					check(t, h.Keep(ctx, h.renew))
					if extended {
						check(t, h.Extend(ctx))
					}
					time.Sleep(15 * time.Second)
					way.cut.Store(true)
					time.Sleep(10 * time.Second)
					backup := first.Backup()

					hostsStore.refuses.Store(how == "renews without the store")
					var until time.Time
					if how == "extends" {
						check(t, errors.Join(h.Keep(ctx, h.renew), h.Extend(ctx)))
						until = time.Now().Add(h.Term())
					} else {
						until = h.renewOnce(ctx)
					}
					if long := time.Until(until) > ledger.ShortTerm; long == hostsStore.refuses.Load() {
						t.Errorf("it has a lease of %v", time.Until(until))
					}
					time.Sleep(ledger.ShortTerm)
					etcd.Store(backup)
					way.cut.Store(false)
					if took := h.untilFenced(); time.Now().Before(until) || took > time.Minute {
						t.Errorf("fenced %v after the restore, with %v of its lease left", took, time.Until(until))
					}
				})
			})
		}
	}
}

// The host has cleared its revocation meanwhile, so without another it could extend its lease for an hour.
func TestAShortLeaseIsRevokedAgainAfterARestore(t *testing.T) {
	withMarkedStore(t, func(t *testing.T, first *kvtest.Memory, store *bucket) {
		ctx, etcd := t.Context(), kvtest.NewSwappable(first)
		way := &link{Store: etcd}
		go newJanitor(t, way, store).Run(ctx)
		inc, e, err := enrol(t, etcd, store)
		check(t, err)
		h := leaseholder{e, must(ledger.OpenStore(ctx, etcd)), inc}
		defer h.ledger.Close()
		time.Sleep(9 * time.Second)
		way.cut.Store(true)
		time.Sleep(time.Second)
		backup := first.Backup()
		check(t, h.Keep(ctx, h.renew))
		time.Sleep(ledger.ShortTerm)
		etcd.Store(backup)
		way.cut.Store(false)
		var until time.Time
		for ; must(h.ledger.GetMember(ctx, inc.ID)).State != ledger.Fenced; time.Sleep(ledger.RenewInterval / 10) {
			if h.Extend(ctx) == nil {
				until = time.Now().Add(ledger.ShortTerm)
			}
		}
		if time.Now().Before(until) {
			t.Errorf("fenced with %v of its lease left", time.Until(until))
		}
	})
}

// Such a host does not tell the store that it has renewed.
func TestAnEarlierReleasesLeaseCountsAgainAfterAGap(t *testing.T) {
	for top, counts := range map[level.Level]bool{level.Four: false, level.Five: true} {
		s := ledger.Status{Member: ledger.Member{Role: ledger.Host, Term: ledger.DefaultLease, Level: top}, Suspected: true}
		term, now := new(lastTerm), time.Now()
		term.began.Store(new(now.Add(-time.Hour)))
		term = term.afterGap(s, firstRead{})
		if left := term.left(s, firstRead{at: now}, now); left <= 0 {
			t.Errorf("at level %d it may be fenced before the store has been asked", top)
		}
		check(t, ledger.Revoke(t.Context(), newBucket(), []ledger.Revocation{term.revocation(s)}))
		if left := term.left(s, firstRead{at: now}, now); left < ledger.FenceDelay(s.Term) != counts {
			t.Errorf("at level %d, %v are left", top, left)
		}
	}
}

func TestEachSuspicionOfAHostCountsThroughAStall(t *testing.T) {
	withMarkedStore(t, func(t *testing.T, etcd *kvtest.Memory, store *bucket) {
		ctx, way := t.Context(), &link{Store: etcd}
		go newJanitor(t, way, store).Run(ctx)
		h := takeLease(t, etcd, store)
		for range 3 {
			time.Sleep(20 * time.Second)
			h.renewOnce(ctx)
			check(t, h.Keep(ctx, h.renew))
		}
		if left := store.names("term/" + string(h.inc.ID) + "/returned-"); len(left) != 1 {
			t.Errorf("the store has %v", left)
		}
		died := time.Now()
		for range 2 {
			time.Sleep(8 * time.Second)
			way.cut.Store(true)
			time.Sleep(6 * time.Second)
			way.cut.Store(false)
		}
		h.untilFenced()
		wantLeaseWaitedOut(t, time.Since(died))
	})
}
