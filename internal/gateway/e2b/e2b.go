// Package e2b speaks E2B's protocol, so that its SDKs and the frameworks built
// on them work against Forkyard. docs/e2b.md lists what differs.
//
// It is a client of the public API and keeps no state, so any gateway can
// answer any request. What must be remembered lies in labels, in signed tokens,
// or in files inside sandboxes.
//
// E2B has two planes, which share our one port: the control plane, behind the
// API key, and each sandbox's agent ("envd"), behind that sandbox's token.
package e2b

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/builder"
	"github.com/forkyard/forkyard/internal/wire"
)

const (
	// envdVersion is high enough to open every version gate in the SDKs.
	envdVersion = "0.6.4"
	envdPort    = "49983"
	maxJSON     = 16 << 20
)

// Config is what a Handler needs.
type Config struct {
	// Client reaches the cluster with a key of its own.
	Client *client.Client
	// Builder runs the steps of template builds.
	Builder *builder.Builder
	// APIKeys let callers in, and sign tokens. With none, everybody is let in.
	APIKeys []string
	Options
}

// Options are the operator's choices.
type Options struct {
	// TokenLife is how long a sandbox's tokens are valid, at least. Zero means DefaultTokenLife.
	TokenLife time.Duration
	// Domain is what clients put after "PORT-ID." to name a sandbox's port. By default it is the name by which they called us.
	Domain string
	// PublicPorts lets ports be reached without a token, unless the sandbox's creator says otherwise.
	// It is off, as a sandbox's id would then be all that guards its servers. Turn it on for a framework that hands the address to a
	// program with no token, as verifiers does for a tool server. It gains no speed, so nothing was measured. It has no journal entry of
	// its own; journal/e2b-layer.md has the tokens.
	PublicPorts bool
	// Sizes are those that a sandbox's metadata may name.
	Sizes map[string]Size
}

// Handler serves both of E2B's planes.
type Handler struct {
	life          context.Context // of builds, which outlive their requests
	yard          *client.Client
	builder       *builder.Builder
	keys          []string
	options       Options
	anonymous     *anonymousChecks
	control, envd *http.ServeMux
	// guests caches what never changes of the sandboxes lately served, and accounts their users and groups.
	guests   *otter.Cache[string, *guestFacts]
	accounts *otter.Cache[*guestFacts, *accounts]
	// guarded counts the streams of commands. Those that Stop has ended stay counted.
	guarded  atomic.Int64
	stopping context.Context
	stop     context.CancelFunc
}

// New returns a Handler whose template builds run until ctx ends.
func New(ctx context.Context, config Config) *Handler {
	h := &Handler{
		life: ctx, yard: config.Client, keys: config.APIKeys, control: http.NewServeMux(), envd: http.NewServeMux(),
		builder: config.Builder, options: config.Options, anonymous: newAnonymousChecks(),
		guests: otter.Must(&otter.Options[string, *guestFacts]{MaximumSize: 20_000}),
		accounts: otter.Must(&otter.Options[*guestFacts, *accounts]{
			MaximumWeight: maxCachedAccounts, Weigher: func(_ *guestFacts, a *accounts) uint32 { return a.bytes() },
		}),
	}
	h.stopping, h.stop = context.WithCancel(ctx)
	for pattern, serve := range map[string]endpoint{
		"POST /sandboxes":                              h.create,
		"POST /v2/sandboxes":                           h.create,
		"GET /sandboxes":                               h.list,
		"GET /v2/sandboxes":                            h.list,
		"GET /sandboxes/{id}":                          h.info,
		"DELETE /sandboxes/{id}":                       h.kill,
		"POST /sandboxes/{id}/connect":                 h.connect,
		"POST /v2/sandboxes/{id}/connect":              h.connect,
		"POST /sandboxes/{id}/resume":                  h.connect,
		"POST /sandboxes/{id}/timeout":                 h.setTimeout,
		"POST /sandboxes/{id}/pause":                   h.pause,
		"POST /sandboxes/{id}/fork":                    h.fork,
		"POST /sandboxes/{id}/snapshots":               h.snapshot,
		"GET /sandboxes/{id}/metrics":                  h.metrics,
		"PUT /sandboxes/{id}/network":                  h.setNetwork,
		"GET /snapshots":                               h.listSnapshots,
		"DELETE /templates/{template}":                 h.deleteTemplate,
		"GET /templates/aliases/{template}":            h.templateExists,
		"GET /templates/{template}/{what}":             h.listTags, // "tags" in its place would conflict with the line above
		"POST /templates/tags":                         h.assignTags,
		"DELETE /templates/tags":                       h.removeTags,
		"POST /v3/templates":                           h.requestBuild,
		"GET /templates/{template}/files/{hash}":       h.uploadLink,
		"POST /v2/templates/{template}/builds/{id}":    h.startBuild,
		"GET /templates/{template}/builds/{id}/status": h.buildStatus,
		"/": func(_ http.ResponseWriter, r *http.Request) error { return unsupported(r.Method + " " + r.URL.Path) },
	} {
		h.control.Handle(pattern, endpoint(func(w http.ResponseWriter, r *http.Request) error {
			if !h.allows(r.Header.Get(api.KeyHeader)) {
				return statusError{http.StatusUnauthorized, "the API key is missing or wrong; set E2B_API_KEY"}
			}
			wire.Trust(r)
			return serve(w, r)
		}))
	}
	h.control.Handle("PUT /uploads/{template}/{hash}", endpoint(h.upload))
	h.routeEnvd()
	return h
}

