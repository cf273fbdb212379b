package e2b

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/quota"
	"github.com/forkyard/forkyard/internal/wire"
)

// keepAliveEvery is well within the idle limit of common proxies.
const keepAliveEvery = 30 * time.Second

// guestFacts spares most calls a read of the ledger.
type guestFacts struct {
	// tokens are the last few that this gateway has given out for envd, or been shown. Each API key has its own.
	tokens atomic.Pointer[[]string]
	spec   *api.Spec
	public bool
	// noUser says that commands run as root by default, even if the account defaultUser has been made since.
	noUser bool
	// rollout says that verifiers has made the sandbox. spoilt is set once that rollout has met a fault.
	rollout bool
	spoilt  atomic.Bool
}

func (f *guestFacts) noteToken(token string) {
	const most = 4
	if known := f.knownTokens(); !slices.Contains(known, token) {
		f.tokens.Store(new(slices.Concat(known[max(len(known)-most+1, 0):], []string{token})))
	}
}

func (f *guestFacts) knownTokens() []string {
	if tokens := f.tokens.Load(); tokens != nil {
		return *tokens
	}
	return nil
}

func factsOf(box *api.Sandbox) *guestFacts {
	return &guestFacts{
		public:  box.Labels[labelPublic] == "true",
		noUser:  box.Labels[labelNoUser] != "",
		spec:    &api.Spec{User: box.Spec.GetUser(), Workdir: box.Spec.GetWorkdir()},
		rollout: frameworkOf(box.Labels) == verifiers,
	}
}

func (h *Handler) remember(box *api.Sandbox) *guestFacts {
	facts, _ := h.guests.SetIfAbsent(box.Id, factsOf(box))
	return facts
}

func (h *Handler) facts(ctx context.Context, id string) (*guestFacts, error) {
	if facts, ok := h.guests.GetIfPresent(id); ok {
		return facts, nil
	}
	box, err := h.find(ctx, id)
	if err != nil {
		return nil, err
	}
	return h.remember(box), nil
}

// guest is one request's view of its sandbox.
type guest struct {
	*Handler
	*guestFacts
	box *client.Sandbox
	// arrived is when the request did.
	arrived time.Time
	// username is whom the request asks to act as, if anybody.
	username string
	// known is set by actor.
	known *accounts
	// memory holds what the sandbox has said, and the answer that is made of it.
	memory *quota.Account
}

type guestKey struct{}

func guestOf(ctx context.Context) *guest { return ctx.Value(guestKey{}).(*guest) }

func (h *Handler) serveEnvd(w http.ResponseWriter, r *http.Request) error {
	id, _ := addressee(r)
	id, err := h.authorize(r, id)
	if err != nil {
		return err
	}
	wire.Trust(r)
	g := &guest{Handler: h, box: h.sandbox(id), memory: answers.Open(), arrived: time.Now()}
	defer g.memory.Close()
	ctx, cancel := withCommandDeadline(r)
	defer cancel()
	token := r.Header.Get("X-Access-Token")
	if g.guestFacts, err = h.factsInTime(ctx, id); err != nil {
		if api.KindOf(err) == api.SandboxLost {
			if box, err := h.yard.Sandbox(id).Get(r.Context()); err == nil {
				g.guestFacts = factsOf(box)
			}
		}
		if g.guestFacts == nil || !g.diedOfItsLimit(r.Context()) { // or else the call itself will say so
			return g.explain(r.Context(), err)
		}
	}
	if g.spoilt.Load() {
		return gone("it was ended after a fault of the cluster, so that its trial is not scored")
	}
	if token != "" && h.checkToken(forEnvd, id, token) {
		g.noteToken(token)
	}
	if g.rollout {
		g.box.BeImpatient()
	}
	if g.username, _, _ = r.BasicAuth(); r.URL.Path == "/files" {
		g.username = r.URL.Query().Get("username")
	}
	h.envd.ServeHTTP(w, r.WithContext(context.WithValue(ctx, guestKey{}, g)))
	return nil
}

// gone is how E2B says that a sandbox is not running. The SDKs match its words.
func gone(why string) error {
	return statusError{http.StatusBadGateway, "The sandbox was not found: " + why}
}

// explain tells a missing sandbox from a missing file or process.
func (g *guest) explain(ctx context.Context, err error) error {
	g.endSpoiltRollout(ctx, err)
	if api.KindOf(err) == api.NotFound {
		if _, missing := g.find(ctx, g.box.ID); api.KindOf(missing) == api.NotFound {
			return gone("the sandbox was killed or reached its end of life")
		}
	}
	if failure := api.FailureOf(err); failure.GetKind() == api.SandboxLost {
		return gone(failure.Message + afterALoss)
	}
	return err
}

// diedOfItsLimit reports whether a sandbox that find calls lost has only run out of its own memory, which is no fault.
// Only a call to it tells them apart. That needs no host then, but would wait for a dead one to be fenced.
func (g *guest) diedOfItsLimit(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_, err := g.box.Stat(ctx, "/")
	return api.KindOf(err) == api.OutOfMemory
}

func (g *guest) health(w http.ResponseWriter, r *http.Request) error {
	box, err := g.find(r.Context(), g.box.ID)
	switch {
	case api.KindOf(err) == api.SandboxLost && g.diedOfItsLimit(r.Context()):
		return gone("it was stopped at its memory limit")
	case err != nil:
		return err
	case isPaused(box):
		return gone("it is paused")
	}
	return reply(w, http.StatusNoContent, nil)
}

