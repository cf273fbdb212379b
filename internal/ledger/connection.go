package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A connection sends transactions to one cluster's etcd, and retries them. Its writes are in queue.go and lane.go.
type connection struct {
	store   kv.Store
	cluster string
	// lone says that etcd has one endpoint.
	lone        bool
	provisional atomic.Bool
	// clusterRev is the revision at which clusterKey was last seen to be ours.
	clusterRev atomic.Int64
	level      atomic.Uint32
	lanes      lanes
	// reads has an entry for each readInTurn that is open.
	reads chan struct{}
	// batchBytes is about how much goes into one transaction.
	batchBytes int
	// answered is how long after opened etcd last answered.
	opened   time.Time
	answered atomic.Int64
	// closed ends with the ledger's Close.
	closed context.Context
	close  context.CancelFunc
}

func newConnection(store kv.Store) *connection {
	conn := &connection{store: store, lanes: lanes{name: randomName()}, reads: make(chan struct{}, openReads), batchBytes: maxBytes, opened: time.Now()}
	conn.closed, conn.close = context.WithCancel(context.Background())
	return conn
}

// tryTimeout is short, to leave a frozen member soon, until every member has
// had a turn. Then it grows, so that an overloaded etcd still gets work done.
func tryTimeout(try int) time.Duration { return longestTry >> max(2-try/3, 0) }

const longestTry = 4 * time.Second

// timeout is tryTimeout if there is another member to turn to. Asking a lone one again only adds to what has made it slow.
func (conn *connection) timeout(try int) time.Duration {
	if conn.lone {
		return longestTry
	}
	return tryTimeout(try)
}

// try sends txn once, after a pause if it is not the first time.
func (conn *connection) try(ctx context.Context, try int, txn kv.Txn, timeout time.Duration) (kv.Result, error) {
	if try > 0 {
		if err := sleep(ctx, 5*time.Millisecond<<min(try, 6)); err != nil {
			return kv.Result{}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	res, err := conn.store.Txn(ctx, txn)
	if err == nil {
		conn.answered.Store(int64(time.Since(conn.opened)))
	}
	return res, err
}

// retry is for transactions that do no harm if applied twice or late.
func (conn *connection) retry(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	return conn.retryWithin(ctx, txn, conn.timeout)
}

func (conn *connection) retryWithin(ctx context.Context, txn kv.Txn, timeout func(try int) time.Duration) (kv.Result, error) {
	for try := 0; ; try++ {
		res, err := conn.try(ctx, try, txn, timeout(try))
		if err == nil || errors.Is(err, kv.ErrRejected) || errors.Is(err, kv.ErrCompacted) {
			return res, err
		}
		if ctx.Err() != nil || conn.closed.Err() != nil {
			return res, fmt.Errorf("%w: %w", ErrUnavailable, errors.Join(ctx.Err(), err))
		}
	}
}

// read runs at most kv.MaxOps reads at one revision.
func (conn *connection) read(ctx context.Context, ops ...kv.Op) (kv.Result, error) {
	// An etcd that has lost its data must not pass for a cluster with nothing in it.
	for {
		res, err := conn.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Unchanged(clusterKey, conn.clusterRev.Load())}, Then: ops, Else: []kv.Op{kv.Get(clusterKey)}})
		if err != nil || res.Succeeded {
			return res, err
		}
		if err := conn.checkCluster(res.Replies[0].One()); err != nil {
			return kv.Result{}, err
		}
		conn.clusterRev.Store(res.Replies[0].One().Rev) // the level has been raised
	}
}

func (conn *connection) readOne(ctx context.Context, op kv.Op) (kv.Reply, error) {
	res, err := conn.read(ctx, op)
	if err != nil {
		return kv.Reply{}, err
	}
	return res.Replies[0], nil
}

// eachPage passes the keys in op's range to do, a page at a time.
func (conn *connection) eachPage(ctx context.Context, op kv.Op, do func([]kv.Pair) error) error {
	for {
		reply, err := conn.readOne(ctx, op.First(sweepPage))
		n := len(reply.Pairs)
		if err != nil || n == 0 {
			return err
		}
		op = op.After(reply.Pairs[n-1].Key)
		if err := do(reply.Pairs); err != nil || n == reply.Count {
			return err
		}
	}
}

// sweep is eachPage for work on unrelated records. A page that fails keeps no later one from its turn.
func (conn *connection) sweep(ctx context.Context, op kv.Op, do func([]kv.Pair) error) error {
	var failure error
	err := conn.eachPage(ctx, op, func(pairs []kv.Pair) error {
		failure = cmp.Or(do(pairs), failure)
		return nil
	})
	return cmp.Or(err, failure)
}

// deleteUnchanged deletes those of pairs that are still as they were read.
func (conn *connection) deleteUnchanged(ctx context.Context, pairs []kv.Pair) error {
	changes := make([]*change, len(pairs))
	for i, p := range pairs {
		changes[i] = consume(p)
	}
	return unlessConflict(conn.applyEach(ctx, changes))
}