var sandboxHost = regexp.MustCompile(`^(\d{1,5})-([a-z0-9]{20})\.`)

// addressee returns the sandbox and port that a request is for, if any.
func addressee(r *http.Request) (id, port string) {
	if m := sandboxHost.FindStringSubmatch(r.Host); m != nil {
		return m[2], m[1]
	}
	if port = r.Header.Get("E2b-Sandbox-Port"); port == "" {
		port = envdPort
	}
	return r.Header.Get("E2b-Sandbox-Id"), port
}

// ForSandbox reports whether a request is addressed to a sandbox, in which case any path may be meant for it.
func ForSandbox(r *http.Request) bool {
	id, _ := addressee(r)
	return id != ""
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch id, port := addressee(r); {
	case id != "" && port != envdPort:
		endpoint(h.proxy).ServeHTTP(w, r)
	case id != "" || r.URL.Path == "/files":
		endpoint(h.serveEnvd).ServeHTTP(w, r)
	default:
		h.control.ServeHTTP(w, r)
	}
}

// endpoint is a handler whose errors become E2B's {code, message}.
type endpoint func(http.ResponseWriter, *http.Request) error

// statusError is an error that has chosen its HTTP status.
type statusError struct {
	status  int
	message string
}

func (e statusError) Error() string { return e.message }

func unsupported(what string) error {
	return statusError{http.StatusNotImplemented, "Forkyard does not support " + what + "; see docs/e2b.md"}
}

// statuses has no 409, which to the SDKs means "already paused" and raises nothing.
var statuses = map[api.Failure_Kind]int{
	api.Refused:       http.StatusTooManyRequests,
	api.Unavailable:   http.StatusServiceUnavailable,
	api.SandboxLost:   http.StatusNotFound,
	api.NotFound:      http.StatusNotFound,
	api.Invalid:       http.StatusBadRequest,
	api.AlreadyExists: http.StatusBadRequest,
	api.Uncapturable:  http.StatusUnprocessableEntity,
	api.Incompatible:  http.StatusUnprocessableEntity,
	api.LimitExceeded: http.StatusInsufficientStorage,
}

func (serve endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := serve(w, r); err != nil {
		writeError(w, err)
	}
}

func writeError(w http.ResponseWriter, err error) {
	failed, ok := errors.AsType[statusError](err)
	if !ok {
		failure := api.FailureOf(err)
		failed = statusError{statuses[failure.Kind], failure.Message}
		switch failure.Kind {
		case api.Refused:
			w.Header().Set("Retry-After", strconv.Itoa(max(1, int(math.Ceil(failure.RetryAfter.AsDuration().Seconds())))))
		case api.SandboxLost:
			failed.message += afterALoss
		case api.Unavailable:
			// We have retried with our key. The SDK would retry with none, and might fork twice.
			w.Header().Set("Should-Retry", "false")
		}
		if failed.status == 0 {
			failed.status = http.StatusInternalServerError
		}
	}
	_ = reply(w, failed.status, object{"code": failed.status, "message": failed.message})
}

// object is a JSON object that is only ever written.
type object = map[string]any

// reply sends the answer. It returns nil, as nothing can be said to a caller who has gone.
func reply(w http.ResponseWriter, status int, body any) error {
	if body == nil {
		w.WriteHeader(status)
		return nil
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body)
	return nil
}

// decode reads a request's body, which may be empty.
func decode(r *http.Request, into any) error {
	if err := json.NewDecoder(io.LimitReader(r.Body, maxJSON)).Decode(into); err != nil && !errors.Is(err, io.EOF) {
		return invalid("the body cannot be read: %v", err)
	}
	return nil
}

func invalid(format string, args ...any) error {
	return api.Errorf(api.Invalid, format, args...)
}
