package main

import (
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/pflag"

	"github.com/forkyard/forkyard/internal/sandbox"
)

// egressFlags are the operator's rules on what sandboxes may reach.
type egressFlags struct{ deny, allow []string }

func (f *egressFlags) add(flags *pflag.FlagSet) {
	flags.StringSliceVar(&f.deny, "deny", nil, "CIDR ranges that sandboxes never reach, beside the roles, --etcd and --store")
	// Off, so that untrusted code reaches nothing of the operator's network. It gains access and no speed, so nothing was measured. Set it
	// for a model server or a package mirror at a private address. See journal/egress.md.
	flags.StringSliceVar(&f.allow, "allow", nil,
		"private CIDR ranges that open egress may reach; or ADDRESS:PORT of a service, such as the model, even on a machine of the cluster")
}

func (f *egressFlags) apply(config *sandbox.Config) error {
	for _, text := range f.deny {
		prefix, err := netip.ParsePrefix(text)
		if err != nil {
			return fmt.Errorf("--deny: %w", err)
		}
		config.Deny = append(config.Deny, prefix)
	}
	for _, text := range f.allow {
		if prefix, err := netip.ParsePrefix(text); err == nil {
			config.AllowPrivate = append(config.AllowPrivate, prefix)
			continue
		}
		service, err := netip.ParseAddrPort(text)
		if err != nil || !service.Addr().IsGlobalUnicast() {
			return fmt.Errorf("--allow: %q is neither a CIDR range nor ADDRESS:PORT; a sandbox cannot name its host's loopback", text)
		}
		config.AllowServices = append(config.AllowServices, service)
	}
	return nil
}

// args returns the flags again, for a host that `up` starts.
func (f *egressFlags) args() []string {
	return []string{"--deny=" + strings.Join(f.deny, ","), "--allow=" + strings.Join(f.allow, ",")}
}
