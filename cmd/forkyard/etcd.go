package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/wire"
)

// etcdFlags are for an etcd that has its own authority, or users.
type etcdFlags struct {
	ca, cert, key string
	login         kv.Login
	// tls is set by load, unless the role's own keys are to be used.
	tls *tls.Config
}

func (f *etcdFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.ca, "etcd-ca", "", "a PEM file with etcd's own authority, which is then used in place of --keys")
	flags.StringVar(&f.cert, "etcd-cert", "", "a PEM file with the certificate to show to etcd, in place of that of --keys")
	flags.StringVar(&f.key, "etcd-key", "", "a PEM file with the key of --etcd-cert")
	flags.StringVar(&f.login.User, "etcd-user", "", "the user to log in to etcd as")
	flags.StringVar(&f.login.PasswordFile, "etcd-password-file", "", "a file with the password of --etcd-user")
}

// args returns the flags again, for the roles that `up` starts.
func (f *etcdFlags) args() []string {
	return slices.DeleteFunc([]string{
		"--etcd-ca=" + f.ca, "--etcd-cert=" + f.cert, "--etcd-key=" + f.key,
		"--etcd-user=" + f.login.User, "--etcd-password-file=" + f.login.PasswordFile,
	}, func(arg string) bool { return strings.Index(arg, "=") == len(arg)-1 })
}

func (f *etcdFlags) load() error {
	switch {
	case (f.login.User == "") != (f.login.PasswordFile == ""):
		return errors.New("give both --etcd-user and --etcd-password-file, or neither")
	case (f.cert == "") != (f.key == ""):
		return errors.New("give both --etcd-cert and --etcd-key, or neither")
	}
	for _, file := range []*string{&f.ca, &f.cert, &f.key, &f.login.PasswordFile} {
		if *file == "" {
			continue
		}
		absolute, err := filepath.Abs(*file) // `up` hands these on to a backup, which runs in another directory
		if err != nil {
			return err
		}
		*file = absolute
	}
	if f.ca == "" && f.cert == "" {
		return nil
	}
	f.tls = &tls.Config{MinVersion: tls.VersionTLS12}
	if f.ca != "" {
		text, err := os.ReadFile(f.ca)
		if err != nil {
			return fmt.Errorf("--etcd-ca: %w", err)
		}
		if f.tls.RootCAs = x509.NewCertPool(); !f.tls.RootCAs.AppendCertsFromPEM(text) {
			return fmt.Errorf("--etcd-ca: %s has no certificate in PEM", f.ca)
		}
	}
	if f.cert == "" {
		return nil
	}
	// It is read for each connection, as such certificates are often renewed by the day.
	f.tls.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := tls.LoadX509KeyPair(f.cert, f.key)
		if err != nil {
			return nil, fmt.Errorf("--etcd-cert and --etcd-key: %w", err)
		}
		return &pair, nil
	}
	_, err := f.tls.GetClientCertificate(nil)
	return err
}

func (f *roleFlags) ledgerConfig(keys *wire.Keys) ledger.Config {
	return ledger.Config{Endpoints: f.etcd, TLS: cmp.Or(f.etcdAccess.tls, keys.ToEtcd()), Login: f.etcdAccess.login, Provisional: true}
}

func (f *roleFlags) openLedger(ctx context.Context, keys *wire.Keys) (*ledger.Ledger, error) {
	defer sayIfSlow("etcd")()
	config := f.ledgerConfig(keys)
	// gRPC takes a refused handshake for an outage, and would try for ever without saying why.
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	go func() {
		if err := f.etcdMisconfigured(ctx, config.TLS); err != nil {
			fail(err)
		}
	}()
	records, err := ledger.Open(ctx, config)
	if err != nil && ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return records, err
}

// etcdMisconfigured returns an error once every member of etcd fails its handshake for a reason that waiting will not cure.
// It returns nil when ctx ends, and so makes no connection if etcd answers promptly.
func (f *roleFlags) etcdMisconfigured(ctx context.Context, given *tls.Config) error {
	config := cmp.Or(given, &tls.Config{MinVersion: tls.VersionTLS12})
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Second):
		}
		var errs []error
		for _, endpoint := range f.etcd {
			address, secure := strings.CutPrefix(strings.TrimSuffix(endpoint, "/"), "https://")
			if !secure && (given == nil || strings.HasPrefix(address, "http://")) {
				return nil
			}
			if err := wire.TryHandshake(ctx, address, config); err != nil {
				errs = append(errs, fmt.Errorf("etcd at %s: %w", address, err))
			}
		}
		if len(errs) == len(f.etcd) {
			return fmt.Errorf("%w; check --etcd and --keys, or --etcd-ca and --etcd-cert if etcd has its own authority", errors.Join(errs...))
		}
	}
}
