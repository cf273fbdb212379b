package main

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/spf13/pflag"

	"github.com/forkyard/forkyard/internal/ledger"
)

// leaseFlag is --host-lease.
type leaseFlag struct {
	text string
	// length is set by load.
	length time.Duration
}

func (f *leaseFlag) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.text, "host-lease", "", "how long sandboxes run on while their host reaches neither etcd nor the store; "+
		"a dead host's are resumed under their ids only after that (default $FORKYARD_HOST_LEASE, or "+ledger.DefaultLease.String()+")")
}

func (f *leaseFlag) load() (err error) {
	text := cmp.Or(f.text, os.Getenv("FORKYARD_HOST_LEASE"), ledger.DefaultLease.String())
	f.length, err = time.ParseDuration(text)
	if err != nil || f.length < ledger.ShortTerm || f.length > ledger.LongestLease {
		return fmt.Errorf("--host-lease or $FORKYARD_HOST_LEASE is %q, and must be a time from %v to %v", text, ledger.ShortTerm, ledger.LongestLease)
	}
	return nil
}
