package egress

import (
	"net"
	"net/netip"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

// A sandbox puts an answer of its own into a query for an allowed name. A resolver that refuses such a query by sending
// it back with FORMERR must not make that address allowed. Unbound is such a one.
func TestAnEchoedQueryAllowsNoAddress(t *testing.T) {
	for _, status := range []dnsmessage.RCode{dnsmessage.RCodeFormatError, dnsmessage.RCodeSuccess} {
		t.Run(status.String(), func(t *testing.T) { askWithAnAnswer(t, resolverThatEchoes(t, status)) })
	}
}

func askWithAnAnswer(t *testing.T, server netip.AddrPort) {
	chosen := netip.MustParseAddr("203.0.113.9") // nothing is sent there
	question := dnsmessage.Question{Name: dnsmessage.MustNewName("allowed.test."), Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}
	for name, answers := range map[string][]dnsmessage.Resource{
		"control": nil,
		"with an answer": {{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Type: question.Type, Class: question.Class},
			Body:   &dnsmessage.AResource{A: chosen.As4()},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			policy := &Policy{Names: []string{"allowed.test"}, Resolvers: []netip.AddrPort{server}, Known: new(KnownNames)}
			r := &relay{life: t.Context(), network: NewNetwork(t.Context(), Config{Fenced: func() bool { return false }, Host: &Host{}})}
			r.policy.Store(policy)
			query, err := (&dnsmessage.Message{Questions: []dnsmessage.Question{question}, Answers: answers}).Pack()
			if err != nil {
				t.Fatal(err)
			}
			t.Logf("the reply has %d bytes", len(r.lookUp(t.Context(), "udp", query)))
			r.policy.Store(&Policy{Allow: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}, Resolvers: policy.Resolvers, Known: policy.Known})
			r.lookUp(t.Context(), "udp", query) // under open egress, which is then narrowed
			if policy.permits(destination{AddrPort: netip.AddrPortFrom(chosen, 443), names: policy.Known.of(chosen)}) {
				t.Errorf("a network of only allowed.test now permits %v, which the sandbox chose", chosen)
			}
		})
	}
}

func resolverThatEchoes(t *testing.T, status dnsmessage.RCode) netip.AddrPort {
	conn, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	go func() {
		for buf := make([]byte, maxDNSSize); ; {
			n, from, err := conn.ReadFrom(buf)
			if err != nil {
				return
			}
			buf[2], buf[3] = buf[2]|0x80, byte(status)
			_, _ = conn.WriteTo(buf[:n], from)
		}
	}()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort()
}
