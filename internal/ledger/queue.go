package ledger

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// While all lanes are busy, changes queue and then share a transaction, each
// nested with its own guards.
const (
	maxLanes = 4
	// maxBatch leaves room for the lane's put, which goes with the hints, and for a witness.
	maxBatch = kv.MaxNested - 1 - witnessOps
	// maxBytes stays well under etcd's default request size of 1.5 MiB.
	maxBytes = 1 << 20
)

// Renewals wait in etcd's log behind everybody's commits. So that a thousand
// hosts pausing at once do not freeze each other, a member keeps only a window of
// bytes in flight, which grows while etcd is quick and shrinks when it is not.
// The smallest windows of a thousand hosts are still seconds of log, so a member
// whose batches stay slow also rests between them. Gateways are few, and do neither.
const (
	minWindow = 8 << 10
	// congested is how much longer than its fastest a batch may take.
	congested = 100 * time.Millisecond
	// restEach, for each member, is the longest rest: time for all to send their smallest window.
	// So a small cluster, whose etcd is slow for other reasons, hardly rests at all.
	restEach = 4 * time.Millisecond
)

// A request is a change on its way.
type request struct {
	*change
	ctx  context.Context
	done chan struct{}
	// then, if set, is called once done is closed, with no lock held.
	then func()
	// batch is what it was sent with, under lanes.mu.
	batch []*request
	// alone keeps it out of others' bundles, and bundled says that it is in one. They are under groupWrites.mu.
	alone, bundled bool
	// Set before done is closed.
	rev int64
	err error
}

type lanes struct {
	// mayWrite is WriteOnlyIf's, or nil.
	mayWrite func() error

	name string
	// members is how many the last view of them had.
	members atomic.Int64

	mu    sync.Mutex
	queue []*request
	// riders join the queue with the next request.
	riders []*request
	idle   []*lane
	busy   int

	// window is zero for no limit, and flying counts against it.
	window, flying int
	fastest        time.Duration
	// slow is when a batch last was. rest is how long to wait after the next, and rested when the present wait ends.
	slow, rested time.Time
	rest         time.Duration
}

// apply makes c exactly once or not at all, and returns the revision.
func (conn *connection) apply(ctx context.Context, c *change) (int64, error) {
	if ctx.Value(unhurriedKey{}) != nil {
		return conn.ride(ctx, c)
	}
	requests := conn.submit(ctx, c)
	return conn.wait(requests[0])
}

// riderWait is how long an unhurried change waits for another's transaction.
const riderWait = 500 * time.Millisecond

type unhurriedKey struct{}

// Unhurried is for an OpenUpload that nobody waits for. It then shares the process's next transaction, if that comes soon.
func Unhurried(ctx context.Context) context.Context {
	return context.WithValue(ctx, unhurriedKey{}, true)
}

func (conn *connection) ride(ctx context.Context, c *change) (int64, error) {
	c.bytes = 0 // it must not fill a window, and so go alone
	q, r := &conn.lanes, &request{change: c, ctx: ctx, done: make(chan struct{})}
	q.mu.Lock()
	q.riders = append(q.riders, r)
	q.mu.Unlock()
	timer := time.AfterFunc(riderWait, func() { conn.enqueue(nil) })
	defer timer.Stop()
	return conn.wait(r)
}

// applyEach is apply for many changes that have nothing to do with each other.
func (conn *connection) applyEach(ctx context.Context, changes []*change) []error {
	errs := make([]error, len(changes))
	for i, r := range conn.submit(ctx, changes...) {
		_, errs[i] = conn.wait(r)
	}
	return errs
}

func (conn *connection) submit(ctx context.Context, changes ...*change) []*request {
	requests := make([]*request, len(changes))
	for i, c := range changes {
		requests[i] = &request{change: c, ctx: ctx, done: make(chan struct{})}
	}
	if len(requests) > 0 { // or riders would go alone
		conn.enqueue(requests)
	}
	return requests
}

func (conn *connection) enqueue(requests []*request) {
	q := &conn.lanes
	q.mu.Lock()
	defer q.mu.Unlock()
	q.queue, q.riders = append(q.queue, q.riders...), nil
	for _, r := range requests {
		if len(r.guards) > kv.MaxNestedCmps || len(r.writes) > kv.MaxNestedWrites || r.bytes > maxBytes {
			r.dropLocked(invalid("too large for one transaction: %d guards, %d writes, %d bytes", len(r.guards), len(r.writes), r.bytes))
		} else {
			q.queue = append(q.queue, r)
		}
	}
	conn.dispatchLocked()
}

// dropLocked ends a request that has not been sent.
func (r *request) dropLocked(err error) {
	if r.finish(0, err); r.then != nil {
		go r.then()
	}
}

// dispatchLocked sends as much of the queue as lanes and the window allow.
func (conn *connection) dispatchLocked() {
	q := &conn.lanes
	if time.Now().Before(q.rested) {
		return
	}
	for q.busy < maxLanes && (q.window == 0 || q.flying <= q.window/2) {
		limit := conn.batchBytes
		if q.window > 0 {
			limit = min(limit, q.window-q.flying)
		}
		batch, bytes := q.takeLocked(limit)
		if len(batch) == 0 {
			return
		}
		for _, r := range batch {
			r.batch = batch
		}
		if len(q.idle) == 0 {
			q.idle = append(q.idle, &lane{name: DeriveID(q.name, strconv.Itoa(q.busy))})
		}
		last := len(q.idle) - 1
		go conn.drive(q.idle[last], batch, bytes)
		q.idle, q.busy, q.flying = q.idle[:last], q.busy+1, q.flying+bytes
	}
}

