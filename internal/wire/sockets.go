package wire

import (
	"context"
	"net"
	"sync"

	"github.com/forkyard/forkyard/internal/wire/mux"
)

// sockets are a Dialer's connections of HTTP/2. open is nil once it has hung up.
type sockets struct {
	mu   sync.Mutex
	open map[net.Conn]bool
}

type keptSocket struct {
	net.Conn
	in *sockets
}

func (k keptSocket) Close() error {
	k.in.mu.Lock()
	delete(k.in.open, k.Conn)
	k.in.mu.Unlock()
	return k.Conn.Close()
}

func (s *sockets) keeping(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.open == nil {
			_ = conn.Close() // nothing has been sent
			return nil, net.ErrClosed
		}
		s.open[conn] = true
		return keptSocket{conn, s}, nil
	}
}

// HangUp ends its connections for good, as the end of the process would. A stream that was
// cancelled instead would look to the other end like one that its own caller had given up.
func (d *Dialer) HangUp() {
	d.sockets.mu.Lock()
	defer d.sockets.mu.Unlock()
	for conn := range d.sockets.open {
		_ = conn.Close() // which fails only if it is closed already
	}
	d.sockets.open = nil
	d.routes.Range(func(_, route any) bool {
		route.(*mux.Route).HangUp()
		return true
	})
}
