package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// Writes go through a few lanes. A lane is a key of this process's own, which
// every batch on it compares and then puts, with the batch's number. So of all
// the tries ever sent against one revision of that key at most one is applied,
// and the key says which, and at what revision. Reading a change's guards just
// before that revision gives its exact outcome, whatever has happened to its
// records since.
//
// While all lanes are busy, changes queue and then share a transaction, each
// nested with its own guards.
const (
	maxLanes = 4
	// maxBatch leaves room for the lane's put, which goes with the hints.
	maxBatch = kv.MaxNested - 1
	// maxBytes stays well under etcd's default request size of 1.5 MiB.
	maxBytes = 1 << 20
	// A lane is given up long before a janitor would remove its key.
	laneIdle     = 10 * time.Minute
	laneLifetime = time.Hour
)

// A change is writes that happen together, if every guard holds.
type change struct {
	guards []kv.Cmp
	// refusals has the error to return for each guard that does not hold.
	refusals []error
	writes   []kv.Op
	// hints are keys that are put with the writes, and perhaps without them.
	// Unlike writes, several changes of a batch may have the same one.
	hints []string
	bytes int
}

// opBytes is more than an operation's framing takes.
const opBytes = 24

func (c *change) require(cmp kv.Cmp, refusal error) {
	if !slices.Contains(c.guards, cmp) {
		c.guards, c.refusals = append(c.guards, cmp), append(c.refusals, refusal)
		c.bytes += 2 * (len(cmp.Key) + opBytes)
	}
}

func (c *change) put(key string, value []byte) {
	c.writes = append(c.writes, kv.Put(key, value))
	c.bytes += len(key) + len(value) + opBytes
}

func (c *change) delete(key string) {
	c.writes = append(c.writes, kv.Delete(key))
	c.bytes += len(key) + opBytes
}

// probes reads the guards' keys at rev.
func (c *change) probes(rev int64) []kv.Op {
	ops := make([]kv.Op, len(c.guards))
	for i, guard := range c.guards {
		ops[i] = kv.Get(guard.Key).Keys().At(rev)
	}
	return ops
}

// verdict returns the refusal of the first guard that fails on what probes read.
func (c *change) verdict(replies []kv.Reply) error {
	for i, guard := range c.guards {
		if !guard.Holds(replies[i].One()) {
			return c.refusals[i]
		}
	}
	return nil
}

// A request is a change on its way.
type request struct {
	*change
	ctx  context.Context
	done chan struct{}
	// Set before done is closed.
	rev int64
	err error
}

type lane struct {
	name  string // changes each time that it is opened
	key   string // empty until opened
	rev   int64
	batch uint64
	used  time.Time
}

type lanes struct {
	name string

	mu    sync.Mutex
	queue []*request
	idle  []*lane
	busy  int
}

// apply makes c exactly once or not at all, and returns the revision.
func (l *Ledger) apply(ctx context.Context, c *change) (int64, error) {
	requests := l.submit(ctx, c)
	return l.wait(requests[0])
}

// applyEach is apply for many changes that have nothing to do with each other.
func (l *Ledger) applyEach(ctx context.Context, changes []*change) []error {
	errs := make([]error, len(changes))
	for i, r := range l.submit(ctx, changes...) {
		_, errs[i] = l.wait(r)
	}
	return errs
}

func (l *Ledger) submit(ctx context.Context, changes ...*change) []*request {
	requests := make([]*request, len(changes))
	q := &l.lanes
	q.mu.Lock()
	defer q.mu.Unlock()
	for i, c := range changes {
		r := &request{change: c, ctx: ctx, done: make(chan struct{})}
		requests[i] = r
		if len(c.guards) > kv.MaxNestedCmps || len(c.writes) > kv.MaxNestedWrites || c.bytes > maxBytes {
			r.err = invalid("too large for one transaction: %d guards, %d writes, %d bytes", len(c.guards), len(c.writes), c.bytes)
			close(r.done)
			continue
		}
		q.queue = append(q.queue, r)
	}
	for q.busy < maxLanes {
		batch := q.takeLocked(l.BatchBytes)
		if len(batch) == 0 {
			break
		}
		if len(q.idle) == 0 {
			q.idle = append(q.idle, &lane{name: DeriveID(q.name, strconv.Itoa(q.busy))})
		}
		last := len(q.idle) - 1
		go l.drive(q.idle[last], batch)
		q.idle, q.busy = q.idle[:last], q.busy+1
	}
	return requests
}

func (l *Ledger) wait(r *request) (int64, error) {
	select {
	case <-r.done:
	case <-r.ctx.Done():
	}
	select {
	case <-r.done:
		return r.rev, r.err
	default:
	}
	q := &l.lanes
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.Index(q.queue, r); i >= 0 {
		q.queue = slices.Delete(q.queue, i, i+1)
		return 0, fmt.Errorf("%w: %w", ErrUnavailable, r.ctx.Err())
	}
	return 0, fmt.Errorf("%w: %w", ErrUnknown, r.ctx.Err())
}

