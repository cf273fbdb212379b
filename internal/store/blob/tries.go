package blob

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/singleflight"
)

// A dead machine sends no reset, so a slow try and a lost one look alike. A call therefore starts a second try
// elsewhere once the first is late by recent standards, and takes whichever answers.
const (
	// Timeouts count from the last byte that moved, so that nothing fails for being large or for a slow link.
	// callTimeout outlasts the store's own failover, which took up to 33 s on Ceph.
	callTimeout = 2 * time.Minute
	// tryTimeout is for the first try of a small request. It doubles, so that a slow store is still usable.
	tryTimeout    = 2 * time.Second
	maxTryTimeout = 30 * time.Second
	slowestLife   = 30 * time.Second
	// sizeUnit is how many bytes count for as much time as the request itself.
	sizeUnit = 1 << 20

	minBackoff = 10 * time.Millisecond
	maxBackoff = 2 * time.Second
	// endpointRest is how long an endpoint that failed, or was overtaken, is passed over.
	endpointRest = 5 * time.Second
	// awayAfter is how many of a call's tries an endpoint must fail before another's refusal is believed without it.
	awayAfter = 3

	// After an outage timeouts are long, and any try may be one that is never answered. So once a call has not moved for muteAfter,
	// and the endpoint that it waits for has answered nobody for as long, it searches: its second try goes to each endpoint in
	// turn, and gets only searchTimeout at one that is as mute. A store that is only slow answers somebody.
	muteAfter, searchTimeout = 10 * time.Second, 3 * time.Second

	// A try is late at lateFactor times the recent mean. Each success earns a tenth of a hedge, so that hedging
	// cannot add much to the load of a store that is slow for everybody. A large request pays the square of its
	// size in units: its second try ends on the same disks, and a slow one would drown. A hedge that wins is free,
	// and so is one that fails, or an outage would leave none for an endpoint that stays silent after it.
	lateFactor  = 4
	hedgeIncome = 0.1
	maxHedges   = 64
)

var errSilent = fmt.Errorf("the store has not answered for %v: %w", callTimeout, context.DeadlineExceeded)

type endpoint struct {
	client  *minio.Core
	pinging singleflight.Group
	// These are guarded by endpoints.mu.
	resting  time.Time // until when; zero for an endpoint in good standing
	answered time.Time
}

type endpoints struct {
	mu  sync.Mutex
	all []*endpoint
	// ping, if it is set, reports whether an endpoint answers a read that moves no data.
	ping func(context.Context, *minio.Core) bool
}

// pick returns an endpoint at random from those that are not ruled out, avoiding last and those at rest if it can.
// One whose rest is over gets a single request, and rests on unless it answers.
func (es *endpoints) pick(last *endpoint, ruledOut map[*endpoint]bool) *endpoint {
	es.mu.Lock()
	defer es.mu.Unlock()
	now, fallback := time.Now(), last
	for _, i := range rand.Perm(len(es.all)) {
		switch e := es.all[i]; {
		case e == last || ruledOut[e]:
		case e.resting.IsZero():
			return e
		case e.resting.Before(now):
			e.resting = now.Add(endpointRest)
			return e
		default:
			fallback = e
		}
	}
	return fallback
}

func (es *endpoints) judge(e *endpoint, answered bool) {
	es.mu.Lock()
	defer es.mu.Unlock()
	if e.resting = (time.Time{}); !answered {
		e.resting = time.Now().Add(endpointRest)
	} else {
		e.answered = time.Now()
	}
}

func (es *endpoints) silence(e *endpoint) time.Duration {
	es.mu.Lock()
	defer es.mu.Unlock()
	return time.Since(e.answered)
}

func (es *endpoints) mute(e *endpoint) bool { return es.silence(e) >= muteAfter }

// search returns the endpoint that was tried longest ago, of those that have not refused. One that is not mute comes first.
func (es *endpoints) search(tried map[*endpoint]time.Time, refused map[*endpoint]bool) *endpoint {
	left := slices.DeleteFunc(slices.Clone(es.all), func(e *endpoint) bool { return refused[e] })
	if heard := slices.DeleteFunc(slices.Clone(left), es.mute); len(heard) > 0 {
		left = heard
	}
	return slices.MinFunc(left, func(a, b *endpoint) int { return tried[a].Compare(tried[b]) })
}

// pace learns how long one kind of request takes.
type pace struct {
	floor time.Duration // nothing sooner is late
	// reads says that a program waits for each request, so that one which seems lost is repeated without a hedge.
	reads    bool
	throttle throttle

	mu     sync.Mutex
	mean   time.Duration
	hedges float64
	// slowest is the longest that a try has lately taken to succeed, as of slowestAt.
	slowest   time.Duration
	slowestAt time.Time
}

func newPace(floor time.Duration) *pace { return &pace{floor: floor, hedges: maxHedges} }

func newReadPace() *pace {
	p := newPace(30 * time.Millisecond)
	p.reads = true
	return p
}

func (p *pace) observe(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A stall is capped, or one would put off hedging just when it is needed.
	p.mean += (min(d, 2*max(p.floor, lateFactor*p.mean)) - p.mean) / 16
	p.hedges = min(p.hedges+hedgeIncome, maxHedges)
	if d > p.slowest || time.Since(p.slowestAt) > slowestLife {
		p.slowest, p.slowestAt = d, time.Now()
	}
}

// patience is how long a try may take. Giving up on one that the store is still working on only adds another.
func (p *pace) patience(least time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.slowestAt) > slowestLife {
		return least
	}
	return min(max(least, lateFactor*p.slowest), maxTryTimeout)
}

func (p *pace) late() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(p.floor, lateFactor*p.mean)
}

