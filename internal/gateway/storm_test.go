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
	mu       sync.Mutex
	busyness policy.Busyness
	cost     time.Duration // of a group
	idleAt   time.Time
	groups   int
}

// reserve is as Host.Reserve and the Start that follows, seen from a gateway. A busy core answers late.
func (h *stormHost) reserve(mostBusy float64, lag time.Duration) error {
	delay := 2 * time.Millisecond
	h.mu.Lock()
	if h.idleAt.After(time.Now()) {
		delay += time.Duration(rand.ExpFloat64() * float64(lag))
	}
	h.mu.Unlock()
	if mostBusy > 0 && delay > slowAnswer {
		time.Sleep(slowAnswer)
		return noAnswer
	}
	time.Sleep(delay)
	h.mu.Lock()
	defer h.mu.Unlock()
	if busy := h.busyness.Level(); mostBusy > 0 && busy > mostBusy {
		return tooBusy(busy)
	}
	h.busyness.Admit(api.Rush(16, 1))
	h.busyness.Starting(api.Rush(16, 1))
	if now := time.Now(); h.idleAt.Before(now) {
		h.idleAt = now
	}
	h.idleAt, h.groups = h.idleAt.Add(h.cost), h.groups+1
	time.AfterFunc(time.Until(h.idleAt), func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.busyness.Starting(-api.Rush(16, 1))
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

// storm places five groups for each of 400 hosts at once. It returns when the last had started, over the least that this could be.
func storm(t *testing.T, lag time.Duration) (overLeast float64, most int, offers float64) {
	const hostCount, gateways, groups = 400, 6, 2000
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
				c := p.choose(seen, wish{count: 16, parent: fmt.Sprint(rand.Int()), home: seen[rand.N(hostCount)].ID, packs: 2})
				for {
					host, mostBusy := c.offer()
					err := hosts[host.ID].reserve(mostBusy, lag)
					mu.Lock()
					offers++
					mu.Unlock()
					if err == nil {
						return
					}
					c.declined(err.(tooBusy))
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

func TestAStormIsSpreadEvenly(t *testing.T) {
	for _, v := range [][3]float64{{0,1.15,0},{0,1.15,1},{0.6,1.15,1},{0.8,1.15,1},{1,1.15,1},{0.8,1.05,1},{0,1.05,1}} { FLOOR, TOL, policy.ON = v[0], v[1], v[2]; t.Log(v); one(t) }
}
func one(t *testing.T) {
	for _, lag := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond, 150 * time.Millisecond} {
		var overs []float64
		var mosts []int
		var offers float64
		for range 5 {
			synctest.Test(t, func(t *testing.T) {
				over, most, o := storm(t, lag)
				overs, mosts, offers = append(overs, over), append(mosts, most), o
			})
		}
		t.Logf("%v: %.2f %v %.1f", lag, overs, mosts, offers)
	}
}