func (h *Handler) routeEnvd() {
	for pattern, serve := range map[string]func(*guest, http.ResponseWriter, *http.Request) error{
		"GET /health": (*guest).health,
		"GET /files":  (*guest).download,
		"POST /files": (*guest).receive,
		"/": func(_ *guest, _ http.ResponseWriter, r *http.Request) error {
			return unsupported(r.Method + " " + r.URL.Path)
		},
	} {
		h.envd.Handle(pattern, endpoint(func(w http.ResponseWriter, r *http.Request) error {
			g := guestOf(r.Context())
			return g.explain(r.Context(), serve(g, w, r))
		}))
	}
	const process, files = "/process.Process/", "/filesystem.Filesystem/"
	streaming(h.envd, process+"Start", (*guest).startProcess)
	streaming(h.envd, process+"Connect", (*guest).connectProcess)
	unary(h.envd, process+"List", (*guest).listProcesses)
	unary(h.envd, process+"Update", (*guest).resize)
	unary(h.envd, process+"SendInput", (*guest).sendInput)
	unary(h.envd, process+"SendSignal", (*guest).sendSignal)
	unary(h.envd, process+"CloseStdin", (*guest).closeStdin)
	h.envd.Handle(process+"StreamInput", connect.NewClientStreamHandlerSimple(process+"StreamInput",
		func(ctx context.Context, in *connect.ClientStream[inputEvent]) (*object, error) {
			return &object{}, guestOf(ctx).rpcError(ctx, guestOf(ctx).streamInput(ctx, in))
		}, rpcOptions))

	unary(h.envd, files+"Stat", (*guest).stat)
	unary(h.envd, files+"MakeDir", (*guest).makeDir)
	unary(h.envd, files+"Move", (*guest).move)
	unary(h.envd, files+"ListDir", (*guest).listDir)
	unary(h.envd, files+"Remove", (*guest).remove)
	streaming(h.envd, files+"WatchDir", (*guest).watchDir)
	unary(h.envd, files+"CreateWatcher", (*guest).createWatcher)
	unary(h.envd, files+"GetWatcherEvents", (*guest).watcherEvents)
	unary(h.envd, files+"RemoveWatcher", (*guest).removeWatcher)
}

// plainJSON lets Connect carry Go structs. The SDKs never use binary protobuf.
type plainJSON string

func (c plainJSON) Name() string                        { return string(c) }
func (plainJSON) Marshal(value any) ([]byte, error)     { return json.Marshal(value) }
func (plainJSON) Unmarshal(data []byte, into any) error { return json.Unmarshal(data, into) }

var rpcOptions = connect.WithHandlerOptions(
	connect.WithCodec(plainJSON("json")), connect.WithCodec(plainJSON("json; charset=utf-8")),
	connect.WithReadMaxBytes(maxJSON), connect.WithCompression("gzip", nil, nil),
)

// rpcError drops our details, which mean nothing to the SDKs.
func (g *guest) rpcError(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	err = g.explain(ctx, err)
	failure := api.FailureOf(err)
	code := connect.CodeOf(failure.Err())
	switch failure.Kind {
	case api.OutOfMemory, api.LimitExceeded:
		code = connect.CodeAborted // the SDKs would call ours a rate limit
	case api.Interrupted:
		code = connect.CodeAborted // the SDKs raise neither a command's failure nor a timeout for this
	}
	return connect.NewError(code, errors.New(failure.Message))
}

func unary[Req any](mux *http.ServeMux, procedure string, call func(*guest, context.Context, *Req) (object, error)) {
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, req *Req) (*object, error) {
		g := guestOf(ctx)
		early, cancel := aheadOfDeadline(ctx)
		defer cancel()
		res, err := call(g, early, req)
		if err != nil && errors.Is(early.Err(), context.DeadlineExceeded) {
			err = api.Errorf(api.Interrupted, "the call was interrupted: its request_timeout is nearly up, as in a pause with a hold; it may yet take effect")
		}
		if res == nil {
			res = object{}
		}
		return &res, g.rpcError(ctx, err)
	}, rpcOptions))
}

func streaming[Req any](mux *http.ServeMux, procedure string, call func(*guest, context.Context, *Req, *events) error) {
	mux.Handle(procedure, connect.NewServerStreamHandlerSimple(procedure, func(ctx context.Context, req *Req, out *connect.ServerStream[object]) error {
		g, e := guestOf(ctx), &events{out: out}
		defer e.close()
		return g.rpcError(ctx, call(g, ctx, req, e))
	}, rpcOptions))
}

// events is a stream that keeps itself alive.
type events struct {
	mu    sync.Mutex
	out   *connect.ServerStream[object]
	timer *time.Timer
}

func (e *events) send(event object) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.out == nil {
		return nil
	}
	if e.timer != nil {
		e.timer.Reset(keepAliveEvery)
	}
	return e.out.Send(&event)
}

// begin sends the first event, and from then on sends keepAlive whenever the stream is silent.
func (e *events) begin(first, keepAlive object) error {
	err := e.send(first)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.timer = time.AfterFunc(keepAliveEvery, func() { _ = e.send(keepAlive) })
	return err
}

func (e *events) close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.out = nil; e.timer != nil {
		e.timer.Stop()
	}
}
