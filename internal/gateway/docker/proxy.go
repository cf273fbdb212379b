package docker

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// A Proxy runs on the machine of Docker's clients. It passes their calls on to a gateway as they are, and listens on the published
// ports of the containers that they start, for as long as those run. See journal/docker-ports.md.
type Proxy struct {
	life      context.Context
	yard      *client.Client
	gateway   *url.URL
	transport *http.Transport
	plain     *httputil.ReverseProxy
	reserved  reservedPorts

	mu sync.Mutex
	// published is by the container's id.
	published map[string]*publication
}

type publication struct {
	listeners []net.Listener
	// holders counts the starts, each of which keeps the ports open until the container has ended.
	holders int
}

// NewProxy returns one that works until ctx ends. yard carries the published ports' connections.
func NewProxy(ctx context.Context, yard *client.Client, gateway *url.URL) *Proxy {
	p := &Proxy{life: ctx, yard: yard, gateway: gateway, published: map[string]*publication{}}
	p.transport = &http.Transport{TLSClientConfig: yard.TLSConfig(), DisableCompression: true, MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute}
	p.plain = &httputil.ReverseProxy{
		Transport: p.transport, FlushInterval: -1, Rewrite: func(r *httputil.ProxyRequest) { p.direct(r.Out) },
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			endpoint(func(http.ResponseWriter, *http.Request) error { return err }).ServeHTTP(w, r)
		},
	}
	return p
}

func (p *Proxy) direct(r *http.Request) {
	r.URL.Scheme, r.URL.Host, r.Host, r.RequestURI = p.gateway.Scheme, p.gateway.Host, "", ""
	r.Header.Set(api.DockerProxyHeader, "1")
}

var containerCall = regexp.MustCompile(`^(.*/containers/)(?:create|([^/]+)/(?:re)?start)$`)

func (p *Proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	endpoint(func(w http.ResponseWriter, r *http.Request) (err error) {
		switch call := containerCall.FindStringSubmatch(r.URL.Path); {
		case !prefix.MatchString(r.URL.Path):
			return noSuchCall(w, r)
		case r.Header.Get("Upgrade") != "":
			return p.serveStream(w, r)
		case call == nil || r.Method != http.MethodPost:
		case call[2] == "":
			err = p.chooseAddresses(r)
		default:
			var watch func()
			if watch, err = p.publish(r.Context(), call[1], call[2]); watch != nil {
				defer func() { go watch() }()
			}
		}
		if err == nil {
			p.plain.ServeHTTP(w, r)
		}
		return err
	}).ServeHTTP(w, r)
}

// chooseAddresses fills in what a create leaves open. Unlike Docker's, the default address is the loopback: a sandbox runs untrusted code.
func (p *Proxy) chooseAddresses(r *http.Request) error {
	text, err := io.ReadAll(io.LimitReader(r.Body, maxJSON))
	if err != nil {
		return err
	}
	var all, host map[string]json.RawMessage
	var bindings portBindings
	// A gateway says what is wrong with a body.
	if json.Unmarshal(text, &all) == nil && json.Unmarshal(all["HostConfig"], &host) == nil && json.Unmarshal(host["PortBindings"], &bindings) == nil {
		for _, list := range bindings {
			for i := range list {
				b := &list[i]
				b.HostIp = cmp.Or(b.HostIp, "127.0.0.1")
				if b.HostPort != "" && b.HostPort != "0" {
					continue
				}
				if b.HostPort, err = p.reserved.choose(b.HostIp); err != nil {
					return api.Errorf(api.Invalid, "%v", err)
				}
			}
		}
		host["PortBindings"], _ = json.Marshal(bindings) // all three have just been decoded
		all["HostConfig"], _ = json.Marshal(host)
		text, _ = json.Marshal(all)
	}
	r.Body, r.ContentLength, r.TransferEncoding = io.NopCloser(bytes.NewReader(text)), int64(len(text)), nil
	return nil
}

// ask makes a call of its own. Its path has the token of the client that it is for.
func (p *Proxy) ask(ctx context.Context, method, path string, answer any) (status int, err error) {
	req, err := http.NewRequestWithContext(ctx, method, (&url.URL{Path: path}).String(), nil)
	if err != nil {
		return 0, err
	}
	p.direct(req)
	res, err := p.transport.RoundTrip(req)
	if err != nil {
		return 0, err
	}
	defer res.Body.Close()
	return res.StatusCode, json.NewDecoder(res.Body).Decode(answer)
}

