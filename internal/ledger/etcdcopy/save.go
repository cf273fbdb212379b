// Package etcdcopy is a backup's side of etcd: its collection lock, the snapshot, and reading that file.
// It uses etcd's own client, as package kv has neither leases nor streams.
package etcdcopy

import (
	"context"
	"errors"
	"fmt"
	"os"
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

// Save writes a snapshot that has every write which was acknowledged before the lock was taken.
func (l *Lock) Save(ctx context.Context, file string) (err error) {
	// One address may lead each connection to another member.
	const tries = 3
	for range tries {
		if err = atSomeMember(ctx, l.config, func(member clientv3.Config) error { return l.saveFrom(ctx, member, file) }); !errors.Is(err, errBehind) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("saving etcd: %w", err)
	}
	return nil
}

var errBehind = errors.New("it has sent a snapshot that lacks the latest writes, so it is cut off or behind; give --etcd every member's own URL")

func (l *Lock) saveFrom(ctx context.Context, member clientv3.Config, file string) error {
	// A member sends what it has, however old. It answers a linearizable read only once it has caught up.
	err := withClient(ctx, member, func(ctx context.Context, c *clientv3.Client) error {
		_, err := c.Get(ctx, ledger.BackupPrefix)
		return err
	})
	if err != nil {
		return err
	}
	if _, err := snapshot.SaveWithVersion(ctx, zap.NewNop(), member, file); err != nil {
		return err
	}
	var rev int64
	err = unlessDamaged(func() (err error) {
		rev, err = lastRevision(file)
		return err
	})
	if err == nil && rev < l.rev {
		return errBehind
	}
	return err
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