// takeLocked removes a batch from the head of the queue. etcd judges all guards
// before it writes anything, so no change in a batch may write a key that
// another one touches.
func (q *lanes) takeLocked(limit int) (batch []*request) {
	written := map[string]bool{} // false for a key that is only guarded or hinted
	var passed []*request
	seen, bytes := 0, 0
	for _, r := range q.queue {
		if len(batch) == maxBatch || len(passed) == maxBatch || bytes > 0 && bytes+r.bytes > limit {
			break
		}
		seen++
		if err := r.ctx.Err(); err != nil {
			r.err = fmt.Errorf("%w: %w", ErrUnavailable, err)
			close(r.done)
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
		batch, bytes = append(batch, r), bytes+r.bytes
	}
	clear(q.queue[:seen])
	q.queue = q.queue[seen-len(passed):]
	copy(q.queue, passed)
	return batch
}

// drive sends batches down ln until the queue is empty.
func (l *Ledger) drive(ln *lane, batch []*request) {
	q := &l.lanes
	for len(batch) > 0 {
		ctx, cancel := whileWanted(l.closed, batch)
		err := l.send(ctx, ln, batch)
		cancel()
		sent := batch
		q.mu.Lock()
		if batch = q.takeLocked(l.BatchBytes); len(batch) == 0 {
			q.idle, q.busy = append(q.idle, ln), q.busy-1
		}
		q.mu.Unlock()
		for _, r := range sent {
			if err != nil {
				r.err = err
			}
			close(r.done)
		}
	}
}

// whileWanted returns a context that ends once those of all requests have.
func whileWanted(parent context.Context, batch []*request) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		for _, r := range batch {
			select {
			case <-r.ctx.Done():
			case <-ctx.Done():
			}
		}
	}()
	return ctx, cancel
}

// send sets each request's outcome, or returns one error for them all.
func (l *Ledger) send(ctx context.Context, ln *lane, batch []*request) error {
	// After a jump of the wall clock, a janitor may be tidying this very lane away.
	doomed := slices.ContainsFunc(batch, func(r *request) bool { return len(r.writes) == 1 && r.writes[0].Key == ln.key })
	if ln.key == "" || doomed || time.Since(ln.used) > laneIdle {
		if err := l.openLane(ctx, ln); err != nil {
			return err
		}
	}
	ln.batch, ln.used = ln.batch+1, time.Now()
	res, unsure, err := l.sendUntilAnswered(ctx, ln.txn(batch))
	if err != nil {
		return err
	}
	if res.Succeeded {
		ln.rev = res.Rev
		for i, r := range batch {
			r.rev = res.Rev
			if nested := res.Replies[i].Nested; !nested.Succeeded {
				r.err = r.verdict(nested.Replies)
			}
		}
		return nil
	}
	var m recordpb.Lane
	now := res.Replies[0].One()
	if err := unmarshal(now, &m); err != nil || now.Rev < ln.rev {
		// The key was removed or etcd was restored, and the evidence went with it.
		ln.key = ""
		if unsure {
			return fmt.Errorf("%w: its lane is gone", ErrUnknown)
		}
		return l.send(ctx, ln, batch)
	}
	ln.rev = now.Rev
	if m.Batch != ln.batch {
		// A batch that had been given up landed, so no try of this one can.
		return l.send(ctx, ln, batch)
	}
	return l.replay(ctx, now.Rev, batch)
}

// sendUntilAnswered also reports whether any try went unanswered.
func (l *Ledger) sendUntilAnswered(ctx context.Context, txn kv.Txn) (res kv.Result, unsure bool, err error) {
	for try := 0; ; try++ {
		res, err = l.try(ctx, try, txn)
		rejected := errors.Is(err, kv.ErrRejected)
		switch {
		case err == nil:
			return res, try > 0, nil
		case rejected && try == 0:
			return res, false, invalid("%v", err)
		case rejected || ctx.Err() != nil:
			return res, true, fmt.Errorf("%w: %w", ErrUnknown, err)
		}
	}
}

func (ln *lane) value() []byte {
	return mustMarshal(&recordpb.Lane{Batch: ln.batch, Used: encodeTime(ln.used)})
}

func (ln *lane) txn(batch []*request) kv.Txn {
	txn := kv.Txn{If: []kv.Cmp{kv.Unchanged(ln.key, ln.rev)}, Else: []kv.Op{kv.Get(ln.key)}}
	var hints []string
	for _, r := range batch {
		txn.Then = append(txn.Then, kv.Nest(kv.Txn{If: r.guards, Then: r.writes, Else: r.probes(0)}))
		hints = append(hints, r.hints...)
	}
	always := []kv.Op{kv.Put(ln.key, ln.value())}
	slices.Sort(hints)
	for _, key := range slices.Compact(hints) {
		always = append(always, kv.Put(key, nil))
	}
	txn.Then = append(txn.Then, kv.Nest(kv.Txn{Then: always}))
	return txn
}

// openLane creates a key for ln. No batch is ever guarded by a key's absence,
// which could come true again. This is also where an emptied etcd is noticed,
// as no write gets past it.
func (l *Ledger) openLane(ctx context.Context, ln *lane) error {
	*ln = lane{name: DeriveID(ln.name), used: time.Now()}
	key := lanePrefix + ln.name
	reads := []kv.Op{kv.Get(key), kv.Get(clusterKey)}
	res, err := l.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Absent(key)}, Then: append(slices.Clone(reads), kv.Put(key, ln.value())), Else: reads})
	if err != nil {
		return err
	}
	if string(res.Replies[1].One().Value) != l.cluster {
		return ErrWrongCluster
	}
	ln.key, ln.rev = key, res.Replies[0].One().Rev
	if res.Succeeded {
		ln.rev = res.Rev
	}
	return nil
}

// replay finds the outcomes of a batch that landed at rev, but whose reply was lost.
func (l *Ledger) replay(ctx context.Context, rev int64, batch []*request) error {
	var ops []kv.Op
	for _, r := range batch {
		ops = append(ops, r.probes(rev-1)...)
	}
	var replies []kv.Reply
	for chunk := range slices.Chunk(ops, kv.MaxOps) {
		res, err := l.read(ctx, chunk...)
		if err != nil {
			return fmt.Errorf("%w: %s", ErrUnknown, err.Error())
		}
		replies = append(replies, res.Replies...)
	}
	for _, r := range batch {
		r.rev, r.err = rev, r.verdict(replies)
		replies = replies[len(r.guards):]
	}
	return nil
}
