package api

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"
)

// hostName needs a letter in its last label, so that a mistyped address is not taken for a name.
var hostName = regexp.MustCompile(`^(\*\.)?([a-z0-9_-]{1,63}\.)*[a-z][a-z0-9-]{0,62}$`)

// Parse returns the ranges and the host names that n allows. An open network allows one range, of all addresses.
// Names are in lower case, and one that begins with "*." stands for all the names beneath it.
func (n *Network) Parse() (ranges []netip.Prefix, names []string, err error) {
	for _, entry := range n.GetAllow() {
		name := strings.ToLower(strings.TrimSuffix(entry, "."))
		if prefix, err := netip.ParsePrefix(entry); err == nil {
			ranges = append(ranges, prefix.Masked())
		} else if addr, err := netip.ParseAddr(entry); err == nil {
			ranges = append(ranges, netip.PrefixFrom(addr, addr.BitLen()))
		} else if len(name) <= 253 && hostName.MatchString(name) {
			names = append(names, name)
		} else {
			return nil, nil, Errorf(Invalid, "%.80q is not an address, a CIDR range or a host name", entry)
		}
	}
	if n.GetOpen() {
		ranges = append(ranges, netip.PrefixFrom(netip.IPv4Unspecified(), 0))
	}
	return ranges, names, nil
}

// Common returns a network that allows nothing but what both n and other allow.
// It compares entries as they are written, so it may allow less than it could.
func (n *Network) Common(other *Network) *Network {
	common := &Network{Open: n.GetOpen() && other.GetOpen()}
	for _, entry := range slices.Concat(n.GetAllow(), other.GetAllow()) {
		allows := func(side *Network) bool { return side.GetOpen() || slices.Contains(side.GetAllow(), entry) }
		if allows(n) && allows(other) && !slices.Contains(common.Allow, entry) {
			common.Allow = append(common.Allow, entry)
		}
	}
	return common
}
