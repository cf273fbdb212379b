package egress

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"
)

func TestNarrowingToNamesEndsLookupsOverTCP(t *testing.T) {
	resolver, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer resolver.Close()
	accepted := func(from func(address string)) net.Conn {
		from(resolver.Addr().String())
		conn, err := resolver.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	inner := accepted(func(address string) {
		jail, err := net.Dial("tcp4", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = jail.Close() })
	})
	n := NewNetwork(t.Context(), Config{Fenced: func() bool { return false }, Host: &Host{}})
	n.relay = &relay{life: t.Context(), network: n}
	servers := []netip.AddrPort{resolver.Addr().(*net.TCPAddr).AddrPort()}
	if err := n.SetPolicy(Policy{Allow: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}, Resolvers: servers}); err != nil {
		t.Fatal(err)
	}
	outer := accepted(func(string) { n.relay.resolveTCP(inner) })
	if err := n.SetPolicy(Policy{Names: []string{"allowed.test"}, Resolvers: servers}); err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(10*time.Second, func() { t.Error("the connection to the resolver lives on"); _ = outer.Close() }).Stop()
	_, _ = io.Copy(io.Discard, outer)
}
