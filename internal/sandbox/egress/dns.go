package egress

import (
	"context"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	dnsPort    = 53
	dnsTimeout = 2 * time.Second
	maxDNSSize = 4096
)

// resolvers returns the servers to ask, in order.
func (r *relay) resolvers() (servers []netip.AddrPort) {
	if given := r.policy.Load().Resolvers; len(given) > 0 {
		return given
	}
	config, _ := os.ReadFile("/etc/resolv.conf") // without it, the convention is to ask this machine
	for line := range strings.Lines(string(config)) {
		if f := strings.Fields(line); len(f) >= 2 && f[0] == "nameserver" {
			if addr, err := netip.ParseAddr(f[1]); err == nil {
				servers = append(servers, netip.AddrPortFrom(addr, dnsPort))
			}
		}
	}
	if len(servers) == 0 {
		servers = append(servers, netip.AddrPortFrom(loopback, dnsPort))
	}
	return servers
}

func (r *relay) resolveUDP(inner net.PacketConn) {
	buf := make([]byte, maxDNSSize)
	for r.life.Err() == nil {
		n, from, err := inner.ReadFrom(buf)
		if err != nil {
			continue
		}
		uncount, err := r.network.countConnection()
		if err != nil {
			continue
		}
		query := slices.Clone(buf[:n])
		r.start(func() {
			defer uncount()
			if answer := r.lookUp(query); answer != nil {
				_, _ = inner.WriteTo(answer, from) // the program asks again if this is lost
			}
		})
	}
}

// lookUp returns the answer to a query, or nil if no server gives one.
func (r *relay) lookUp(query []byte) []byte {
	policy := r.policy.Load()
	if answer, refused := refuseLookup(policy, query); refused {
		return answer
	}
	question, isListed := questionAlone(policy, query)
	if isListed {
		query = question
	}
	for _, server := range r.resolvers() {
		if answer, err := r.ask(server, query); err == nil {
			if isListed {
				r.known.learn(policy, answer)
			}
			return answer
		}
	}
	return nil
}

func (r *relay) ask(server netip.AddrPort, query []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(r.life, dnsTimeout)
	defer cancel()
	conn, err := r.dial(ctx, "udp", server)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() }) // nothing is buffered
	if _, err := conn.Write(query); err != nil {
		return nil, err
	}
	answer := make([]byte, maxDNSSize)
	n, err := conn.Read(answer)
	return answer[:n], err
}

// followLookups starts or ends anyLookup, as the policy says. The caller holds mu, or is alone.
func (r *relay) followLookups(policy *Policy) {
	if allowed := policy.allowsAnyLookup(); allowed && r.anyLookup == nil {
		r.anyLookup, r.endLookups = context.WithCancel(r.life)
	} else if !allowed && r.anyLookup != nil {
		r.endLookups()
		r.anyLookup = nil
	}
}

// resolveTCP passes queries on unread, and so only where any name may be looked up.
func (r *relay) resolveTCP(inner net.Conn) {
	r.mu.Lock()
	life := r.anyLookup
	r.mu.Unlock()
	if life == nil {
		reset(inner)
		return
	}
	uncount, err := r.network.countConnection()
	if err != nil {
		reset(inner)
		return
	}
	r.start(func() {
		defer uncount()
		for _, server := range r.resolvers() {
			if outer, err := r.dial(life, "tcp", server); err == nil {
				r.join(life, inner, outer)
				return
			}
		}
		reset(inner)
	})
}
