// Package ledger holds every etcd record and transaction: who owns what, and
// what is saved. It keeps these invariants itself, whatever its callers do.
//
//  1. A record changes only by compare-and-swap, and only while its writer's
//     incarnation, if it has one, is live.
//  2. A record comes to hold a pack only from an upload that is still open, or
//     from another root that the same transaction finds unchanged. So a pack
//     that no root reaches at some revision is never reached again.
//  3. A sandbox leaves an incarnation only by that incarnation's own act, or
//     once it is fenced. Incarnations go from live to dead to fenced, never back.
//  4. A fork's children appear together or not at all, and once for each key.
//  5. No build can write once the cluster's level is above its own (level.go).
//
// Every read is linearizable. Every call retries, with a timeout for each try,
// until it has a definite outcome or its context ends. A write is applied at
// most once however many tries it takes; lane.go says how.
package ledger

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/level"
)

// Config says how to reach etcd.
type Config struct {
	Endpoints []string
	TLS       *tls.Config
	// Login may be empty.
	Login kv.Login
	// Provisional makes a new cluster wait for Found.
	Provisional bool
}

// Ledger is a connection to one cluster's records. It is safe for concurrent use.
type Ledger struct {
	// BatchBytes is about how much goes into one transaction. Tests lower it, so
	// that small forks take several.
	BatchBytes int

	// ungrouped is set by tests, to get a record for each sibling, as level 1 stored them.
	ungrouped bool

	store   kv.Store
	cluster string
	// lone says that etcd has one endpoint.
	lone        bool
	provisional atomic.Bool
	// clusterRev is the revision at which clusterKey was last seen to be ours.
	clusterRev atomic.Int64
	level      atomic.Uint32
	lanes      lanes
	groups     groupWrites
	space      space
	proof      storeProof
	// reading counts the records that a host is reading in bulk. It is nil for any other role.
	reading atomic.Pointer[semaphore.Weighted]
	// stampsSeen is the revision up to which Tidy has looked at the stamps.
	stampsSeen atomic.Int64
	// answered is how long after opened etcd last answered.
	opened   time.Time
	answered atomic.Int64
	// closed ends with Close.
	closed context.Context
	close  context.CancelFunc
}

// Open waits until etcd answers. In an empty one it starts a new cluster, at the top level.
// It raises a cluster that is below level.Oldest, or fails with an *OlderRolesError if older roles still run there.
func Open(ctx context.Context, config Config) (*Ledger, error) {
	var options []kv.Option
	if config.Login.User != "" {
		options = append(options, config.Login.Option())
	}
	store, err := kv.Dial(config.Endpoints, config.TLS, options...)
	if err != nil {
		return nil, err
	}
	if err := checkFitness(ctx, store); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return open(ctx, store, config)
}

// OpenStore is Open on any store, which it takes over.
func OpenStore(ctx context.Context, store kv.Store) (*Ledger, error) {
	return open(ctx, store, Config{})
}

