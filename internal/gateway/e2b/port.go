package e2b

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/wire"
)

const trafficHeader = "E2b-Traffic-Access-Token"

// isPublic reports whether a sandbox's ports need no token.
func (h *Handler) isPublic(ctx context.Context, id string) (bool, error) {
	if facts, known := h.guests.GetIfPresent(id); known {
		return facts.public, nil
	}
	return h.anonymous.check(ctx, func() bool {
		facts, err := h.facts(ctx, id)
		return err == nil && facts.public
	})
}

const unreadLimit = 2 * time.Minute

// impatientConn closes itself if the sandbox leaves a write unread for unreadLimit. While a write waits, nothing
// reads from the client, and so nothing would show that it has gone.
type impatientConn struct{ net.Conn }

func (c impatientConn) Write(p []byte) (int, error) {
	defer time.AfterFunc(unreadLimit, func() { _ = c.Close() }).Stop()
	return c.Conn.Write(p)
}

// CloseWrite lets the proxy pass on the end of what an upgraded client sends.
func (c impatientConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// A body is that of a request or of an answer, and notes whether there is more of it to come.
type body struct {
	io.ReadCloser
	midway atomic.Bool
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.midway.Store(err != io.EOF)
	return n, err
}

// An exchange is one request to a port, and its answer.
type exchange struct {
	client         context.Context
	upload, answer body
	// streaming says that the connection is upgraded, and that its client has not ended its data.
	streaming atomic.Bool
	// broken gets the first error of dialling or reading. That of a write does not say why.
	broken chan error
}

func (e *exchange) noteAnswer(res *http.Response) error {
	if res.StatusCode == http.StatusSwitchingProtocols {
		e.streaming.Store(true)
		return nil
	}
	e.answer.midway.Store(res.ContentLength != 0)
	e.answer.ReadCloser, res.Body = res.Body, &e.answer
	return nil
}

// wasCut reports whether the client has gone in the middle of what it sends. After a whole answer it may.
func (e *exchange) wasCut() bool {
	return e.streaming.Load() || e.client.Err() != nil && e.upload.midway.Load() && e.answer.midway.Load()
}

func (e *exchange) noteError(err error) {
	if err != nil {
		select {
		case e.broken <- err:
		default:
		}
	}
}

// fault returns why the exchange has failed with err, unless that is the program's doing.
func (e *exchange) fault(err error) error {
	if _, ours := errors.AsType[*connect.Error](err); !ours { // as for an answer that is no HTTP
		return nil
	}
	select {
	case err = <-e.broken:
	case <-time.After(time.Second):
	}
	why := api.FailureOf(err)
	isOwn := func(ending string) bool { return strings.HasSuffix(why.Message, ending) }
	if !slices.Contains([]api.Failure_Kind{api.Unavailable, api.Refused, api.Incompatible, api.Corrupt, api.Interrupted}, why.Kind) ||
		errors.Is(err, io.EOF) || errors.Is(err, context.Canceled) || isOwn(syscall.ECONNRESET.Error()) || isOwn(os.ErrDeadlineExceeded.Error()) {
		return nil
	}
	return statusError{http.StatusServiceUnavailable, "the request was interrupted through no fault of the sandbox: " + why.Message}
}

// requestConn ends with a reset if its request was cut, so that the program does not take a part for the whole.
type requestConn struct {
	*client.Conn
	*exchange
}

func (c requestConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.noteError(err)
	return n, err
}

func (c requestConn) CloseWrite() error {
	c.streaming.Store(false)
	return c.Conn.CloseWrite()
}

func (c requestConn) Close() error {
	if c.wasCut() {
		c.Abort()
		return nil
	}
	return c.Conn.Close()
}

// removeSecrets keeps our keys and tokens from a sandbox. Any other value of their headers is the sandbox's business.
func (h *Handler) removeSecrets(header http.Header) {
	header.Del(trafficHeader)
	isSecret := func(value string) bool {
		words := strings.FieldsFunc(value, func(r rune) bool { return r == ',' || r == ' ' || r == '\t' }) // it may have a scheme, or be several
		return slices.ContainsFunc(append(words, value, strings.TrimPrefix(value, "Bearer ")), func(word string) bool {
			return tokenForm.MatchString(word) || slices.ContainsFunc(h.keys, func(key string) bool { return same(key, word) })
		})
	}
	for _, name := range []string{"X-Access-Token", api.KeyHeader, "Authorization"} {
		if slices.ContainsFunc(header.Values(name), isSecret) {
			header.Del(name)
		}
	}
}

// dial leaves a paused sandbox paused, as on E2B, if its timeout would destroy it after a resume. A hold is waited out.
func (g *guest) dial(ctx context.Context, port uint16) (*client.Conn, error) {
	passive := g.sandbox(g.box.ID)
	passive.BePassive()
	passive.BeImpatient()
	passive.CheckPorts(&api.PortChecks{})
	g.box.CheckPorts(&api.PortChecks{})
	for {
		conn, err := passive.Dial(ctx, port)
		if api.KindOf(err) != api.Interrupted {
			return conn, err
		}
		switch box, err := g.find(ctx, g.box.ID); {
		case err != nil:
			return nil, err
		case box.OnHold:
		case isPaused(box) && !box.Spec.GetPauseOnExpiry():
			return nil, gone("it is paused")
		default:
			return g.box.Dial(ctx, port)
		}
	}
}

// proxy passes a request, or a WebSocket, to a port inside a sandbox.
func (h *Handler) proxy(w http.ResponseWriter, r *http.Request) error {
	id, text := addressee(r)
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return invalid("%.20q is not a port", text)
	}
	if h.checkToken(forTraffic, id, r.Header.Get(trafficHeader)) || h.checkToken(forEnvd, id, r.Header.Get("X-Access-Token")) {
		wire.Trust(r)
	} else {
		// Unlike E2B we make a port public only on request: knowing an id must grant nothing.
		public, err := h.isPublic(r.Context(), id)
		if err != nil {
			return err
		}
		if !public {
			return statusError{http.StatusForbidden, "send the sandbox's traffic access token in the header " + trafficHeader}
		}
	}
	g := &guest{Handler: h, box: h.sandbox(id)}
	// Or the first bytes of the answer would make an HTTP/1 server discard some of the request. HTTP/2 needs no such word.
	_ = http.NewResponseController(w).EnableFullDuplex()
	e := &exchange{client: r.Context(), broken: make(chan error, 1)}
	e.answer.midway.Store(true)
	(&httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme, p.Out.URL.Host = "http", "sandbox"
			p.Out.URL.RawQuery = p.In.URL.RawQuery // ReverseProxy has dropped what Go would not parse
			if p.Out.Body != nil {
				e.upload.ReadCloser, p.Out.Body = p.Out.Body, &e.upload
			}
			h.removeSecrets(p.Out.Header)
		},
		// A connection that stayed open would keep the sandbox from being parked.
		Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
			conn, err := g.dial(r.Context(), uint16(port))
			if e.noteError(err); err != nil {
				return nil, err
			}
			return impatientConn{requestConn{conn, e}}, nil
		}},
		ModifyResponse: e.noteAnswer,
		FlushInterval:  -1,
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			if explained, ok := g.explain(r.Context(), err).(statusError); ok { //nolint:errorlint // explain does not wrap
				writeError(w, explained)
				return
			} else if fault := e.fault(err); fault != nil {
				writeError(w, fault)
				return
			}
			_ = reply(w, http.StatusBadGateway, object{
				"code": http.StatusBadGateway, "message": "The sandbox is running but port is not open", "sandboxId": id, "port": port,
				"cause": fmt.Sprint(err),
			})
		},
	}).ServeHTTP(w, r)
	return nil
}
