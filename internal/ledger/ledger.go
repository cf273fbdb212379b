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
	// isCopy is set by OpenCopy.
	isCopy bool
}

// Ledger holds one cluster's records. It is safe for concurrent use. Its parts share its connection, and none calls back into it.
type Ledger struct {
	Space    *Space
	Keys     *IdempotencyKeys
	Guard    *StoreGuard
	Uploads  *Uploads
	Accounts *Accounts

	conn    *connection
	groups  groupWrites
	singles singleReads
	// ungrouped is set by tests, to get a record for each sibling, as level 1 stored them.
	ungrouped bool
	// reading counts the records that a host is reading in bulk. It is nil for any other role.
	reading atomic.Pointer[semaphore.Weighted]
	// stampsSeen is the revision up to which Tidy has looked at the stamps.
	stampsSeen atomic.Int64
}

func newLedger(store kv.Store) *Ledger {
	conn := newConnection(store)
	space := &Space{conn: conn}
	l := &Ledger{
		Space:    space,
		Keys:     &IdempotencyKeys{conn: conn, space: space},
		Guard:    &StoreGuard{conn: conn, space: space},
		Uploads:  &Uploads{conn: conn},
		Accounts: &Accounts{conn: conn},
		conn:     conn,
		groups:   groupWrites{busy: map[string][]*request{}},
	}
	l.singles.getInto = func(ctx context.Context, ids []string, records []*Sandbox) error {
		return l.getInto(ctx, conn.read, ids, records)
	}
	return l
}

// SetBatchBytes sets about how much goes into one transaction. Tests lower it before any write, so that small forks take several.
func (l *Ledger) SetBatchBytes(bytes int) { l.conn.batchBytes = bytes }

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

// OpenCopy is OpenStore for a backup's copy of etcd, which takes no writes. It leaves the level as it is, however low.
func OpenCopy(ctx context.Context, store kv.Store) (*Ledger, error) {
	return open(ctx, store, Config{isCopy: true})
}

func open(ctx context.Context, store kv.Store, config Config) (*Ledger, error) {
	l := newLedger(store)
	members, several := store.(kv.Cluster)
	if several = several && len(config.Endpoints) > 1; several {
		if err := l.seekCluster(ctx, members, len(config.Endpoints)); err != nil {
			return nil, errors.Join(err, l.Close())
		}
	}
	// An etcd at its quota refuses a transaction that has a write in either branch, so the first only reads.
	reads := []kv.Op{kv.Get(clusterKey), kv.Get(levelKey), kv.Get(provisionalKey)}
	res, err := l.conn.retry(ctx, kv.Txn{Then: reads})
	if err == nil && res.Replies[0].One().Rev == 0 {
		founding := append(bar(randomName(), level.Top), putLevel(level.Top))
		if config.Provisional {
			founding = append(founding, kv.Put(provisionalKey, nil))
		}
		res, err = l.conn.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Absent(clusterKey)}, Then: slices.Concat(founding, reads), Else: reads})
	}
	if err == nil {
		found := res.Replies[len(res.Replies)-len(reads):]
		l.conn.cluster, _ = decodeCluster(found[0].One())
		l.conn.clusterRev.Store(found[0].One().Rev)
		l.conn.noteLevel(found[1].One())
		l.conn.provisional.Store(found[2].One().Rev != 0)
		err = l.conn.checkCluster(found[0].One())
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	if l.conn.lone = len(config.Endpoints) == 1; several {
		members.Expect(clusterKey, func(value []byte) bool { id, _ := decodeCluster(kv.Pair{Value: value}); return id == l.conn.cluster })
	}
	if config.isCopy {
		return l, nil
	}
	if err := l.raiseToOldest(ctx); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// ClusterID is the random name under which this cluster's packs lie.
func (l *Ledger) ClusterID() string { return l.conn.cluster }

// Close ends all calls. It retires no incarnation.
func (l *Ledger) Close() error {
	l.conn.close()
	return l.conn.store.Close()
}

// Silence is how long ago etcd last answered anything. It means little unless somebody keeps asking, as WatchMembers does.
func (l *Ledger) Silence() time.Duration {
	return time.Since(l.conn.opened) - time.Duration(l.conn.answered.Load())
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
