package egress

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

func TestNarrowingToNamesEndsLookupsOverTCP(t *testing.T) {
	serve := func(handle func(net.Conn)) netip.AddrPort {
		l, err := net.Listen("tcp4", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = l.Close() })
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				go handle(conn)
			}
		}()
		return l.Addr().(*net.TCPAddr).AddrPort()
	}
	var asked atomic.Int32
	servers := []netip.AddrPort{serve(func(conn net.Conn) {
		defer conn.Close()
		asked.Add(1)
		_, _ = io.Copy(conn, conn)
	})}
	n := NewNetwork(t.Context(), Config{Fenced: func() bool { return false }, Host: &Host{}})
	n.relay = &relay{life: t.Context(), network: n}
	n.relay.policy.Store(&Policy{})
	jail, dialErr := net.Dial("tcp4", serve(n.relay.resolveTCP).String())
	query, err := (&dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName("secret.test."), Type: dnsmessage.TypeA}}}).Pack()
	if err := errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	defer jail.Close()
	for i, policy := range []Policy{{Allow: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}}, {Names: []string{"allowed.test"}}} {
		policy.Resolvers, policy.Known = servers, new(KnownNames)
		if err := errors.Join(n.SetPolicy(policy), writeFramed(jail, query)); err != nil {
			t.Fatal(err)
		}
		answer, readErr := readFramed(jail)
		header, err := new(dnsmessage.Parser).Start(answer)
		if refused := header.RCode == dnsmessage.RCodeNameError; readErr != nil || err != nil || refused != (i == 1) || asked.Load() != 1 {
			t.Fatalf("lookup %d gives %v, after %d at the resolver: %v, %v", i, header.RCode, asked.Load(), readErr, err)
		}
	}
}