// WriteOnlyIf has each change fail as ErrUnavailable if check does, just before it would be sent.
func (l *Ledger) WriteOnlyIf(check func() error) {
	l.conn.lanes.mu.Lock()
	defer l.conn.lanes.mu.Unlock()
	l.conn.lanes.mayWrite = check
}

func (q *lanes) mayWriteLocked() error {
	if q.mayWrite == nil {
		return nil
	}
	return q.mayWrite()
}

// pace gives the queue a window.
func (q *lanes) pace() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.window = minWindow
}

// adjustLocked sets the window after a batch of this size took this long.
func (q *lanes) adjustLocked(bytes int, took time.Duration) {
	if q.fastest == 0 || took < q.fastest {
		q.fastest = took
	}
	switch {
	case q.window == 0:
	case len(q.queue) == 0:
		q.window = minWindow
	case took > q.fastest+congested:
		q.window = max(minWindow, q.window/2)
	default:
		q.window = min(q.window+bytes, maxBytes)
	}
}

// restLocked begins a rest if etcd has been slow for a second time lately. Once may be an election.
func (conn *connection) restLocked(took time.Duration) {
	q, now := &conn.lanes, time.Now()
	longestRest := restEach * time.Duration(q.members.Load())
	switch excess := took - q.fastest - congested; {
	case q.window == 0 || now.Before(q.rested):
		return
	case now.Sub(q.slow) > took+2*longestRest:
		if q.rest = 0; excess > 0 {
			q.slow = now
		}
	case excess > 0:
		q.rest, q.slow = min(q.rest+excess, longestRest), now
	default:
		q.rest = q.rest * 3 / 4
	}
	if q.rest > time.Millisecond {
		// At random, or all would come back together.
		rest := q.rest/2 + rand.N(q.rest)
		q.rested = now.Add(rest)
		time.AfterFunc(rest, func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			conn.dispatchLocked()
		})
	}
}

func (conn *connection) wait(r *request) (int64, error) {
	select {
	case <-r.done:
	case <-r.ctx.Done():
	}
	select {
	case <-r.done:
		return r.rev, r.err
	default:
	}
	q := &conn.lanes
	q.mu.Lock()
	queued, batch := slices.Index(q.queue, r), r.batch
	if queued >= 0 {
		q.queue = slices.Delete(q.queue, queued, queued+1)
	}
	q.mu.Unlock()
	if queued >= 0 {
		return 0, fmt.Errorf("%w: %w", ErrUnavailable, r.ctx.Err())
	}
	// A batch that nobody wants ends at once. The caller's next change then finds its lane free, and opens no other.
	if !slices.ContainsFunc(batch, func(other *request) bool { return other.ctx.Err() == nil }) {
		<-r.done
		return r.rev, r.err
	}
	return 0, fmt.Errorf("%w: %w", ErrUnknown, r.ctx.Err())
}

// takeLocked removes a batch from the head of the queue, of one change or up to
// limit bytes. etcd judges all guards before it writes anything, so no change in
// a batch may write a key that another one touches.
func (q *lanes) takeLocked(limit int) (batch []*request, bytes int) {
	written := map[string]bool{} // false for a key that is only guarded or hinted
	var passed []*request
	seen, hints := 0, 0
	for _, r := range q.queue {
		if len(batch) == maxBatch || len(passed) == maxBatch || hints+len(r.hints) >= kv.MaxNestedWrites || bytes > 0 && bytes+r.bytes > limit {
			break
		}
		seen++
		if err := cmp.Or(r.ctx.Err(), q.mayWriteLocked()); err != nil {
			r.dropLocked(fmt.Errorf("%w: %w", ErrUnavailable, err))
			continue
		}
		shared := slices.Clone(r.hints)
		for _, guard := range r.guards {
			shared = append(shared, guard.Key)
		}
		if slices.ContainsFunc(shared, func(key string) bool { return written[key] }) ||
			slices.ContainsFunc(r.writes, func(op kv.Op) bool { _, ok := written[op.Key]; return ok }) {
			passed = append(passed, r)
			continue
		}
		for _, key := range shared {
			written[key] = false
		}
		for _, op := range r.writes {
			written[op.Key] = true
		}
		batch, bytes, hints = append(batch, r), bytes+r.bytes, hints+len(r.hints)
	}
	clear(q.queue[:seen])
	q.queue = q.queue[seen-len(passed):]
	copy(q.queue, passed)
	return batch, bytes
}

// drive sends a batch down ln, and then makes way for the next.
func (conn *connection) drive(ln *lane, batch []*request, bytes int) {
	ctx, cancel := whileWanted(conn.closed, batch)
	defer cancel()
	began := time.Now()
	err := conn.send(ctx, ln, batch)

	q := &conn.lanes
	q.mu.Lock()
	q.idle, q.busy, q.flying = append(q.idle, ln), q.busy-1, q.flying-bytes
	q.adjustLocked(bytes, time.Since(began))
	conn.restLocked(time.Since(began))
	conn.dispatchLocked()
	q.mu.Unlock()
	for _, r := range batch {
		if err != nil {
			r.err = err
		}
		close(r.done)
	}
	for _, r := range batch {
		if r.then != nil {
			r.then()
		}
	}
}

func (r *request) wanted() <-chan struct{} { return r.ctx.Done() }

// whileWanted returns a context that ends once those of all requests have.
func whileWanted[R interface{ wanted() <-chan struct{} }](parent context.Context, batch []R) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		for _, r := range batch {
			select {
			case <-r.wanted():
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}
