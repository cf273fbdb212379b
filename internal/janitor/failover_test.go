package janitor

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// link is a way to etcd that can be cut.
type link struct {
	kv.Store
	cut atomic.Bool
	// full has it refuse writes, as etcd does under its alarm.
	full atomic.Bool
}

func (l *link) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	if l.cut.Load() {
		<-ctx.Done()
		return kv.Result{}, ctx.Err()
	}
	if l.full.Load() && writes(txn) {
		return kv.Result{}, errors.New("database space exceeded")
	}
	return l.Store.Txn(ctx, txn)
}

func writes(txn kv.Txn) bool {
	return slices.ContainsFunc(txn.Then, func(op kv.Op) bool { return op.Kind == kv.KindPut || op.Txn != nil && writes(*op.Txn) })
}

// fleet is a running janitor and up to five renewing hosts, on a fake clock.
type fleet struct {
	truth *ledger.Ledger
	links []*link // the hosts', then the janitor's
	hosts []*ledger.Incarnation
}

func runFleet(t *testing.T, hosts int, test func(*testing.T, *fleet)) {
	bubble.Test(t, func(t *testing.T) {
		etcd, ctx := kvtest.New(), t.Context()
		f := &fleet{truth: must(ledger.OpenStore(ctx, etcd)), links: []*link{{Store: etcd}, {Store: etcd}, {Store: etcd}, {Store: etcd}, {Store: etcd}, {Store: etcd}}[:hosts+1]}
		for i, name := range []string{"a", "b", "c", "d", "e"}[:hosts] {
			l := must(ledger.OpenStore(ctx, f.links[i]))
			inc := must(l.Register(ctx, ledger.Member{Name: name, Role: ledger.Host}))
			f.hosts = append(f.hosts, inc)
			go func() {
				for ctx.Err() == nil && !errors.Is(l.Renew(ctx, inc, nil), ledger.ErrDead) {
					time.Sleep(ledger.RenewInterval)
				}
			}()
		}
		t.Cleanup(func() { time.Sleep(time.Minute) })
		j := newJanitor(t, f.links[hosts], newBucket())
		j.config.Capacity = 1 << 40
		go j.Run(ctx)
		time.Sleep(5300 * time.Millisecond)
		test(t, f)
	})
}

func (f *fleet) cut(cut bool, which ...int) {
	for _, i := range which {
		f.links[i].cut.Store(cut)
	}
}

func (f *fleet) state(i int) ledger.State {
	return must(f.truth.GetMember(context.Background(), f.hosts[i].ID)).State
}

func (f *fleet) until(i int, state ledger.State) time.Duration {
	began := time.Now()
	for f.state(i) != state && time.Since(began) < 8*time.Minute {
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(began)
}

func TestDeadHostIsFencedInTime(t *testing.T) {
	runFleet(t, 3, func(t *testing.T, f *fleet) {
		must(f.truth.Uploads.OpenUpload(t.Context(), f.hosts[0]))
		f.cut(true, 0)
		marked := f.until(0, ledger.Dead)
		waited := f.until(0, ledger.Fenced)
		t.Logf("marked after %v, fenced %v later", marked, waited)
		if waited <= ledger.ShortTerm || marked+waited > 17*time.Second || f.state(1) != ledger.Live {
			t.Fail()
		}
		if must(f.truth.Count(t.Context())).Uploads != 0 {
			t.Error("its upload is still open")
		}
	})
}

func TestDeathDuringAnElectionIsFencedInTime(t *testing.T) {
	runFleet(t, 3, func(t *testing.T, f *fleet) {
		f.cut(true, 0, 1, 2, 3)
		time.Sleep(2500 * time.Millisecond)
		f.cut(false, 1, 2, 3)
		if took := 2500*time.Millisecond + f.until(0, ledger.Fenced); took > 20*time.Second {
			t.Errorf("fenced after %v", took)
		}
	})
}

func TestLosingEtcdLosesNoHost(t *testing.T) {
	for name, cut := range map[string][]int{"for everybody": {0, 1, 2, 3}, "for the hosts": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 3, func(t *testing.T, f *fleet) {
				f.cut(true, cut...)
				time.Sleep(time.Minute)
				f.cut(false, 3, 0)
				time.Sleep(20 * time.Second)
				f.cut(false, 1)
				// The third is really gone.
				if took := f.until(2, ledger.Fenced); took > time.Minute || f.state(0) != ledger.Live || f.state(1) != ledger.Live {
					t.Errorf("%v, %v, and the third fenced after %v", f.state(0), f.state(1), took)
				}
			})
		})
	}
}

