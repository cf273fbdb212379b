// Package service serves a sandbox's http://NAME, so that an open request outlives a park, a pause or a fork.
//
// A connection carries one request. The daemon's end is a socket in the jail's network, which is captured and restored with the
// program's end, as a command's pipes are. The request is read whole and sent to the service, again if need be. The answer is
// passed on once it is whole, so a program never sees the first half of one and the second half of another.
//
// Invariants:
//   - A socket is read, written, accepted or closed only under Table.mu, and never while the table is held.
//     So each byte is in the captured sockets or in the saved table, and not in both.
//   - Nothing is sent before Connect, which a trial never reaches, nor while the host is fenced.
//   - A service's headers are added on the way out, and are in nothing that Save returns.
//
// Lock order: Table.mu, then Host.mu or the spool's. None is held in a call to the Sandbox.
package service

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/spool"
)

const (
	// maxBytes bounds a sandbox's open requests and their answers, together.
	maxBytes = 64 << 20
	// A sandbox may always have fewConnections, and up to maxConnections while the host has under maxHostConnections.
	fewConnections, maxConnections, maxHostConnections = 16, 256, 4096
	// The spool for all of a host's requests and answers.
	spoolMemory, spoolDisk = 64 << 20, 16 << 30
	// defaultPatience is how long a service may fail before the program is told. It outlasts the notice of a preemption.
	defaultPatience = 3 * time.Minute
)

// HostConfig configures a Host.
type HostConfig struct {
	// Dir and AdmitDisk are as in spool.Config.
	Dir       string
	AdmitDisk func(bytes uint64) (done func(), err error)
	// Fenced reports whether nothing may leave the host now.
	Fenced func() bool
	// Check is asked before each connection. It returns ErrForbidden if waiting will not help.
	Check func(netip.AddrPort) error
}

// A Host has what the tables of all its sandboxes share.
type Host struct {
	patience time.Duration

	cfg         HostConfig
	spool       *spool.Pool
	transport   *http.Transport
	connections atomic.Int32
	heads       *semaphore.Weighted
	parsing     chan struct{}

	mu sync.Mutex
	// unfenced is ended, and replaced, by Reset.
	unfenced context.Context
	fence    context.CancelFunc
}

// NewHost returns a Host, which the caller must Close.
func NewHost(cfg HostConfig) *Host {
	h := &Host{patience: defaultPatience, cfg: cfg, heads: semaphore.NewWeighted(headMemory), parsing: make(chan struct{}, parsers)}
	h.spool = spool.NewPool(spool.Config{Memory: spoolMemory, Disk: spoolDisk, Dir: cfg.Dir, AdmitDisk: cfg.AdmitDisk})
	// Each try has a connection of its own, so that ending it stops the service's work, and each is checked.
	h.transport = &http.Transport{
		DialContext: h.dial, DisableKeepAlives: true, DisableCompression: true,
		TLSHandshakeTimeout: connectTimeout, MaxResponseHeaderBytes: maxHeaderBytes,
	}
	h.unfenced, h.fence = context.WithCancel(context.Background())
	return h
}

// Close frees the spool.
func (h *Host) Close() { h.spool.Close() }

// Reset is for a host that has been fenced. It cuts every request under way, which is sent again once the fence is over.
func (h *Host) Reset() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.fence()
	h.unfenced, h.fence = context.WithCancel(context.Background())
}

func (h *Host) onReset(f func()) (forget func() bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return context.AfterFunc(h.unfenced, f)
}

// Sandbox is what a Table needs of its own.
type Sandbox interface {
	// WakeForAnswer makes it resident, or says that it is not for now.
	WakeForAnswer(context.Context) (resident bool)
	// Excuse takes that much time, up to now, off its running commands' deadlines.
	Excuse(time.Duration)
	// StopDeadlines stops them until end is called.
	StopDeadlines() (end func())
	// LoseTo ends it for a panic.
	LoseTo(cause error)
}

// A Table has one sandbox's connections with its services. It begins held, and is safe for concurrent use.
type Table struct {
	host    *Host
	sandbox Sandbox
	id      string
	// bytes counts against maxBytes.
	bytes   atomic.Int64
	waiting atomic.Int32
	heads   *semaphore.Weighted

	mu         sync.Mutex
	services   map[string]*api.Service
	listeners  []*os.File
	open       []*exchange
	lastStream uint64
	held       bool
	// harm is for TakeHarm.
	harm string
	// released is closed, and replaced, when the table ceases to be held.
	released chan struct{}
}

// NewTable returns the table of the sandbox with that id. A child's requests get ids of their own, and so answers of their own.
func (h *Host) NewTable(sandbox Sandbox, id string, services map[string]*api.Service, saved []*OpenRequest, child bool) *Table {
	t := &Table{host: h, sandbox: sandbox, id: id, services: services, lastStream: firstStream, held: true, released: make(chan struct{})}
	t.heads = semaphore.NewWeighted(headShare)
	for _, s := range saved {
		x := t.addLocked(s.Stream)
		if !child {
			x.id = s.Id
		}
		x.continued, x.answering, x.streaming, x.waited = s.Continued, s.Answering, s.Streaming, time.Duration(s.WaitedNs)
		x.request.fill(s.Request)
		if s.Answering || len(s.Answer) > 0 && !child {
			x.answer = t.newMessage()
			x.answer.fill(s.Answer)
		}
	}
	return t
}

func (t *Table) addLocked(stream uint64) *exchange {
	x := &exchange{table: t, stream: stream, id: rand.Text(), request: t.newMessage()}
	x.life, x.cancel = context.WithCancel(context.Background())
	t.open, t.lastStream = append(t.open, x), max(t.lastStream, stream)
	t.host.connections.Add(1)
	return x
}

// Set replaces the services. Open requests to one that has changed are sent again.
func (t *Table) Set(services map[string]*api.Service) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, x := range t.open {
		if x.resend != nil && !proto.Equal(t.services[x.name], services[x.name]) {
			x.resend()
		}
	}
	t.services = services
}

// Troubles says why requests are being sent again, if any are.
func (t *Table) Troubles() (all []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, x := range t.open {
		if x.answer == nil && x.trouble != "" && !slices.Contains(all, x.trouble) {
			all = append(all, x.trouble)
		}
	}
	return all
}

// Waiting reports whether a request has been sent and not yet answered. It takes no lock.
func (t *Table) Waiting() bool { return t.waiting.Load() > 0 }

// Open reports whether a program has a connection with a service.
func (t *Table) Open() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.open, func(x *exchange) bool { return !x.answered })
}
