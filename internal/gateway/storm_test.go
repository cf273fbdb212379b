package gateway

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/policy"
	"github.com/forkyard/forkyard/internal/ledger"
)

// A stormHost has one core, on which it starts groups in turn.
type stormHost struct {
	mu               sync.Mutex
	busyness         policy.Busyness
	cost             time.Duration // of a group
	idleAt           time.Time
	groups, starting int
}

// reserve is as Host.Reserve and the Start that follows, seen from a gateway. A busy core answers late.
func (h *stormHost) reserve(on terms, lag time.Duration) error {
	delay := 2 * time.Millisecond
	h.mu.Lock()
	if h.idleAt.After(time.Now()) {
		delay += time.Duration(rand.ExpFloat64() * float64(lag))
	}
	h.mu.Unlock()
	if on.mostBusy > 0 && delay > slowAnswer {
		time.Sleep(slowAnswer)
		return tooBusy(slowBusy * on.mostBusy)
	}
	time.Sleep(delay)
	h.mu.Lock()
	defer h.mu.Unlock()
	if busy := h.busyness.Level(); on.mostBusy > 0 && busy > on.mostBusy || on.unlessBehind && api.IsBehind(h.starting, 1) {
		return tooBusy(busy)
	}
	h.busyness.Admit(api.Rush(16, 1))
	h.starting += 16
	if now := time.Now(); h.idleAt.Before(now) {
		h.idleAt = now
	}
	h.idleAt, h.groups = h.idleAt.Add(h.cost), h.groups+1
	time.AfterFunc(time.Until(h.idleAt), func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.starting -= 16
	})
	return nil
}

func (h *stormHost) note(elapsed time.Duration) (busy float64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	runnable := 0.0
	if h.idleAt.After(time.Now()) {
		runnable = 3
	}
	h.busyness.Note(runnable, elapsed)
	return h.busyness.Level()
}

// storm places five groups for each host at once. It returns when the last had started, over the least that this could be.
func storm(t *testing.T, lag time.Duration) (overLeast float64, most int, offers float64) {
	const hostCount, gateways, groups = 200, 6, 1002
	hosts, view, rate := map[ledger.IncarnationID]*stormHost{}, []ledger.Status{}, 0.0
	for i := range hostCount {
		slowness := math.Exp(0.12 * rand.NormFloat64())
		id := ledger.IncarnationID(fmt.Sprint(i))
		hosts[id] = &stormHost{cost: time.Duration(slowness * float64(700*time.Millisecond))}
		rate += 1 / hosts[id].cost.Seconds()
		reported := uint64(1000 * slowness * math.Exp(0.2*rand.NormFloat64()))
		view = append(view, ledger.Status{ID: id, Beat: 1, Load: &api.Load{MemoryLimit: 4 << 30, Slowness: reported, Busy: hosts[id].note(time.Hour)}})
		view[i].Cores = 1
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var mu sync.Mutex
	go func() {
		for tick := 1; sleep(ctx, 50*time.Millisecond) == nil; tick++ {
			mu.Lock()
			next := slices.Clone(view)
			for i, s := range next {
				if busy := hosts[s.ID].note(50 * time.Millisecond); tick%20 == 0 {
					next[i].Beat, next[i].Load = s.Beat+1, &api.Load{MemoryLimit: 4 << 30, Slowness: s.Load.Slowness, Busy: busy}
				}
			}
			view = next
			mu.Unlock()
		}
	}()
	began := time.Now()
	var all sync.WaitGroup
	for range gateways {
		p := newPlacer()
		for range groups / gateways {
			all.Go(func() {
				time.Sleep(rand.N(200 * time.Millisecond))
				mu.Lock()
				seen := view
				mu.Unlock()
				w := wish{count: 16, parent: fmt.Sprint(rand.Int()), home: seen[rand.N(hostCount)].ID, packs: 2, askUntil: began.Add(mostAsking)}
				if err := p.choose(seen, w).settle(ctx, terms{}, func(host ledger.Status, on terms) error {
					mu.Lock()
					offers++
					mu.Unlock()
					return hosts[host.ID].reserve(on, lag)
				}); err != nil {
					t.Error(err)
				}
			})
		}
	}
	all.Wait()
	var last time.Duration
	for _, h := range hosts {
		last, most = max(last, h.idleAt.Sub(began)), max(most, h.groups)
	}
	time.Sleep(last)
	return last.Seconds() * rate / groups, most, offers / groups
}

// Without asking again it took twice the least, or more (journal/storm-placement.md).
func TestAStormIsSpreadByHowSoonHostsAreReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		overLeast, most, offers := storm(t, 50*time.Millisecond)
		t.Logf("it took %.2f times the least; the busiest host got %d groups; a group made %.1f offers", overLeast, most, offers)
		if overLeast > 1.7 || offers > 15 {
			t.Fail()
		}
	})
}

func TestAGroupStopsAskingWhenAllHostsStayBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		err := newPlacer().choose(fleetOf(5), wish{count: 16, askUntil: began.Add(time.Second)}).settle(t.Context(), terms{}, func(_ ledger.Status, on terms) error {
			if on.unlessBehind {
				return tooBusy(9)
			}
			return nil
		})
		if took := time.Since(began); err != nil || took < time.Second || took > time.Second+2*askAgain {
			t.Errorf("after %v: %v", took, err)
		}
	})
}