func TestAHostThatCameBackFromAnOutageIsNoLongerSpared(t *testing.T) {
	for name, cut := range map[string][]int{"for everybody": {0, 1, 2, 3}, "for the hosts": {0, 1, 2}, "for the janitor": {3}} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 3, func(t *testing.T, f *fleet) {
				f.cut(true, cut...)
				time.Sleep(time.Minute)
				f.cut(false, cut...)
				time.Sleep(12 * time.Second)
				f.cut(true, 0)
				if took := f.until(0, ledger.Fenced); took > 17*time.Second || f.state(1) != ledger.Live {
					t.Errorf("fenced after %v, and another is %v", took, f.state(1))
				}
			})
		})
	}
}

func TestOverloadedEtcdLosesNoHost(t *testing.T) {
	runFleet(t, 5, func(t *testing.T, f *fleet) {
		// The janitor and one host get through at once, three late, and one not at all.
		f.cut(true, 0)
		for range 6 {
			f.cut(true, 1, 2, 3)
			time.Sleep(3 * time.Second)
			f.cut(false, 1, 2, 3)
			time.Sleep(2500 * time.Millisecond)
		}
		if f.state(0) != ledger.Live {
			t.Error("the latest host was given up")
		}
		if took := f.until(0, ledger.Fenced); took > 30*time.Second {
			t.Errorf("once etcd was well again, fencing took %v", took)
		}
	})
}

// One slow moment of etcd once spared a dead host for eleven seconds.
func TestAHiccupDelaysFailoverOnlyForAsLongAsItLasts(t *testing.T) {
	const hiccup = 2500 * time.Millisecond
	for after := time.Duration(0); after < 4*time.Second; after += 700 * time.Millisecond {
		runFleet(t, 5, func(t *testing.T, f *fleet) {
			began := time.Now()
			f.cut(true, 0)
			time.Sleep(after)
			f.cut(true, 1, 2, 3)
			time.Sleep(hiccup)
			f.cut(false, 1, 2, 3)
			f.until(0, ledger.Fenced)
			if took := time.Since(began); took > 17*time.Second || f.state(1) != ledger.Live {
				t.Errorf("with a hiccup after %v it was fenced after %v", after, took)
			}
			t.Logf("hiccup after %v: fenced after %v", after, time.Since(began))
		})
	}
}

// The janitor is the first to find that there is room again.
// A long lease has run out by the end of such a time, so a suspect would be fenced before it could renew.
func TestAnEtcdThatOnlyReadsLosesNoLoneHostWithALongLease(t *testing.T) {
	runFleet(t, 0, func(t *testing.T, f *fleet) {
		f.hosts = append(f.hosts, must(f.truth.Register(t.Context(), ledger.Member{Name: "a", Role: ledger.Host, Term: ledger.DefaultLease})))
		time.Sleep(time.Second)
		f.links[0].full.Store(true)
		time.Sleep(time.Minute)
		f.links[0].full.Store(false)
		time.Sleep(10 * time.Second)
		if state := f.state(0); state != ledger.Live {
			t.Errorf("it is %v", state)
		}
	})
}

func TestAHostWhoseSuccessorRenewsIsNotSpared(t *testing.T) {
	runFleet(t, 3, func(t *testing.T, f *fleet) {
		f.cut(true, 0, 1, 2)
		time.Sleep(time.Minute)
		f.cut(false, 2)
		time.Sleep(6 * time.Second)
		next := must(f.truth.Register(t.Context(), ledger.Member{Name: "a", Role: ledger.Host}))
		go func() {
			for t.Context().Err() == nil && f.truth.Renew(t.Context(), next, nil) == nil {
				time.Sleep(ledger.RenewInterval)
			}
		}()
		if took := f.until(0, ledger.Fenced); took > 10*time.Second || f.state(1) != ledger.Live {
			t.Errorf("it is fenced after %v, and another is %v", took, f.state(1))
		}
	})
}

func TestAnEtcdThatOnlyReadsLosesNoHost(t *testing.T) {
	for _, hosts := range []int{1, 3} {
		runFleet(t, hosts, func(t *testing.T, f *fleet) {
			for _, l := range f.links {
				l.full.Store(true)
			}
			time.Sleep(20 * time.Second)
			for _, l := range slices.Backward(f.links) {
				l.full.Store(false)
				time.Sleep(time.Second)
			}
			time.Sleep(time.Minute)
			if f.state(0) != ledger.Live {
				t.Errorf("the first of %d is %v", hosts, f.state(0))
			}
		})
	}
}
