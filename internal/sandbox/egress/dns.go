package egress

import (
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	dnsPort    = 53
	maxDNSSize = 4096
	// nextServerAfter is how long a server is the last to have been asked. It is heard for dnsPatience, which is glibc's two tries.
	nextServerAfter = 2 * time.Second
	dnsPatience     = 10 * time.Second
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
		query := slices.Clone(buf[:n])
		r.startCounted(func() {
			if answer := r.lookUp(r.life, "udp", query); answer != nil {
				_, _ = inner.WriteTo(answer, from) // the program asks again if this is lost
			}
		})
	}
}

func (r *relay) resolveTCP(inner net.Conn) {
	started := r.startCounted(func() {
		defer inner.Close()
		defer context.AfterFunc(r.life, func() { reset(inner) })()
		for {
			query, err := readFramed(inner)
			if err != nil {
				return
			}
			if answer := r.lookUp(r.life, "tcp", query); answer == nil || writeFramed(inner, answer) != nil {
				return
			}
		}
	})
	if !started {
		reset(inner)
	}
}

// startCounted counts f as an outbound connection while it runs, or reports that there are too many.
func (r *relay) startCounted(f func()) bool {
	uncount, err := r.countOutgoing()
	if err != nil {
		return false
	}
	r.network.joined.Add(1)
	r.start(func() {
		defer uncount()
		defer r.network.joined.Add(-1)
		f()
	})
	return true
}

// lookUp returns the first answer to a query, or nil if no server gives one.
func (r *relay) lookUp(ctx context.Context, protocol string, query []byte) []byte {
	policy := r.policy.Load()
	if question, isListed := questionAlone(policy, query); isListed {
		query = question
	} else if !policy.allowsAnyLookup() {
		return noSuchName(query)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	servers := r.resolvers()
	answers := make(chan []byte, len(servers))
	for waiting := 0; waiting+len(servers) > 0; {
		if len(servers) > 0 {
			server := servers[0]
			servers, waiting = servers[1:], waiting+1
			go func() { answers <- r.ask(ctx, protocol, server, query) }()
		}
		select {
		case answer := <-answers:
			if waiting--; answer != nil {
				policy.Known.learn(query, answer)
				return answer
			}
		case <-time.After(nextServerAfter):
		}
	}
	return nil
}

// ask returns one server's answer, or nil.
func (r *relay) ask(ctx context.Context, protocol string, server netip.AddrPort, query []byte) []byte {
	ctx, cancel := context.WithTimeout(ctx, dnsPatience)
	defer cancel()
	conn, err := r.dial(ctx, protocol, server)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() }) // nothing is buffered
	if protocol == "tcp" {
		_ = writeFramed(conn, query) // if this fails, so does the read
		answer, _ := readFramed(conn)
		return answer
	}
	if _, err := conn.Write(query); err != nil {
		return nil
	}
	answer := make([]byte, maxDNSSize)
	n, err := conn.Read(answer)
	if err != nil {
		return nil
	}
	return answer[:n]
}

// Over TCP, each message follows its length.

func readFramed(from io.Reader) ([]byte, error) {
	var length [2]byte
	if _, err := io.ReadFull(from, length[:]); err != nil {
		return nil, err
	}
	message := make([]byte, be.Uint16(length[:]))
	if _, err := io.ReadFull(from, message); err != nil {
		return nil, err
	}
	return message, nil
}

func writeFramed(to io.Writer, message []byte) error {
	_, err := to.Write(append(be.AppendUint16(nil, uint16(len(message))), message...))
	return err
}