func open(ctx context.Context, store kv.Store, config Config) (*Ledger, error) {
	l := &Ledger{BatchBytes: maxBytes, store: store, lanes: lanes{name: randomName()}, opened: time.Now()}
	l.groups.busy = map[string]bool{}
	l.closed, l.close = context.WithCancel(context.Background())
	members, several := store.(kv.Cluster)
	if several = several && len(config.Endpoints) > 1; several {
		if err := l.seekCluster(ctx, members, len(config.Endpoints)); err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	// An etcd at its quota refuses a transaction that has a write in either branch, so the first only reads.
	reads := []kv.Op{kv.Get(clusterKey), kv.Get(levelKey), kv.Get(provisionalKey)}
	res, err := l.retry(ctx, kv.Txn{Then: reads})
	if err == nil && res.Replies[0].One().Rev == 0 {
		founding := append(bar(randomName(), level.Top), putLevel(level.Top))
		if config.Provisional {
			founding = append(founding, kv.Put(provisionalKey, nil))
		}
		res, err = l.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Absent(clusterKey)}, Then: slices.Concat(founding, reads), Else: reads})
	}
	if err == nil {
		found := res.Replies[len(res.Replies)-len(reads):]
		l.cluster, _ = decodeCluster(found[0].One())
		l.clusterRev.Store(found[0].One().Rev)
		l.noteLevel(found[1].One())
		l.provisional.Store(found[2].One().Rev != 0)
		err = l.checkCluster(found[0].One())
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	if l.lone = len(config.Endpoints) == 1; several {
		members.Expect(clusterKey, func(value []byte) bool { id, _ := decodeCluster(kv.Pair{Value: value}); return id == l.cluster })
	}
	if err := l.raiseToOldest(ctx); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// ClusterID is the random name under which this cluster's packs lie.
func (l *Ledger) ClusterID() string { return l.cluster }

// Close ends all calls. It retires no incarnation.
func (l *Ledger) Close() error {
	l.close()
	return l.store.Close()
}

// tryTimeout is short, to leave a frozen member soon, until every member has
// had a turn. Then it grows, so that an overloaded etcd still gets work done.
func tryTimeout(try int) time.Duration { return longestTry >> max(2-try/3, 0) }

const longestTry = 4 * time.Second

// timeout is tryTimeout if there is another member to turn to. Asking a lone one again only adds to what has made it slow.
func (l *Ledger) timeout(try int) time.Duration {
	if l.lone {
		return longestTry
	}
	return tryTimeout(try)
}

// try sends txn once, after a pause if it is not the first time.
func (l *Ledger) try(ctx context.Context, try int, txn kv.Txn, timeout time.Duration) (kv.Result, error) {
	if try > 0 {
		if err := sleep(ctx, 5*time.Millisecond<<min(try, 6)); err != nil {
			return kv.Result{}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	res, err := l.store.Txn(ctx, txn)
	if err == nil {
		l.answered.Store(int64(time.Since(l.opened)))
	}
	return res, err
}

// Silence is how long ago etcd last answered anything. It means little unless somebody keeps asking, as WatchMembers does.
func (l *Ledger) Silence() time.Duration {
	return time.Since(l.opened) - time.Duration(l.answered.Load())
}

// retry is for transactions that do no harm if applied twice or late.
func (l *Ledger) retry(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	return l.retryWithin(ctx, txn, l.timeout)
}

func (l *Ledger) retryWithin(ctx context.Context, txn kv.Txn, timeout func(try int) time.Duration) (kv.Result, error) {
	for try := 0; ; try++ {
		res, err := l.try(ctx, try, txn, timeout(try))
		if err == nil || errors.Is(err, kv.ErrRejected) || errors.Is(err, kv.ErrCompacted) {
			return res, err
		}
		if ctx.Err() != nil || l.closed.Err() != nil {
			return res, fmt.Errorf("%w: %w", ErrUnavailable, errors.Join(ctx.Err(), err))
		}
	}
}

// read runs at most kv.MaxOps reads at one revision.
func (l *Ledger) read(ctx context.Context, ops ...kv.Op) (kv.Result, error) {
	// An etcd that has lost its data must not pass for a cluster with nothing in it.
	for {
		res, err := l.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Unchanged(clusterKey, l.clusterRev.Load())}, Then: ops, Else: []kv.Op{kv.Get(clusterKey)}})
		if err != nil || res.Succeeded {
			return res, err
		}
		if err := l.checkCluster(res.Replies[0].One()); err != nil {
			return kv.Result{}, err
		}
		l.clusterRev.Store(res.Replies[0].One().Rev) // the level has been raised
	}
}

func (l *Ledger) readOne(ctx context.Context, op kv.Op) (kv.Reply, error) {
	res, err := l.read(ctx, op)
	if err != nil {
		return kv.Reply{}, err
	}
	return res.Replies[0], nil
}

// inChunks calls do on consecutive chunks of items, several at a time, with the
// index at which each starts.
func inChunks[T any](ctx context.Context, items []T, size int, do func(ctx context.Context, start int, chunk []T) error) error {
	if len(items) <= size {
		return do(ctx, 0, items)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	for start := 0; start < len(items); start += size {
		group.Go(func() error { return do(ctx, start, slices.Clip(items[start:min(start+size, len(items))])) })
	}
	return group.Wait()
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
