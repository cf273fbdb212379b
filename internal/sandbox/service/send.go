package service

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/forkyard/forkyard/api"
)

const (
	connectTimeout           = 10 * time.Second
	fencePoll                = 100 * time.Millisecond
	firstRetry, longestRetry = 100 * time.Millisecond, 5 * time.Second
)

// ErrForbidden is for an address that no sandbox may reach.
var ErrForbidden = errors.New("that address is the cluster's own, or is denied; an operator allows one port with --allow ADDRESS:PORT")

var (
	errFenced = errors.New("the host is fenced")
	// hopByHop are the headers that are about one connection (RFC 9110, section 7.6.1).
	hopByHop = []string{"Connection", "Keep-Alive", "Proxy-Connection", "Proxy-Authorization", "Te", "Upgrade", "Expect"}

	tries = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "forkyard_service_tries_total", Help: "Requests sent to sandboxes' services: answered, failed, or cut by the program, a pause or a fence.",
	}, []string{"outcome"})
)

// A refusal is an error that another try would meet too.
type refusal struct {
	status int
	error
}

func (r refusal) Unwrap() error { return r.error }

// An unreachable is a failure before any of the request was sent, so that no program can have caused it.
type unreachable struct{ error }

func (u unreachable) Unwrap() error { return u.error }

// ask sends the request until it has a whole answer.
func (x *exchange) ask(bodyBytes int64) (*message, error) {
	t := x.table
	t.waiting.Add(1)
	defer t.waiting.Add(-1)
	if x.silentSince = time.Now().Add(-x.waited); x.waited > 0 { // before it was saved
		x.lose(x.waited)
	}
	var failingSince time.Time
	var breaks int
	var inDoubt, blameless bool // it has been excused for a break, and for something else
	for delay := firstRetry; ; delay = min(2*delay, longestRetry) {
		ctx, resend := context.WithCancel(x.life)
		forget := t.host.onReset(resend)
		answer, err := x.try(ctx, resend, bodyBytes)
		forget()
		cut := ctx.Err() != nil || errors.Is(err, errFenced) // for a new address or a fence, which is not the service's failure
		switch {
		case err == nil:
			tries.WithLabelValues("answered").Inc()
			return answer, nil
		case cut:
			tries.WithLabelValues("cut").Inc()
			failingSince, delay = time.Time{}, firstRetry
		default:
			tries.WithLabelValues("failed").Inc()
			if failingSince = cmp.Or(failingSince, time.Now()); isFinal(err) || time.Since(failingSince) >= t.host.patience {
				return nil, err
			}
		}
		if x.life.Err() != nil {
			return nil, err
		}
		// A request can itself make a service hang up. One that does so at once, or again, is taken for that.
		resume := func() {}
		if _, away := errors.AsType[unreachable](err); cut || away {
			x.lose(x.waited)
			resume, blameless = x.stopDeadlines(), true
		} else if breaks++; breaks == 1 && x.waited > tolerated {
			blameless = x.delayed.Load()
			x.lose(x.waited)
			resume, inDoubt = x.stopDeadlines(), true
		} else if inDoubt && !blameless {
			x.delayed.Store(false)
			inDoubt = false
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			failingSince, delay = time.Time{}, firstRetry
		}
		resume()
		resend()
	}
}

// try sends the request once, and returns the answer as the program is to get it.
func (x *exchange) try(ctx context.Context, resend context.CancelFunc, bodyBytes int64) (answer *message, err error) {
	t := x.table
	done, err := t.holdHead(ctx, x.headCost)
	if err != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		x.waited, x.trouble = 0, err.Error()
		return nil, err
	}
	defer done()
	req, err := parse(&messageReader{message: x.request})
	if err != nil {
		return nil, err
	}
	x.idle.Store(isStanding(req) && !x.hadMessage && !x.delayed.Load())
	name := fmt.Sprintf("%.256s", strings.ToLower((&url.URL{Host: req.Host}).Hostname())) // it outlives the try
	t.mu.Lock()
	x.name, x.resend, x.triedAt = name, resend, time.Now()
	service := t.services[x.name]
	t.mu.Unlock()
	if err = x.address(req, service, bodyBytes); err == nil {
		answer, err = x.send(ctx, req, service)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if x.waited, x.triedAt, x.trouble = time.Since(x.triedAt), (time.Time{}), ""; err != nil && ctx.Err() == nil {
		err = fmt.Errorf("the service %.80q: %w", x.name, err)
		x.trouble = err.Error()
	}
	return answer, err
}

// isStanding reports whether req opens the stream on which an MCP server may send something unasked. One that resumes a stream awaits an answer.
func isStanding(req *http.Request) bool {
	return req.Method == http.MethodGet && req.Header.Get(mcpSession) != "" && req.Header.Get("Last-Event-Id") == ""
}

func isFinal(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, refused := errors.AsType[refusal](err)
	return untrusted || refused || errors.Is(err, errLost) || errors.Is(err, ErrForbidden) || errors.Is(err, errTooLarge) || errors.Is(err, errRejected)
}

