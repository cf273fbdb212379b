// Package gateway serves the public API. It checks keys and requests, places
// sandboxes, and forwards calls to their hosts.
//
// A gateway owns nothing. What it remembers (routes, loads, where a snapshot's
// data is warm) may be stale or lost at any time: the ledger decides who owns a
// sandbox, and the host has the last word on room. So any number may run.
package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/builder"
	"github.com/forkyard/forkyard/internal/gateway/compose"
	"github.com/forkyard/forkyard/internal/gateway/console"
	"github.com/forkyard/forkyard/internal/gateway/docker"
	"github.com/forkyard/forkyard/internal/gateway/e2b"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/wire"
)

// Config is what a gateway needs.
type Config struct {
	Ledger *ledger.Ledger
	Dialer *wire.Dialer
	// APIKeys are the keys that callers may use. With none, everybody is let in.
	APIKeys []string
	E2B     e2b.Options
	// Registries says where pulls go. None may be at a private address by default, as any caller could
	// otherwise have the gateway send requests inside its network. Allow those that are needed. See journal/registries.md.
	Registries image.Registries
	// NoOpenEgress refuses open egress to all but the steps of builds. It is off, as E2B's clients ask for that by default, and expect it.
	// Turn it on where no rollout may fetch its answers or send data out. It costs a read of etcd for a fork that inherits its network.
	// See journal/e2b-refusals.md.
	NoOpenEgress bool
}

// Gateway implements the Yard service.
type Gateway struct {
	ledger    *ledger.Ledger
	members   *ledger.Members
	inherited *inherited
	dialer    *wire.Dialer
	keys      map[[sha256.Size]byte]bool
	placer    *placer
	e2b       *e2b.Handler
	docker    *docker.Handler
	compose   *compose.Service
	// self reaches this gateway as any client does.
	self    *client.Client
	builder *builder.Builder
	pulls   *builder.Pulls
	contact contact
	// stillness is asked before each write, and each call to a host.
	stillness stillness
	tickets   *tickets
	// noOpenEgress is as in Config.
	noOpenEgress bool
	// wrongCluster is what watchCluster last found.
	wrongCluster atomic.Bool
	// pinFailed is when pin last gave up on etcd.
	pinFailed atomic.Pointer[time.Time]
	// routes remembers each sandbox's host, so that a call needs no etcd read.
	routes *otter.Cache[string, *peer]

	// reserveRound is how long a fork holds some room while it waits for the rest. Tests lower it.
	reserveRound time.Duration

	// sentAhead has the digests that failover targets are being told to fetch.
	sentAhead sync.Map
	// unreached has the incarnations whose last ping has failed, each with its problem once that has lasted.
	unreached sync.Map

	delays *ledger.Delays
	// watcher is for the calls that wait until somebody else resumes their sandboxes.
	watcher  *ledger.Watcher
	repauses *repauses
	pools    batchPools

	mu    sync.Mutex
	peers map[ledger.IncarnationID]*peer
}

const maxRoutes = 2_000_000

// New returns a gateway that works until ctx ends.
func New(ctx context.Context, config Config) (*Gateway, error) {
	members, err := config.Ledger.WatchMembers(ctx)
	if err != nil {
		return nil, err
	}
	g := &Gateway{
		ledger:    config.Ledger,
		members:   members,
		inherited: inheritHosts(ctx, members),
		dialer:    config.Dialer,
		keys:      map[[sha256.Size]byte]bool{},
		placer:    newPlacer(),
		tickets:   newTickets(),
		delays:    config.Ledger.WatchDelays(ctx),
		watcher:   ledger.NewWatcher(config.Ledger),
		repauses:  newRepauses(config.Ledger),
		pools:     batchPools{bytes: poolBytes()},
		routes:    otter.Must(&otter.Options[string, *peer]{MaximumSize: maxRoutes}),
		peers:     map[ledger.IncarnationID]*peer{},

		noOpenEgress: config.NoOpenEgress,
		reserveRound: api.ReservationLife / 2,
	}
	if g.contact.set(nil); g.ledger.Provisional() {
		g.contact.set(errUnfounded)
	}
	g.readCluster(ctx)
	g.ledger.Space.WatchSpace(ctx)
	g.ledger.WriteOnlyIf(g.stillness.check)
	for _, key := range config.APIKeys {
		g.keys[sha256.Sum256([]byte(key))] = true // looking a hash up leaks nothing by its timing
	}
	if err := g.startE2B(ctx, config.APIKeys, config.E2B); err != nil {
		return nil, err
	}
	config.Registries.OnlyPublic = true
	g.builder.Registries, g.builder.TakeTurn = config.Registries, g.ledger.TakeTurn
	g.pulls = builder.NewPulls(ctx, g.builder)
	go g.buryDead(ctx)
	go g.watchCluster(ctx)
	go g.watchContact(ctx)
	go g.showServing(ctx)
	go g.surveyHosts(ctx)
	return g, prometheus.Register(fleet{g})
}

// Handler serves everything on the gateway's port.
func (g *Gateway) Handler() http.Handler {
	return g.multiplexed(g.stillness.bound(g.contact.advise(g.handler(connect.WithInterceptors(&g.contact)))))
}

func (g *Gateway) handler(more ...connect.HandlerOption) http.Handler {
	options := connect.WithHandlerOptions(connect.WithInterceptors(g.tickets), wire.HandlerOptions(ledger.FailureOf), connect.WithHandlerOptions(more...))
	mux := http.NewServeMux()
	path, handler := apiconnect.NewYardHandler(g.yard(), options)
	mux.Handle(path, g.guard(g.tickets.stamp(handler)))
	path, handler = apiconnect.NewGuestHandler(guest{g, make(readSlots, maxLargeReads)}, options)
	mux.Handle(path, g.guard(g.tickets.stamp(chargeBodies(handler))))
	path, handler = apiconnect.NewComposeHandler(composeService{g.compose, g}, options)
	mux.Handle(path, g.guard(g.tickets.stamp(handler)))
	mux.Handle("GET /dial/{sandbox}/{port}", g.guard(http.HandlerFunc(g.serveDial)))
	mux.Handle("GET /reach/{sandbox}", g.guard(http.HandlerFunc(g.serveReach)))
	mux.Handle("GET /{$}", http.RedirectHandler(console.Path, http.StatusFound))
	mux.Handle(console.Path, console.Handler(g, g.guard))
	mux.Handle(api.DockerPath, g.docker)
	mux.HandleFunc("/healthz", g.serveHealth)
	mux.Handle("/readyz", g.tickets.stamp(wire.Health(g.Ready)))
	mux.Handle("/metrics", g.guard(wire.Metrics()))
	return g.withE2B(mux)
}

// Allows reports whether key is one of the cluster's API keys.
func (g *Gateway) Allows(key string) bool {
	return len(g.keys) == 0 || g.keys[sha256.Sum256([]byte(key))]
}

// guard refuses a call without a key before any of its body is read.
func (g *Gateway) guard(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key := r.Header.Get(api.KeyHeader)
		if key == "" {
			key = strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
		}
		if !g.Allows(key) {
			_ = errorWriter.Write(w, r, api.Errorf(api.Unauthenticated, "the API key is missing or wrong; set FORKYARD_API_KEY"))
			return
		}
		wire.Trust(r)
		next.ServeHTTP(w, r)
	})
}

// orNotFound names the missing thing for the caller.
func orNotFound(err error, kind, id string) error {
	if errors.Is(err, ledger.ErrNotFound) {
		return api.Errorf(api.NotFound, "there is no %s %q", kind, id)
	}
	return err
}
