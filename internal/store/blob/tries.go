package blob

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
)

// A dead machine sends no reset, so a slow try and a lost one look alike. A call therefore starts a second try
// elsewhere once the first is late by recent standards, and takes whichever answers.
//
// A busy store also serves the tries that were given up. So a call never gives up its first, which keeps its place in the
// queue. Later reads, and later writes once it is silent, knock before they ask for much. From the third on they are repeats, which take turns.
const (
	// CallTimeout is how long a call may be silent. It outlasts the store's own failover, which took up to 33 s on Ceph.
	// All timeouts count from when a byte or the queue last moved, so that nothing fails for its size, a slow link or a busy store.
	CallTimeout = 2 * time.Minute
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

	// repeatPoll is how often a call asks whether it may send a repeat.
	repeatPoll = 200 * time.Millisecond
	// leastKnocked is the size from which a request costs the store more than a knock does.
	leastKnocked = 16 << 10

	// A try is late at lateFactor times the recent mean. Each success earns a tenth of a hedge, so that hedging
	// cannot add much to the load of a store that is slow for everybody. A large request pays the square of its
	// size in units: its second try ends on the same disks, and a slow one would drown. A hedge that wins is free,
	// and so is one that fails, or an outage would leave none for an endpoint that stays silent after it.
	lateFactor  = 4
	hedgeIncome = 0.1
	maxHedges   = 64
)

var errSilent = fmt.Errorf("the store has not answered for %v: %w", CallTimeout, context.DeadlineExceeded)

// IsSilent reports whether a call has failed for CallTimeout, and not for its caller's deadline.
func IsSilent(err error) bool { return errors.Is(err, errSilent) }

