package egress

import (
	"net/netip"
	"slices"
	"strings"
)

var (
	// metadataServers are those of Alibaba's cloud and Azure, which are not link-local.
	metadataServers = []netip.Addr{netip.MustParseAddr("100.100.100.200"), netip.MustParseAddr("168.63.129.16")}
	// privateRanges are where an organisation's own machines are: RFC 1918, and RFC 6598, which clouds use too.
	privateRanges = []netip.Prefix{
		netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("172.16.0.0/12"),
		netip.MustParsePrefix("192.168.0.0/16"), netip.MustParsePrefix("100.64.0.0/10"),
	}
)

// Policy says what a jail may reach outside. The zero value allows nothing.
//
// A destination must first be in Allow or Names, which the sandbox's owner sets. Then:
//   - link-local, multicast and metadata addresses are never reached;
//   - one of Services is reached;
//   - this machine's own addresses, and what Deny names, are not;
//   - a private address is reached only if it is in Private, or if the owner has named a range that is private itself.
type Policy struct {
	Allow []netip.Prefix
	// Names are host names in lower case. One that begins with "*." stands for all the names beneath it.
	Names []string
	// Known says which addresses those have, and learns from each lookup. It must be set if anything is allowed.
	Known *KnownNames

	// Deny, if set, is asked at each connection.
	Deny func(netip.Addr) bool
	// Withheld, if set, is asked about a connection that only Deny could have refused. It refuses it all the same.
	Withheld func() bool
	// OnShortage, if set, is called before a connection or a lookup is refused for ErrHostIsShort.
	OnShortage func()
	// Private are the private ranges that the operator allows.
	Private []netip.Prefix
	// Services are single ports that the operator allows, even on a machine of the cluster.
	Services []netip.AddrPort
	// Resolvers answer the jail's DNS queries. If there are none, the host's do.
	Resolvers []netip.AddrPort
}

// A destination is all that a decision needs to know of where a connection goes.
type destination struct {
	netip.AddrPort
	// names are those that the address is known to have.
	names []string
	// onThisMachine says that the host would deliver to itself.
	onThisMachine bool
}

func (p *Policy) isClosed() bool { return len(p.Allow) == 0 && len(p.Names) == 0 }

func (p *Policy) permits(to destination) bool {
	addr := to.Addr()
	switch {
	case !contains(p.Allow, addr) && !slices.ContainsFunc(to.names, p.allowsName):
		return false
	case !addr.IsGlobalUnicast() || slices.Contains(metadataServers, addr):
		return false
	case slices.Contains(p.Services, to.AddrPort):
		return true
	case to.onThisMachine || p.Deny != nil && p.Deny(addr):
		return false
	}
	isNamed := func(named netip.Prefix) bool { return named.Contains(addr) && isPrivate(named) }
	allowed := !contains(privateRanges, addr) || contains(p.Private, addr) || slices.ContainsFunc(p.Allow, isNamed)
	return allowed && (p.Withheld == nil || !p.Withheld())
}

func (p *Policy) allowsName(name string) bool {
	return slices.ContainsFunc(p.Names, func(allowed string) bool {
		if suffix, wildcard := strings.CutPrefix(allowed, "*"); wildcard {
			return strings.HasSuffix(name, suffix)
		}
		return name == allowed
	})
}

// allowsAnyLookup is false if only names are allowed. A lookup of another name could then only carry data out.
func (p *Policy) allowsAnyLookup() bool { return len(p.Allow) > 0 }

func contains(ranges []netip.Prefix, addr netip.Addr) bool {
	return slices.ContainsFunc(ranges, func(r netip.Prefix) bool { return r.Contains(addr) })
}

func isPrivate(r netip.Prefix) bool {
	return slices.ContainsFunc(privateRanges, func(private netip.Prefix) bool {
		return private.Contains(r.Addr()) && r.Bits() >= private.Bits()
	})
}
