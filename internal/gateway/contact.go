package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
)

// A gateway that has lost etcd, or all hosts, does to its calls what its crash would:
// from one moment on they say nothing more, and end as Unavailable. Clients repeat them
// elsewhere with their keys, and no handler has to tell what it had got done.
// Calls to running sandboxes need no etcd, and go on without it (blind.go).

const (
	// lostAfter outlasts an election in etcd.
	lostAfter    = ledger.ShortTerm
	pingInterval = 250 * time.Millisecond
	// clusterInterval is how often the gateway asks whose etcd it is.
	clusterInterval = 500 * time.Millisecond
	// servingInterval is less than the time between two looks of a janitor.
	servingInterval = 400 * time.Millisecond
	// passOverFor is how many seconds clients are asked to prefer other gateways.
	passOverFor = "2"
)

func (g *Gateway) watchCluster(ctx context.Context) {
	for sleep(ctx, clusterInterval) == nil {
		g.readCluster(ctx)
	}
}

// readCluster notes whether etcd has come back empty, or as another cluster's. Reads would find nothing there, and say so.
// The same read dates tickets.
func (g *Gateway) readCluster(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lostAfter)
	defer cancel()
	asked := bootTime()
	mark, err := g.ledger.Guard.GetStoreMark(ctx)
	if wrong := errors.Is(err, ledger.ErrWrongCluster); wrong || err == nil {
		g.wrongCluster.Store(wrong)
	}
	if mark.ReadAt != 0 {
		g.tickets.note(fmt.Sprintf("%.8s%012x", g.ledger.ClusterID(), mark.Era()), mark.ReadAt, asked)
	}
}

// showServing lets times to live and leases run, for as long as this gateway could take their renewals.
func (g *Gateway) showServing(ctx context.Context) {
	for delay := time.Duration(0); sleep(ctx, delay) == nil; delay = servingInterval {
		if g.Ready() == nil {
			telling, cancel := context.WithTimeout(ctx, lostAfter)
			_ = g.ledger.NoteServing(telling) // without it, lives only last longer
			cancel()
		}
	}
}

var errNoEtcd = errors.New("the gateway cannot reach etcd")

var errUnfounded = errors.New("no janitor is running that has founded the cluster, so etcd is new, or has lost its data")

var errWrongCluster = errors.New("the gateway's etcd holds another cluster, or none; restore etcd or, if it is right, restart the gateway")

func (g *Gateway) watchContact(ctx context.Context) {
	var hostHeard atomic.Pointer[time.Time]
	heard := func() { hostHeard.Store(new(time.Now())) }
	for heard(); sleep(ctx, pingInterval) == nil; {
		g.pingHosts(ctx, heard)
		switch {
		case g.stillness.check() != nil:
			g.contact.set(errStoodStill)
		case g.wrongCluster.Load():
			g.contact.set(errWrongCluster)
		case g.ledger.Silence() > lostAfter:
			g.contact.set(errNoEtcd)
		case g.ledger.Provisional():
			g.contact.set(errUnfounded)
		case time.Since(*hostHeard.Load()) > lostAfter:
			g.contact.set(errors.New("the gateway cannot reach any host, though they are live"))
		default:
			g.contact.set(nil)
		}
	}
}

// pingHosts calls heard when one of a few hosts answers, or at once if there are too few to say that the fault is ours.
func (g *Gateway) pingHosts(ctx context.Context, heard func()) {
	hosts, _ := g.candidates(wish{}) // without any there is nobody to miss
	if len(hosts) < 2 {
		heard()
	}
	for _, i := range rand.Perm(len(hosts))[:min(len(hosts), 2)] {
		go func() {
			if g.ping(ctx, hosts[i]) == nil {
				heard()
			} else {
				g.pingUntilReached(ctx, hosts[i])
			}
		}()
	}
}