// pace learns how long one kind of request takes.
type pace struct {
	floor time.Duration // nothing sooner is late
	// reads says that a program waits for each request.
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

// An attempt is one try of a call.
type attempt struct {
	endpoint *endpoint
	paid     float64
	began    time.Time
	limit    time.Duration // on its silence
	brief    bool          // it has only searchTimeout
	repeat   bool
	overdue  atomic.Bool // it has reached its limit
	// onOverdue, if it is set, is called at the limit, and the try goes on.
	onOverdue func()
}

// send makes one request. Only a read's bytes show that the store is at work, as any kernel takes those of a write.
func (a *attempt) send(ctx context.Context, reads bool, request func(context.Context) error) error {
	sent, progress, queue := time.Now(), NewProgress(), &a.endpoint.queue
	if reads {
		progress.OnMove = func(_, _ time.Duration) { queue.noteAnswer(sent) }
	}
	ctx, cancel := context.WithCancelCause(progress.Watch(ctx))
	defer cancel(nil)
	go afterSilence(ctx, a.limit, func() time.Duration { return min(progress.Silence(), queue.silence(sent)) }, func() {
		if a.overdue.Store(true); a.onOverdue != nil {
			a.onOverdue()
		} else {
			cancel(context.DeadlineExceeded)
		}
	})
	err := request(ctx)
	if ctx.Err() == nil && (err == nil || isFinal(err)) {
		queue.noteAnswer(sent)
	}
	return err
}

// call runs try, which moves about size bytes and is safe to repeat, until the store answers. At most two run at once, beside a first that is overdue.
// One endpoint may be broken in any way, so a refusal is the answer only once each of the others has refused too, or is away.
func call[T any](ctx context.Context, es *endpoints, p *pace, size int64, try func(context.Context, *minio.Core) (T, error)) (T, error) {
	return callKnocking(ctx, es, p, size, nil, try)
}

// callKnocking is call with a knock: a request that waits in the same queue as try, and costs the store next to nothing.
func callKnocking[T any](ctx context.Context, es *endpoints, p *pace, size int64, knock func(context.Context, *minio.Core), try func(context.Context, *minio.Core) (T, error)) (T, error) {
	began, progress := time.Now(), NewProgress()
	silence := func() time.Duration { return min(progress.Silence(), es.silence(began)) }
	ctx, cancel := context.WithCancelCause(progress.Watch(ctx))
	defer cancel(nil)
	if isProbe(ctx) {
		go afterSilence(ctx, ProbeTimeout, silence, func() { cancel(context.DeadlineExceeded) })
	} else {
		go afterSilence(ctx, CallTimeout, silence, func() { cancel(errSilent) })
	}
	type outcome struct {
		*attempt
		value T
		err   error
	}
	var (
		none      T
		last      *endpoint
		patient   *attempt // the try that waits as long as a slow store may need
		lastErr   error
		searching bool
		sent      int
		wasSilent bool // some try has been, for its whole limit
		tried     = map[*endpoint]time.Time{}
		refusal   *outcome
		refused   = map[*endpoint]bool{}
		denied    = map[*endpoint]bool{} // of those, the ones that lack the object or have other bytes
		failed    = map[*endpoint]int{}
		units     = time.Duration(1 + size/sizeUnit)
		cost      = min(float64(units*units), maxHedges)
		timeout   = tryTimeout
		backoff   = minBackoff
		running   = map[*attempt]bool{}
		ended     = make(chan *outcome, 4) // the first try may have two
		next      = time.NewTimer(0)
	)
	defer next.Stop()
	for {
		select {
		case <-ctx.Done():
			err := ctx.Err()
			if cause := context.Cause(ctx); errors.Is(cause, context.DeadlineExceeded) {
				err = cause
			}
			if lastErr != nil {
				return none, fmt.Errorf("%w; the last try: %s", err, lastErr.Error())
			}
			return none, err

		case <-next.C:
			if len(running) > 1 || sent > 0 && size >= leastKnocked && isRenamed(ctx) { // it would only queue at the same disks
				continue
			}
			if queue := p.throttle.current(); queue != nil && len(running) == 0 && !isProbe(ctx) { // hedges have their own bound
				holdRename(ctx, !wasSilent) // a silent try goes on meanwhile
				if queue.await(ctx, !IsOptional(ctx) && (p.reads || size < leastWindowed)); ctx.Err() != nil {
					continue
				}
			}
			holdRename(ctx, false)
			// A read that is both silent and late has probably been lost, and does not wait for a hedge to be earned.
			a, late := &attempt{began: time.Now()}, p.late()*units
			var beside *attempt
			for beside = range running {
				searching = searching || silence() >= muteAfter && es.mute(beside.endpoint)
			}
			searches := searching && beside != nil && silence() >= searchTimeout
			if lost := p.reads && silence() >= max(tryTimeout, late); beside != nil && !lost && !searches {
				if !p.spend(cost) {
					next.Reset(late)
					continue
				}
				a.paid = cost
			}
			if searches {
				a.endpoint = es.search(tried, refused)
			} else {
				ruledOut := maps.Clone(refused)
				if beside != nil {
					ruledOut[beside.endpoint] = true
				}
				a.endpoint = es.pick(last, ruledOut)
			}
			if a.repeat = wasSilent && sent >= 2 && refusal == nil; a.repeat && !es.beginRepeat(a.endpoint, a.began) {
				p.spend(-a.paid)
				next.Reset(rand.N(repeatPoll))
				continue
			}
			last, a.limit = a.endpoint, p.patience(timeout)*units
			switch {
			case searches && !beside.brief && es.mute(last):
				a.limit, a.brief = searchTimeout, true
			case p.reads && running[patient]:
				a.limit = max(timeout, late)
			default:
				patient = a
			}
			running[a], tried[last] = true, a.began
			if sent++; sent == 1 {
				a.onOverdue = func() { ended <- &outcome{attempt: a, err: context.DeadlineExceeded} }
			}
			knocks := knock != nil && size >= leastKnocked && (wasSilent || beside != nil && (p.reads || a.paid == 0))
			go func() {
				o := &outcome{attempt: a}
				if knocks {
					o.err = a.send(ctx, false, func(ctx context.Context) error {
						knock(ctx, a.endpoint.client)
						return context.Cause(ctx)
					})
				}
				if o.err == nil {
					o.err = a.send(ctx, p.reads, func(ctx context.Context) (err error) {
						o.value, err = try(ctx, a.endpoint.client)
						return err
					})
				}
				ended <- o
			}()
			next.Reset(late)

		case a := <-ended:
			delete(running, a.attempt)
			if wasSilent = wasSilent || a.overdue.Load(); a.repeat {
				es.endRepeat(a.endpoint, a.began, a.err == nil || isFinal(a.err))
			}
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
				holdRename(ctx, !wasSilent && len(running) == 0)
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
