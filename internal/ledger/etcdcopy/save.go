// Package etcdcopy is a backup's side of etcd: its collection lock, the snapshot, and reading that file.
// It uses etcd's own client, as package kv has neither leases nor streams.
package etcdcopy

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/snapshot"
	"go.uber.org/zap"

	"github.com/forkyard/forkyard/internal/ledger"
)

// lockLease is how long the collection lock outlasts a backup that was killed. It also bounds each small request to etcd.
const lockLease = 15 * time.Second

// clientConfig is for a client that notices a member which has gone silent.
func clientConfig(config ledger.Config) (c clientv3.Config, err error) {
	c = clientv3.Config{
		Endpoints: config.Endpoints, TLS: config.TLS, Username: config.Login.User, Logger: zap.NewNop(),
		DialTimeout: lockLease, DialKeepAliveTime: lockLease, DialKeepAliveTimeout: lockLease,
	}
	if c.Username != "" {
		c.Password, err = config.Login.Password()
	}
	return c, err
}

// LockCollection stops collection and compaction until unlock is called, or this process ends. Each backup has a key of its own, so it
// neither releases nor depends on another backup's lock, or an operator's `gc --hold`.
func LockCollection(ctx context.Context, access ledger.Config) (unlock func(), err error) {
	config, err := clientConfig(access)
	if err != nil {
		return nil, err
	}
	var etcd *clientv3.Client
	var lease clientv3.LeaseID
	err = atSomeMember(ctx, config, func(member clientv3.Config) error {
		return withClient(ctx, member, func(ctx context.Context, c *clientv3.Client) error {
			granted, err := c.Grant(ctx, int64(lockLease.Seconds()))
			if err != nil {
				return err
			}
			lease = granted.ID
			_, err = c.Put(ctx, ledger.BackupPrefix+strconv.FormatInt(int64(lease), 16), "", clientv3.WithLease(lease))
			return err
		})
	})
	if err == nil {
		etcd, err = clientv3.New(config)
	}
	if err != nil {
		return nil, fmt.Errorf("locking collection: %w", err)
	}
	// The client's own KeepAlive gives up during an outage of etcd, although etcd then extends every lease.
	renewing, stop := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		for renewing.Err() == nil {
			round, cancel := context.WithTimeout(renewing, lockLease/8)
			_, _ = etcd.KeepAliveOnce(round, lease) // if the lock is lost and a pack with it, the check fails
			<-round.Done()
			cancel()
		}
	}()
	return func() {
		stop()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lockLease/3)
		defer cancel()
		_, _ = etcd.Revoke(ctx, lease) // or else it expires
		_ = etcd.Close()
	}, nil
}

// Save writes a snapshot that has every write which was acknowledged before the call.
func Save(ctx context.Context, access ledger.Config, file string) error {
	config, err := clientConfig(access)
	if err != nil {
		return err
	}
	err = atSomeMember(ctx, config, func(member clientv3.Config) error {
		// A member sends what it has, however old. It answers a linearizable read only once it has caught up.
		err := withClient(ctx, member, func(ctx context.Context, c *clientv3.Client) error {
			_, err := c.Get(ctx, ledger.BackupPrefix)
			return err
		})
		if err == nil {
			_, err = snapshot.SaveWithVersion(ctx, zap.NewNop(), member, file)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("saving etcd: %w", err)
	}
	return nil
}

// atSomeMember tries the members in turn, until do succeeds with one.
func atSomeMember(ctx context.Context, config clientv3.Config, do func(member clientv3.Config) error) error {
	errs := []error{errors.New("no member of etcd would serve; check --etcd and --keys")}
	for _, endpoint := range config.Endpoints {
		member := config
		member.Endpoints = []string{endpoint}
		err := do(member)
		if _, ofOurDisk := errors.AsType[*os.PathError](err); err == nil || ofOurDisk || ctx.Err() != nil {
			return err
		}
		errs = append(errs, fmt.Errorf("%s: %w", endpoint, err))
	}
	return errors.Join(errs...)
}

// withClient is for a few small requests.
func withClient(ctx context.Context, config clientv3.Config, do func(context.Context, *clientv3.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, lockLease)
	defer cancel()
	config.Context = ctx
	c, err := clientv3.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	return do(ctx, c)
}
