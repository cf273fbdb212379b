// Package embedded runs a one-member etcd inside this process, for `forkyard
// up` and for tests. It is one copy of the ledger.
package embedded

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

// Config says where an embedded etcd lives.
type Config struct {
	// Dir holds its data. Starting again on the same Dir keeps every record.
	Dir string
	// Listen is its host:port; by default a free port on loopback.
	Listen string
	// Cert, Key and CA are PEM files. With them, clients need a certificate too.
	Cert, Key, CA string
	// Quota is in bytes. The default is 8 GiB.
	Quota int64
	// NoSync skips fsync, and is only for tests.
	// It is off, as a crash of the machine would lose acknowledged records. Turn it on where the data is thrown away and commits should not
	// wait for the disk; the gain was not measured. It has no journal entry.
	NoSync bool
}

// Server is a running etcd.
type Server struct {
	etcd *embed.Etcd
	url  string
}

// Start returns once the server answers.
func Start(ctx context.Context, config Config) (*Server, error) {
	if config.Listen == "" {
		config.Listen = "127.0.0.1:0"
	}
	ready, err := prepare(config.Dir, !config.NoSync)
	if err != nil {
		return nil, fmt.Errorf("starting etcd in %s: %w", config.Dir, err)
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	c := embed.NewConfig()
	c.Dir = config.Dir
	scheme := "http"
	if config.Cert != "" {
		scheme = "https"
		c.ClientTLSInfo.CertFile, c.ClientTLSInfo.KeyFile = config.Cert, config.Key
		c.ClientTLSInfo.TrustedCAFile, c.ClientTLSInfo.ClientCertAuth = config.CA, true
	}
	c.ListenClientUrls = []url.URL{{Scheme: scheme, Host: config.Listen}}
	c.ListenPeerUrls = nil
	c.EnableGRPCGateway = false
	c.UnsafeNoFsync = config.NoSync
	if config.NoSync {
		c.BcryptCost = 4 // the usual takes over a second under the race detector
	}
	c.QuotaBackendBytes = cmp.Or(config.Quota, 8<<30)
	// A lone member has nobody to wait for before it elects itself.
	c.TickMs, c.ElectionMs = 20, 200
	// Janitors compact sooner. This is for when none runs.
	c.AutoCompactionMode, c.AutoCompactionRetention = embed.CompactorModePeriodic, (10 * time.Minute).String()
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	etcd, err := embed.StartEtcd(c)
	if err != nil {
		return nil, fmt.Errorf("starting etcd in %s: %w", config.Dir, err)
	}
	select {
	case <-etcd.Server.ReadyNotify():
		if err = ready(); err == nil {
			return &Server{etcd, scheme + "://" + etcd.Clients[0].Addr().String()}, nil
		}
	case err = <-etcd.Err():
	case <-ctx.Done():
	}
	etcd.Server.Stop()
	etcd.Close()
	return nil, fmt.Errorf("starting etcd in %s: %w", config.Dir, errors.Join(err, ctx.Err()))
}

// readyTimeout is far longer than a lone member takes to elect itself.
const readyTimeout = 5 * time.Minute

// An etcd whose first start was cut short may never become ready. It has acknowledged nothing, so it is begun again.
// This file is in its directory until then.
const neverReady = "never-ready"

// prepare makes dir fit to start from. Call ready before any client is served.
func prepare(dir string, durably bool) (ready func() error, err error) {
	marker, member := filepath.Join(dir, neverReady), filepath.Join(dir, "member")
	sync := func(dirs ...string) (err error) {
		for i := 0; durably && i < len(dirs) && err == nil; i++ {
			var f *os.File
			if f, err = os.Open(dirs[i]); err == nil {
				err = errors.Join(f.Sync(), f.Close())
			}
		}
		return err
	}
	if _, err := os.Stat(marker); errors.Is(err, os.ErrNotExist) {
		if _, err := os.Stat(member); !errors.Is(err, os.ErrNotExist) {
			return func() error { return nil }, err
		}
	} else if err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(marker, nil, 0o600), sync(dir, filepath.Dir(dir))); err != nil {
		return nil, err
	}
	return func() error {
		if err := sync(filepath.Join(member, "snap"), filepath.Join(member, "wal"), member); err != nil {
			return err
		}
		return errors.Join(os.Remove(marker), sync(dir))
	}, os.RemoveAll(member)
}

// Endpoints is what to give ledger.Config.
func (s *Server) Endpoints() []string {
	return []string{s.url}
}

// Close stops the server.
func (s *Server) Close() { s.etcd.Close() }
