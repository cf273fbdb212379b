package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"
)

const (
	shieldEvery = 8 * time.Second
	// Names are looked up again after this long. Until a lookup succeeds, the old answer stands.
	nameLife = time.Minute
)

type resolved struct {
	prefixes []netip.Prefix
	at       time.Time
}

// shieldCluster keeps sandboxes' egress away from the cluster's members, gateways, etcd and
// the store. The first list is in force when it returns.
func (h *Host) shieldCluster() {
	members := h.config.Ledger.NewPeers()
	book := addressBook{resolve: resolve, names: map[string]resolved{}}
	var gateways, aliases []string
	listed := false // members and gateways have been read at least once
	update := func() {
		ctx, cancel := context.WithTimeout(h.life, shieldEvery)
		defer cancel()
		// After a failure the old lists will do.
		membersErr := members.Refresh(ctx)
		if addresses, names, err := h.config.Ledger.Gateways(ctx); err == nil {
			gateways, aliases = addresses, names
			listed = listed || membersErr == nil
		}
		addresses := slices.Concat(h.config.Services, gateways)
		for _, m := range members.List() {
			addresses = append(addresses, m.Address)
		}
		deny, err := book.prefixes(ctx, addresses)
		more, _ := book.prefixes(ctx, aliases) // only a gateway's own machine need know its name
		if !listed {
			err = errors.New("the cluster's members have not been read from etcd")
		}
		if err != nil {
			slog.Error("egress is closed, as it might reach the cluster", "error", err)
			h.runtime.CloseEgress(true) // before the list, which is not whole
			h.egressProblem.Store(new("egress is closed: " + err.Error()))
		} else {
			h.egressProblem.Store(nil)
		}
		h.runtime.SetDeny(append(deny, more...))
		h.runtime.CloseEgress(err != nil)
	}
	update()
	go func() {
		for sleep(h.life, shieldEvery) {
			update()
		}
	}()
}

// An addressBook remembers what the cluster's names have resolved to.
type addressBook struct {
	resolve func(ctx context.Context, name string) ([]netip.Prefix, error)
	names   map[string]resolved
}

// prefixes returns the machines behind addresses. It fails if a name has never resolved.
func (b addressBook) prefixes(ctx context.Context, addresses []string) (all []netip.Prefix, unknown error) {
	for _, address := range addresses {
		name := hostOf(address)
		if name != "" && time.Since(b.names[name].at) > nameLife {
			prefixes, err := b.resolve(ctx, name)
			switch {
			case err == nil:
				b.names[name] = resolved{prefixes, time.Now()}
			case b.names[name].at.IsZero():
				unknown = fmt.Errorf("the cluster's address %s does not resolve: %w", name, err)
			default:
				slog.Warn("cannot look up a name that egress must not reach", "name", name, "error", err)
			}
		}
		all = append(all, b.names[name].prefixes...)
	}
	return all, unknown
}

// hostOf returns the host of a URL or of HOST[:PORT].
func hostOf(address string) string {
	if !strings.Contains(address, "://") {
		address = "//" + address
	}
	parsed, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return parsed.Hostname()
}

func resolve(ctx context.Context, name string) (prefixes []netip.Prefix, err error) {
	addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
	for _, addr := range addrs {
		prefixes = append(prefixes, netip.PrefixFrom(addr.Unmap(), addr.Unmap().BitLen()))
	}
	return prefixes, err
}