// contact is an interceptor that lets calls last only as long as the gateway is in contact with the cluster.
type contact struct {
	// spell is the present or the last unbroken time in contact.
	spell atomic.Pointer[spell]
	// guests is the same for the Guest service, and lasts through a loss of etcd.
	guests atomic.Pointer[spell]
}

type spell struct {
	context.Context
	end context.CancelCauseFunc
}

// set says why the gateway is out of contact, if it is. It is for one caller at a time.
func (c *contact) set(lost error) {
	if advance(&c.spell, lost) {
		slog.Warn("calls are sent away", "why", lost)
	}
	if errors.Is(lost, errNoEtcd) {
		lost = nil
	}
	advance(&c.guests, lost)
}

// advance begins a spell or ends it, and reports whether it has done the latter.
func advance(current *atomic.Pointer[spell], lost error) (ended bool) {
	switch last := current.Load(); {
	case lost == nil && (last == nil || last.Err() != nil):
		ctx, end := context.WithCancelCause(context.Background())
		current.Store(&spell{ctx, end})
	case lost != nil && last.Err() == nil:
		last.end(lost)
		return true
	}
	return false
}

type contactKey struct{}

// spellOf returns the spell for which a call may last, and the call's context.
func (c *contact) spellOf(ctx context.Context, call connect.Spec) (context.Context, *spell) {
	if strings.HasPrefix(call.Procedure, "/"+apiconnect.GuestName+"/") {
		return context.WithValue(ctx, contactKey{}, c), c.guests.Load()
	}
	return ctx, c.spell.Load()
}

// checkSpell is for a call of the Guest service that needs etcd after all. It fails if the caller should turn to another gateway.
func checkSpell(ctx context.Context) error {
	if c, ok := ctx.Value(contactKey{}).(*contact); ok {
		return c.spell.Load().check()
	}
	return nil
}

// advise tells clients to pass the gateway over while it is out of contact.
func (c *contact) advise(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.spell.Load().Err() != nil {
			w.Header().Set("Retry-After", passOverFor)
		}
		next.ServeHTTP(w, r)
	})
}

func (s *spell) check() error {
	if s.Err() != nil {
		why := context.Cause(s)
		return (&api.Failure{Kind: api.Unavailable, Message: why.Error(), EtcdAway: errors.Is(why, errNoEtcd)}).Err()
	}
	return nil
}

// run drops even a success that comes too late, as it may rest on a step that was cut short.
func (s *spell) run(ctx context.Context, call func(context.Context) error) error {
	if err := s.check(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.Context, cancel)()
	err := call(ctx)
	if lost := s.check(); lost != nil {
		return lost
	}
	return err
}

// WrapUnary implements connect.Interceptor.
func (c *contact) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (res connect.AnyResponse, err error) {
		if status, ok := req.Any().(*api.StatusRequest); ok && (status.Partial || errors.Is(context.Cause(c.spell.Load()), errUnfounded)) {
			return next(ctx, req) // it is how an operator learns why the gateway is out of contact
		}
		ctx, s := c.spellOf(ctx, req.Spec())
		if err := s.run(ctx, func(ctx context.Context) (err error) {
			res, err = next(ctx, req)
			return err
		}); err != nil {
			return nil, err
		}
		return res, nil
	}
}

// WrapStreamingClient implements connect.Interceptor.
func (*contact) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// WrapStreamingHandler implements connect.Interceptor.
func (c *contact) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		ctx, s := c.spellOf(ctx, conn.Spec())
		// A connection to a port, or an import, cannot carry on elsewhere once it has begun.
		if s.Err() == nil && conn.Spec().StreamType&connect.StreamTypeClient != 0 {
			return next(ctx, conn)
		}
		return s.run(ctx, func(ctx context.Context) error { return next(ctx, boundStream{conn, s}) })
	}
}

// boundStream is a stream that sends nothing after its spell.
type boundStream struct {
	connect.StreamingHandlerConn
	spell *spell
}

func (c boundStream) Send(message any) error {
	if err := c.spell.check(); err != nil {
		return err
	}
	return c.StreamingHandlerConn.Send(message)
}
