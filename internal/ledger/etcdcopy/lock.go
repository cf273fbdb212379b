package etcdcopy

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forkyard/forkyard/internal/ledger"
)

// A Lock stops collection and compaction until it is unlocked, or this process ends. Each backup has a key of its own, so it
// neither releases nor depends on another backup's lock, or an operator's `gc --hold`.
type Lock struct {
	config clientv3.Config
	etcd   *clientv3.Client
	// rev is the revision at which it was first taken.
	rev  int64
	stop context.CancelFunc

	mu    sync.Mutex
	lease clientv3.LeaseID
	// renewed is when the last renewal that has succeeded was sent.
	renewed time.Time
	retaken bool
}

// LockCollection takes a lock, and takes it again whenever it has lapsed.
func LockCollection(ctx context.Context, access ledger.Config) (l *Lock, err error) {
	l = &Lock{renewed: time.Now()}
	if l.config, err = clientConfig(access); err != nil {
		return nil, err
	}
	err = atSomeMember(ctx, l.config, func(member clientv3.Config) error {
		return withClient(ctx, member, func(ctx context.Context, c *clientv3.Client) (err error) {
			l.lease, l.rev, err = take(ctx, c)
			return err
		})
	})
	if err == nil {
		l.etcd, err = clientv3.New(l.config)
	}
	if err != nil {
		return nil, fmt.Errorf("locking collection: %w", err)
	}
	// The client's own KeepAlive gives up during an outage of etcd, although etcd then extends every lease.
	renewing, stop := context.WithCancel(context.WithoutCancel(ctx))
	l.stop = stop
	go func() {
		for renewing.Err() == nil {
			round, cancel := context.WithTimeout(renewing, lockLease/8)
			l.renew(round)
			<-round.Done()
			cancel()
		}
	}()
	return l, nil
}

func take(ctx context.Context, c *clientv3.Client) (lease clientv3.LeaseID, rev int64, err error) {
	granted, err := c.Grant(ctx, int64(lockLease.Seconds()))
	if err != nil {
		return 0, 0, err
	}
	put, err := c.Put(ctx, ledger.BackupPrefix+strconv.FormatInt(int64(granted.ID), 16), "", clientv3.WithLease(granted.ID))
	if err != nil {
		return 0, 0, err
	}
	return granted.ID, put.Header.Revision, nil
}

// renew leaves a failure to its next call.
func (l *Lock) renew(ctx context.Context) {
	sent, lease := time.Now(), l.currentLease()
	_, err := l.etcd.KeepAliveOnce(ctx, lease)
	lost := errors.Is(err, rpctypes.ErrLeaseNotFound)
	if lost {
		lease, _, err = take(ctx, l.etcd)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.retaken = l.retaken || lost
	if err == nil {
		l.lease, l.renewed = lease, sent
	}
}

func (l *Lock) currentLease() clientv3.LeaseID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lease
}

// HasLapsed reports whether anything may have been collected since the lock was first taken.
func (l *Lock) HasLapsed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.retaken || time.Since(l.renewed) >= lockLease
}

// Unlock must be called once.
func (l *Lock) Unlock(ctx context.Context) {
	l.stop()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lockLease/3)
	defer cancel()
	_, _ = l.etcd.Revoke(ctx, l.currentLease()) // or else it expires
	_ = l.etcd.Close()
}
