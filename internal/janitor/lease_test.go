package janitor

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// A leaseholder is a host with the default lease, which acts only when it is told to.
type leaseholder struct {
	*ledger.Enrolment
	ledger *ledger.Ledger
	inc    *ledger.Incarnation
}

func takeLease(t *testing.T, etcd kv.Store, store *bucket) leaseholder {
	ctx := t.Context()
	l := must(ledger.OpenStore(ctx, etcd))
	t.Cleanup(func() { l.Close() })
	inc := must(l.Register(ctx, ledger.Member{Name: "holder", Role: ledger.Host, Term: ledger.DefaultLease}))
	h := leaseholder{l.NewEnrolment(store, inc, 0), l, inc}
	if h.Lengthen(inc.Term); h.Term() != ledger.ShortTerm {
		t.Fatal("it has a long lease that the store does not know of")
	}
	check(t, h.Keep(ctx, h.renew))
	if h.Term() != ledger.DefaultLease {
		t.Fatalf("its lease is %v", h.Term())
	}
	return h
}

func (h leaseholder) renew(ctx context.Context) error { return h.ledger.Renew(ctx, h.inc, nil) }

func (h leaseholder) untilFenced() time.Duration {
	return (&fleet{truth: h.ledger, hosts: []*ledger.Incarnation{h.inc}}).until(0, ledger.Fenced)
}

func wantLeaseWaitedOut(t *testing.T, took time.Duration) {
	t.Helper()
	if least := ledger.FenceDelay(ledger.DefaultLease); took < least || took > least+2*time.Second {
		t.Errorf("fenced after %v", took)
	}
}

func TestALongLeaseCountsFromTheLastRenewal(t *testing.T) {
	withMarkedStore(t, func(t *testing.T, etcd *kvtest.Memory, store *bucket) {
		go newJanitor(t, etcd, store).Run(t.Context())
		h := takeLease(t, etcd, store)
		for range 2 {
			if time.Sleep(31 * time.Second); !must(h.ledger.GetMember(t.Context(), h.inc.ID)).Suspected {
				t.Error("gateways still use it")
			}
			check(t, h.Keep(t.Context(), h.renew))
		}
		wantLeaseWaitedOut(t, h.untilFenced())
	})
}

func TestAnExtensionOfALongLeaseIsWaitedOut(t *testing.T) {
	withMarkedStore(t, func(t *testing.T, etcd *kvtest.Memory, store *bucket) {
		go newJanitor(t, etcd, store).Run(t.Context())
		h := takeLease(t, etcd, store)
		time.Sleep(5500 * time.Millisecond)
		check(t, errors.Join(h.Extend(t.Context()), h.Keep(t.Context(), h.renew))) // which must leave the proof
		wantLeaseWaitedOut(t, h.untilFenced())
	})
}

func TestProofsGoOnceTheirExtensionsHaveEnded(t *testing.T) {
	withMarkedStore(t, func(t *testing.T, etcd *kvtest.Memory, store *bucket) {
		h := takeLease(t, etcd, store)
		before := store.names("term/")
		check(t, h.Extend(t.Context()))
		time.Sleep(2 * ledger.DefaultLease)
		if check(t, h.Keep(t.Context(), h.renew)); len(store.names("term/")) != len(before) {
			t.Errorf("the store has %v", store.names("term/"))
		}
	})
}

// The host that waits has the short lease, as if the setting had been lowered.
func TestARestoreOutlastsALongLeaseThatItHasForgotten(t *testing.T) {
	withMarkedStore(t, func(t *testing.T, etcd *kvtest.Memory, store *bucket) {
		ctx, backup := t.Context(), etcd.Backup()
		takeLease(t, etcd, store)
		check(t, newJanitor(t, backup, store).ledger.Guard.DeclareRestore(ctx, ""))
		_, fresh, err := enrol(t, backup, store)
		began := time.Now()
		check(t, errors.Join(err, fresh.OutlastOtherEras(ctx)))
		wantLeaseWaitedOut(t, time.Since(began))
	})
}

func TestALeaseThatWasLengthenedIsWaitedOut(t *testing.T) {
	withMarkedStore(t, func(t *testing.T, etcd *kvtest.Memory, store *bucket) {
		j := newJanitor(t, etcd, store)
		go j.Run(t.Context())
		inc, e, err := enrol(t, etcd, store)
		check(t, err)
		h := leaseholder{e, j.ledger, inc}
		time.Sleep(2 * time.Second)
		must(h.RecordLease(t.Context(), inc, ledger.DefaultLease))
		h.Lengthen(ledger.DefaultLease)
		check(t, h.Keep(t.Context(), h.renew))
		wantLeaseWaitedOut(t, h.untilFenced())
		if _, err := h.RecordLease(t.Context(), inc, ledger.DefaultLease); !errors.Is(err, ledger.ErrDead) {
			t.Errorf("a fenced host's record can be written: %v", err)
		}
	})
}

func runHostWithALongLease(p *process) {
	p.lease = ledger.ShortTerm + 2*time.Second
	runHost(p)
}

func TestInterleavingsWithLongLeases(t *testing.T) {
	total := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds && !t.Failed(); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := simulate(t, seed, []float64{0.005, 0.02, 0.05}[seed%3], nil,
				runHostWithALongLease, runHostWithALongLease, runHost, runGateway, runJanitor, runFailover, runFailover)
			for what, n := range w.counts {
				total[what] += n
			}
		})
	}
	t.Log("totals:", total)
}