// address turns the program's request into one for the service.
func (x *exchange) address(req *http.Request, service *api.Service, bodyBytes int64) error {
	if service == nil {
		return refusal{http.StatusMisdirectedRequest, errors.New("the sandbox has no service of that name")}
	}
	// TRACE would show the secret headers.
	if method := strings.ToUpper(req.Method); method == http.MethodTrace || method == http.MethodConnect || req.ProtoMajor != 1 {
		return refusal{http.StatusNotImplemented, errors.New("a service takes HTTP/1, and no TRACE or CONNECT")}
	}
	if strings.EqualFold(req.Header.Get("Upgrade"), "websocket") {
		return refusal{http.StatusUpgradeRequired, errors.New("a service takes no WebSocket, as that cannot be sent again")}
	}
	isSeparator := func(r rune) bool { return strings.ContainsRune(`/\;`, r) }
	if req.URL.Opaque != "" || slices.Contains(strings.FieldsFunc(req.URL.Path, isSeparator), "..") {
		return refusal{http.StatusBadRequest, errors.New("its path leads out of the service's")}
	}
	target, err := url.Parse(service.Url)
	if err != nil {
		return err
	}
	(&httputil.ProxyRequest{Out: req}).SetURL(target)
	req.RequestURI, req.TransferEncoding, req.Trailer, req.ContentLength = "", nil, nil, bodyBytes
	if bodyBytes == 0 {
		req.Body = http.NoBody
	}
	dropHopByHop(req.Header)
	req.Header.Del("Accept-Encoding")             // a compressed stream could not be kept alive
	req.Header.Set("User-Agent", req.UserAgent()) // or Go's would stand in for none
	for name, value := range service.Headers {
		req.Header.Set(name, value)
	}
	req.Header.Set(api.SandboxIDHeader, x.table.id)
	req.Header.Set(api.RequestIDHeader, x.id)
	return nil
}

func dropHopByHop(header http.Header) {
	for _, name := range append(strings.Split(strings.Join(header.Values("Connection"), ","), ","), hopByHop...) {
		header.Del(strings.TrimSpace(name))
	}
}

func (x *exchange) send(ctx context.Context, req *http.Request, service *api.Service) (*message, error) {
	host := x.table.host
	connected := x.watchConnect()
	defer connected()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected() }})
	for host.cfg.Fenced() && ctx.Err() == nil {
		time.Sleep(fencePoll)
	}
	res, err := host.transport.RoundTrip(req.WithContext(ctx))
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return nil, unreachable{err}
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = res.Body.Close() }() // it has only been read
	dropHopByHop(res.Header)
	if path, within := strings.CutPrefix(res.Header.Get("Location"), strings.TrimSuffix(service.Url, "/")+"/"); within {
		res.Header.Set("Location", "http://"+x.name+"/"+path)
	}
	answer := x.table.newMessage()
	if err = x.holdBack(res, answer); err == nil && answer.Start() > 0 {
		err = errLost
	}
	if err != nil {
		answer.drop()
		return nil, err
	}
	return answer, nil
}

// explain returns the answer of a request that has failed for good.
func (x *exchange) explain(err error) *message {
	status := http.StatusBadGateway
	if r, ok := errors.AsType[refusal](err); ok {
		status = r.status
	} else if _, ok := errors.AsType[unreachable](err); (ok || errors.Is(err, errLost)) && x.life.Err() == nil {
		x.table.noteHarm("a request could not be sent: " + err.Error())
	}
	answer := x.table.newMessage()
	if x.streaming { // it is too late for a status, so the stream breaks off
		return answer
	}
	text := "forkyard: " + err.Error() + "\n"
	res := &http.Response{
		StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Close: true, Header: http.Header{"Content-Type": {"text/plain; charset=utf-8"}},
		Body: io.NopCloser(strings.NewReader(text)), ContentLength: int64(len(text)),
	}
	var whole bytes.Buffer
	_ = res.Write(&whole) // from memory to memory
	answer.fill(whole.Bytes())
	return answer
}

func (h *Host) dial(ctx context.Context, _, address string) (net.Conn, error) {
	// The check comes after the lookup, so that no name leads round it.
	dialer := net.Dialer{Timeout: connectTimeout, Control: func(_, resolved string, _ syscall.RawConn) error {
		to, err := netip.ParseAddrPort(resolved)
		if err != nil {
			return err
		}
		return h.cfg.Check(to)
	}}
	conn, err := dialer.DialContext(ctx, "tcp4", address)
	if err != nil {
		return nil, unreachable{err}
	}
	// What is buffered at a close must not arrive later: the sandbox may by then run elsewhere.
	_ = conn.(*net.TCPConn).SetLinger(0) // fails only for a closed socket
	return fencedConn{conn, h.cfg.Fenced}, nil
}

type fencedConn struct {
	net.Conn
	fenced func() bool
}

func (c fencedConn) Write(p []byte) (int, error) {
	if c.fenced() {
		return 0, errFenced
	}
	return c.Conn.Write(p)
}