// publish comes before a start. If the container has ports, it returns what closes them once it is no longer running.
func (p *Proxy) publish(ctx context.Context, containers, name string) (watch func(), err error) {
	var c struct {
		ID, Message string
		HostConfig  struct {
			PortBindings portBindings
			AutoRemove   bool
		}
	}
	switch status, err := p.ask(ctx, http.MethodGet, containers+name+"/json", &c); {
	case err != nil:
		return nil, err
	case status != http.StatusOK:
		return nil, statusError{status, c.Message}
	case len(c.HostConfig.PortBindings) == 0:
		return nil, nil
	}
	box, err := p.sandboxOf(ctx, c.ID)
	if err != nil {
		return nil, err
	}
	// The container that had a port may have ended just now.
	for began := time.Now(); ; time.Sleep(time.Since(began)/4 + time.Millisecond) {
		if err = p.hold(box, c.HostConfig.PortBindings); !errors.Is(err, unix.EADDRINUSE) || time.Since(began) > 2*time.Second {
			break
		}
	}
	if err != nil {
		if c.HostConfig.AutoRemove { // the CLI waits for that
			_, _ = p.ask(ctx, http.MethodDelete, containers+c.ID, new(any)) // or else a gateway's sweep does it
		}
		return nil, statusError{http.StatusInternalServerError, fmt.Sprintf("cannot publish a port, which may be already allocated: %v", err)}
	}
	return func() {
		defer p.release(c.ID)
		_ = poll(p.life, func() (bool, error) { // for as long as the gateway cannot say
			var now struct{ State struct{ Running bool } }
			status, err := p.ask(p.life, http.MethodGet, containers+c.ID+"/json", &now)
			if err == nil && status == http.StatusOK && now.State.Running {
				status, err = p.ask(p.life, http.MethodPost, containers+c.ID+"/wait", new(any))
			}
			return err == nil && (status == http.StatusOK || status == http.StatusNotFound), nil
		})
	}, nil
}

// sandboxOf returns a handle whose connections carry verdicts. A client such as SWE-ReX sends all its commands through a port.
func (p *Proxy) sandboxOf(ctx context.Context, id string) (*client.Sandbox, error) {
	box := p.yard.SandboxAt(id, 1)
	record, err := box.Get(ctx)
	if err != nil {
		return nil, err
	}
	var given settings
	if err := json.Unmarshal([]byte(record.Labels[labelSettings]), &given); err != nil {
		return nil, err
	}
	box.CheckPorts(given.defaultLimits(record))
	return box, nil
}

func (p *Proxy) hold(box *client.Sandbox, all portBindings) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if held := p.published[box.ID]; held != nil {
		held.holders++
		return nil
	}
	held := &publication{holders: 1}
	for name, bindings := range all {
		port, _ := innerPort(name) // the gateway has checked it
		for _, b := range bindings {
			listener, err := net.Listen("tcp", net.JoinHostPort(b.HostIp, b.HostPort))
			if err != nil {
				held.close()
				return err
			}
			p.reserved.release(b.HostPort)
			held.listeners = append(held.listeners, listener)
			go p.accept(listener, box, port)
		}
	}
	p.published[box.ID] = held
	return nil
}

func (held *publication) close() {
	for _, listener := range held.listeners {
		_ = listener.Close() // it has nothing to flush
	}
}

func (p *Proxy) release(id string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	held := p.published[id]
	if held.holders--; held.holders == 0 {
		held.close()
		delete(p.published, id)
	}
}

func (p *Proxy) accept(listener net.Listener, box *client.Sandbox, port uint16) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // it is short of descriptors
			time.Sleep(100 * time.Millisecond)
			continue
		}
		go func() {
			// As under Docker, a client finds out by a reset that nothing listens yet.
			if err := box.Relay(p.life, conn.(*net.TCPConn), port); err != nil && api.KindOf(err) != api.NotFound && p.life.Err() == nil {
				slog.Warn("a connection to a published port has failed", "container", box.ID, "port", port, "error", err)
			}
		}()
	}
}

// serveStream passes on a connection that leaves HTTP. A ReverseProxy would turn the reset that tells of a fault into an end,
// and would not keep the output apart from the headers.
func (p *Proxy) serveStream(w http.ResponseWriter, r *http.Request) error {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxJSON))
	if err != nil {
		return err
	}
	out := r.Clone(p.life)
	out.Body, out.ContentLength, out.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
	p.direct(out)
	if len(body) == 0 {
		out.Body = nil
	}
	res, err := p.transport.RoundTrip(out)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	far, isStream := res.Body.(interface {
		io.ReadWriter
		CloseWrite() error
	})
	if !isStream {
		w.Header().Set("Content-Type", res.Header.Get("Content-Type"))
		w.WriteHeader(res.StatusCode)
		_, _ = io.Copy(w, res.Body) // it is an error's message
		return nil
	}
	var near stream
	if err := near.hijack(w, r, res.Header.Get("Content-Type") == "application/vnd.docker.raw-stream"); err != nil {
		return err
	}
	go near.feed(func(data []byte, last bool) (err error) {
		if _, err = far.Write(data); err == nil && last {
			err = far.CloseWrite()
		}
		return err
	})
	if _, err := io.Copy(&near, far); err != nil {
		_ = near.socket.Close() // which is a reset
	} else {
		near.finish(nil)
	}
	return nil
}
