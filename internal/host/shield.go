package host

import (
	"context"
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
	members, names := h.config.Ledger.NewPeers(), map[string]resolved{}
	var gateways []string
	update := func() {
		ctx, cancel := context.WithTimeout(h.life, shieldEvery)
		defer cancel()
		_ = members.Refresh(ctx) // the old list will do
		if now, err := h.config.Ledger.Gateways(ctx); err == nil {
			gateways = now
		}
		addresses := slices.Concat(h.config.Services, gateways)
		for _, m := range members.List() {
			addresses = append(addresses, m.Address)
		}
		var deny []netip.Prefix
		for _, address := range addresses {
			name := hostOf(address)
			if name != "" && time.Since(names[name].at) > nameLife {
				if prefixes, err := resolve(ctx, name); err == nil {
					names[name] = resolved{prefixes, time.Now()}
				} else {
					slog.Warn("cannot look up a name that egress must not reach", "name", name, "error", err)
				}
			}
			deny = append(deny, names[name].prefixes...)
		}
		h.runtime.SetDeny(deny)
	}
	update()
	go func() {
		for sleep(h.life, shieldEvery) {
			update()
		}
	}()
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
