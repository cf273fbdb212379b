package egress

import (
	"net/netip"
	"strings"
	"testing"
)

func TestPolicy(t *testing.T) {
	const cluster, own = "203.0.113.9", "203.0.113.10"
	for _, c := range []struct {
		why, allow, to, name string
		want                 bool
	}{
		{"closed", "", "198.51.100.1:80", "", false},
		{"closed, even for a service", "", own + ":8000", "", false},
		{"open", "0.0.0.0/0", "198.51.100.1:80", "", true},
		{"metadata", "169.254.169.254/32", "169.254.169.254:80", "", false},
		{"the cluster", cluster + "/32", cluster + ":80", "", false},
		{"this machine", "0.0.0.0/0", own + ":80", "", false},
		{"a service on this machine", "0.0.0.0/0", own + ":8000", "", true},
		{"private, when open", "0.0.0.0/0", "10.1.1.1:80", "", false},
		{"private, inside a wider range", "8.0.0.0/5", "10.1.1.1:80", "", false},
		{"private, and the operator allows it", "0.0.0.0/0", "10.2.1.1:80", "", true},
		{"private, and the owner names it", "10.1.1.0/24", "10.1.1.1:80", "", true},
		{"a name", "pypi.org", "198.51.100.1:443", "pypi.org", true},
		{"a name beneath one", "pypi.org", "198.51.100.1:443", "files.pypi.org", false},
		{"a wildcard", "*.pypi.org", "198.51.100.1:443", "a.files.pypi.org", true},
		{"a name that only ends like a wildcard", "*.pypi.org", "198.51.100.1:443", "notpypi.org", false},
		{"a name that leads to a private address", "pypi.org", "10.1.1.1:443", "pypi.org", false},
		{"a name that leads to the cluster", "pypi.org", cluster + ":443", "pypi.org", false},
	} {
		policy := Policy{
			Deny:     func(addr netip.Addr) bool { return addr.String() == cluster },
			Private:  []netip.Prefix{netip.MustParsePrefix("10.2.0.0/16")},
			Services: []netip.AddrPort{netip.MustParseAddrPort(own + ":8000")},
		}
		if strings.Contains(c.allow, "/") {
			policy.Allow = []netip.Prefix{netip.MustParsePrefix(c.allow)}
		} else {
			policy.Names = strings.Fields(c.allow)
		}
		to := destination{netip.MustParseAddrPort(c.to), strings.Fields(c.name), strings.HasPrefix(c.to, own+":")}
		if got := policy.permits(to); got != c.want {
			t.Errorf("%s: permitted is %v", c.why, got)
		}
	}
}