// spend takes cost from the hedges, if they have it. A negative cost gives it back.
func (p *pace) spend(cost float64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hedges < cost {
		return false
	}
	p.hedges = min(p.hedges-cost, maxHedges)
	return true
}

// call runs try, which moves about size bytes and is safe to repeat, until the store answers. At most two run at once.
// One endpoint may be broken in any way, so a refusal is the answer only once each of the others has refused too, or is away.
func call[T any](ctx context.Context, es *endpoints, p *pace, size int64, try func(context.Context, *minio.Core) (T, error)) (T, error) {
	ctx, cancel := untilSilent(ctx, callTimeout, errSilent, nil)
	defer cancel()
	progress := NewProgress()
	ctx = progress.Watch(ctx)
	type attempt struct {
		endpoint *endpoint
		paid     float64
		began    time.Time
		brief    bool // it has only searchTimeout
		value    T
		err      error
	}
	var (
		none      T
		last      *endpoint
		patient   *attempt // the try that waits as long as a slow store may need
		lastErr   error
		searching bool
		tried     = map[*endpoint]time.Time{}
		refusal   *attempt
		refused   = map[*endpoint]bool{}
		denied    = map[*endpoint]bool{} // of those, the ones that lack the object or have other bytes
		failed    = map[*endpoint]int{}
		units     = time.Duration(1 + size/sizeUnit)
		cost      = min(float64(units*units), maxHedges)
		timeout   = tryTimeout
		backoff   = minBackoff
		running   = map[*attempt]bool{}
		ended     = make(chan *attempt, 2)
		next      = time.NewTimer(0)
	)
	defer next.Stop()
	for {
		select {
		case <-ctx.Done():
			err := ctx.Err()
			if context.Cause(ctx) == errSilent {
				err = errSilent
			}
			if lastErr != nil {
				return none, fmt.Errorf("%w; the last try: %s", err, lastErr.Error())
			}
			return none, err

		case <-next.C:
			if len(running) > 1 {
				continue
			}
			if queue := p.throttle.current(); queue != nil && len(running) == 0 && ctx.Value(unthrottledKey{}) == nil { // hedges have their own bound
				if queue.await(ctx, !IsOptional(ctx) && (p.reads || size < leastWindowed)); ctx.Err() != nil {
					continue
				}
			}
			// A read that is both silent and late has probably been lost, and does not wait for a hedge to be earned.
			a, late := &attempt{began: time.Now()}, p.late()*units
			var beside *attempt
			for beside = range running {
				searching = searching || progress.Silence() >= muteAfter && es.mute(beside.endpoint)
			}
			searches := searching && beside != nil && progress.Silence() >= searchTimeout
			if lost := p.reads && progress.Silence() >= max(tryTimeout, late); beside != nil && !lost && !searches {
				if !p.spend(cost) {
					next.Reset(late)
					continue
				}
				a.paid = cost
			}
			if searches {
				last = es.search(tried, refused)
			} else {
				ruledOut := maps.Clone(refused)
				if beside != nil {
					ruledOut[beside.endpoint] = true
				}
				last = es.pick(last, ruledOut)
			}
			limit := p.patience(timeout) * units
			switch {
			case searches && !beside.brief && es.mute(last):
				limit, a.brief = searchTimeout, true
			case p.reads && running[patient]:
				limit = max(timeout, late)
			default:
				patient = a
			}
			a.endpoint, running[a], tried[last] = last, true, a.began
			var grace func(context.Context, *Progress)
			// A lone endpoint may be a balancer, whose answers say nothing of the server that has this try.
			if p.reads && len(es.all) > 1 && es.ping != nil {
				most := maxTryTimeout + progress.Silence()
				if a == patient {
					most = callTimeout
				}
				grace = func(ctx context.Context, try *Progress) { es.whileQueued(ctx, a.endpoint, try, most) }
			}
			go func() {
				ctx, cancel := untilSilent(ctx, limit, context.DeadlineExceeded, grace)
				defer cancel()
				a.value, a.err = try(ctx, a.endpoint.client)
				ended <- a
			}()
			next.Reset(late)

		case a := <-ended:
			delete(running, a)
			p.throttle.note(a.began, a.err)
			if a.err == nil {
				for e := range refused {
					es.judge(e, false)
				}
				for other := range running {
					if other.began.Before(a.began) {
						es.judge(other.endpoint, false)
						p.spend(-a.paid)
					}
				}
				es.judge(a.endpoint, true)
				p.observe(time.Since(a.began) / units)
				return a.value, nil
			}
			if ctx.Err() != nil {
				continue
			}
			if isFinal(a.err) {
				es.judge(a.endpoint, true)
				p.observe(time.Since(a.began) / units)
				next.Reset(0)
				if isAboutObject(a.err) && ctx.Value(checkKey{}) == nil {
					return a.value, a.err // a probe must not wait for an endpoint that is silent
				} else if isAboutObject(a.err) {
					denied[a.endpoint] = true
				}
				if refused[a.endpoint] = true; refusal == nil || !isAboutObject(refusal.err) {
					refusal = a
				}
			} else {
				failed[a.endpoint]++
				p.spend(-a.paid)
				es.judge(a.endpoint, false)
				next.Reset(rand.N(backoff))
				lastErr, timeout, backoff = a.err, min(2*timeout, maxTryTimeout), min(2*backoff, maxBackoff)
			}
			if refusal != nil && !slices.ContainsFunc(es.all, func(e *endpoint) bool { return !refused[e] && failed[e] < awayAfter }) {
				if isAboutObject(refusal.err) && len(denied) < len(es.all) {
					return none, fmt.Errorf("%d of the store's %d endpoints do not answer, and another says: %s", len(es.all)-len(denied), len(es.all), refusal.err.Error())
				}
				return refusal.value, refusal.err
			}
		}
	}
}
