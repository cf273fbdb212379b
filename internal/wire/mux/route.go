package mux

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
)

// redialAfter is the pause after a connection could not be opened, as behind a proxy that passes no WebSockets.
const redialAfter = 10 * time.Second

// A Route makes the calls to one server. Once that has offered it, it opens a connection in the background. No call
// waits for that: without one they go by Plain, and so do those whose request is large or a stream, or that find it full.
type Route struct {
	// URL is the server's, with no path.
	URL   string
	TLS   *tls.Config
	Plain *http.Client
	// Silence ends a connection on which nothing comes for that long, in spite of pings.
	Silence time.Duration

	conn atomic.Pointer[clientConn]
	// kept says that keep is running.
	kept atomic.Bool
}

// Do implements connect.HTTPClient.
func (r *Route) Do(req *http.Request) (*http.Response, error) {
	if conn := r.conn.Load(); conn != nil && req.ContentLength > 0 && req.ContentLength <= maxBody {
		if call := conn.add(req.ContentLength); call != nil {
			return call.roundTrip(req)
		}
	}
	res, err := r.Plain.Do(req)
	if err == nil && res.Header.Get(offerHeader) == version && r.kept.CompareAndSwap(false, true) {
		go r.keep()
	}
	return res, err
}

// HangUp closes the connection that is open, if any, and cancels none of its calls first.
func (r *Route) HangUp() {
	if conn := r.conn.Load(); conn != nil {
		conn.close(net.ErrClosed)
	}
}

// keep opens a connection, and returns when it has ended.
func (r *Route) keep() {
	defer r.kept.Store(false)
	dialer := websocket.Dialer{TLSClientConfig: r.TLS, HandshakeTimeout: r.Silence, ReadBufferSize: readBuffer, WriteBufferSize: writeBuffer}
	socket, res, err := dialer.Dial("ws"+strings.TrimPrefix(r.URL, "http")+Path, nil)
	if err != nil {
		slog.Debug("calls are not multiplexed", "server", r.URL, "error", err)
		time.Sleep(redialAfter)
		return
	}
	_ = res.Body.Close() // it is empty
	conn := &clientConn{link: newLink(socket), calls: map[uint64]*call{}}
	r.conn.Store(conn)
	defer r.conn.Store(nil)
	go conn.watch(r.Silence, func() { conn.send(ping, 0, nil) })
	conn.run()
}
