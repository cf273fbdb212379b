// Package docker speaks Docker's Engine API, so that its CLI, docker-py and the trainers built on them work
// against Forkyard. docs/docker.md lists what differs.
//
// It is a client of the public API. A container is a sandbox with some labels, its first command is the
// container's main process, and the sandbox's command log says how that is doing. So any gateway can answer any request.
package docker

import (
	"cmp"
	"context"
	"crypto/hmac"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/singleflight"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/builder"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/wire"
)

const (
	apiVersion    = "1.44"
	engineVersion = "25.0.0-forkyard"
	maxJSON       = 4 << 20
)

// Handler serves api.DockerPath.
type Handler struct {
	life    context.Context
	yard    *client.Client
	builder *builder.Builder
	level   func() level.Level
	tokens  []string
	seals   seals
	routes  *http.ServeMux
	// known has containers by id, for what never changes of them.
	known *otter.Cache[string, *container]
	// longExecs has the commands that are too long for their ids, and ends how the latest have ended, by key.
	// Those for unheardFault are also there by container.
	longExecs *otter.Cache[string, []byte]
	ends      *otter.Cache[string, end]
	// sightings are by the ids of images.
	sightings *otter.Cache[string, sighting]
	// streaming has the keys of the execs that this gateway will leave a receipt for.
	streaming sync.Map
	waking    singleflight.Group
	sweeping  sync.Once
}

// New returns a Handler that works until ctx ends. The client must not accept interrupted commands. With no keys, everybody is let in.
func New(ctx context.Context, yard *client.Client, images *builder.Builder, keys []string, clustersLevel func() level.Level) *Handler {
	h := &Handler{
		life: ctx, yard: yard, builder: images, level: clustersLevel, seals: newSeals(keys), routes: http.NewServeMux(),
		known:     otter.Must(&otter.Options[string, *container]{MaximumSize: 4096}),
		sightings: otter.Must(&otter.Options[string, sighting]{MaximumSize: 65536, ExpiryCalculator: otter.ExpiryWriting[string, sighting](time.Minute)}),
		ends:      otter.Must(&otter.Options[string, end]{MaximumSize: 65536}),
		longExecs: otter.Must(&otter.Options[string, []byte]{
			MaximumWeight: 64 << 20, Weigher: func(_ string, encoded []byte) uint32 { return uint32(len(encoded)) },
		}),
	}
	for _, key := range keys {
		h.tokens = append(h.tokens, api.DockerToken(key))
	}
	for _, route := range []struct {
		pattern string
		serve   endpoint
		// Any other parameter of the query is refused, unless it is empty, false or zero.
		parameters string
	}{
		{"GET /_ping", ping, ""},
		{"GET /version", describeEngine, ""},
		{"GET /info", describeEngine, ""},
		{"POST /containers/create", h.create, "name platform"},
		{"GET /containers/json", h.list, "all limit filters"},
		{"GET /containers/{id}/json", h.on(h.inspect), ""},
		{"POST /containers/{id}/start", h.on(h.start), ""},
		{"POST /containers/{id}/stop", h.unpausing(h.stop), "t signal"},
		{"POST /containers/{id}/restart", h.unpausing(h.restart), "t signal"},
		{"POST /containers/{id}/kill", h.unpausing(h.kill), "signal"},
		{"POST /containers/{id}/wait", h.on(h.wait), "condition"},
		{"POST /containers/{id}/pause", h.unlessPaused(h.pause), ""},
		{"POST /containers/{id}/unpause", h.on(h.unpause), ""},
		{"DELETE /containers/{id}", h.on(h.remove), "force v"},
		{"POST /containers/{id}/attach", h.unlessPaused(h.attach), "logs stream stdin stdout stderr"},
		{"GET /containers/{id}/logs", h.unlessPaused(h.logs), "follow stdout stderr tail"},
		{"POST /containers/{id}/resize", h.on(h.resize), "h w"},
		{"GET /containers/{id}/archive", h.unlessPaused(getArchive), "path"},
		{"PUT /containers/{id}/archive", h.unlessPaused(putArchive), "path noOverwriteDirNonDir"},
		{"POST /containers/{id}/exec", h.on(h.createExec), ""},
		{"POST /exec/{id}/start", h.onExec(h.startExec), ""},
		{"POST /exec/{id}/resize", h.onExec(resizeExec), "h w"},
		{"GET /exec/{id}/json", h.onExec(h.inspectExec), ""},
		{"POST /commit", h.commit, "container repo tag pause"},
		{"POST /build", h.build, "t q dockerfile buildargs target nocache platform networkmode rm forcerm version"},
		{"POST /images/create", h.pull, "fromImage tag platform"},
		{"GET /images/json", h.listImages, "all only_ids filters"},
		{"GET /images/{name...}", h.inspectImage, ""},
		{"POST /images/{name...}", h.onImage("/tag", h.tagImage), "repo tag force"},
		{"DELETE /images/{name...}", h.onImage("", h.removeImage), "force noprune"},
	} {
		h.routes.Handle(route.pattern, endpoint(func(w http.ResponseWriter, r *http.Request) error {
			for name := range r.URL.Query() {
				if isOn(r, name) && !slices.Contains(strings.Fields(route.parameters), name) {
					return unsupported("the parameter " + name)
				}
			}
			return route.serve(w, r)
		}))
	}
	h.routes.Handle("/", endpoint(noSuchCall))
	return h
}

var prefix = regexp.MustCompile(`^` + api.DockerPath + `([^/]*)(?:/without/([^/]+))?(?:/v\d+\.\d+)?`)

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	match := prefix.FindStringSubmatch(r.URL.Path)
	isGiven := func(token string) bool { return hmac.Equal([]byte(token), []byte(match[1])) }
	key := slices.IndexFunc(h.tokens, isGiven)
	if len(h.tokens) > 0 && key < 0 {
		_ = reply(w, http.StatusUnauthorized, object{"message": "the token in DOCKER_HOST is wrong; `forkyard docker-host` prints the right value"})
		return
	}
	wire.Trust(r)
	w.Header().Set("Api-Version", apiVersion)
	w.Header().Set("Ostype", "linux")
	ctx := context.WithValue(r.Context(), waivedKey{}, strings.Split(match[2], ","))
	ctx = context.WithValue(ctx, keyNumber{}, max(key, 0))
	http.StripPrefix(match[0], h.routes).ServeHTTP(w, r.WithContext(ctx))
}

func ping(w http.ResponseWriter, _ *http.Request) error {
	_, _ = io.WriteString(w, "OK")
	return nil
}

func describeEngine(w http.ResponseWriter, _ *http.Request) error {
	return reply(w, http.StatusOK, object{
		"Name": "forkyard", "Platform": object{"Name": "Forkyard"}, "Version": engineVersion, "ServerVersion": engineVersion,
		"ApiVersion": apiVersion, "MinAPIVersion": "1.24", "Os": "linux", "OSType": "linux", "Arch": "amd64", "Architecture": "x86_64",
	})
}

func noSuchCall(_ http.ResponseWriter, r *http.Request) error {
	return unsupported(r.Method + " " + r.URL.Path)
}

// endpoint is a handler whose errors become Docker's {message}.
type endpoint func(http.ResponseWriter, *http.Request) error

// statusError is an error that has chosen its HTTP status.
type statusError struct {
	status  int
	message string
}

func (e statusError) Error() string { return e.message }

func unsupported(what string) error {
	return statusError{http.StatusNotImplemented, "Forkyard does not support " + what + "; see docs/docker.md"}
}

func conflict(format string, args ...any) error {
	return statusError{http.StatusConflict, fmt.Sprintf(format, args...)}
}

var statuses = map[api.Failure_Kind]int{
	api.Refused:     http.StatusServiceUnavailable,
	api.Unavailable: http.StatusServiceUnavailable,
	api.NotFound:    http.StatusNotFound,
	api.Invalid:     http.StatusBadRequest,
}

func (serve endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := serve(w, r); err != nil {
		failed := statusOf(err)
		_ = reply(w, failed.status, object{"message": failed.message})
	}
}

func statusOf(err error) statusError {
	if failed, ok := errors.AsType[statusError](err); ok {
		return failed
	}
	failure := api.FailureOf(err)
	failed := statusError{cmp.Or(statuses[failure.Kind], http.StatusInternalServerError), failure.Message}
	if failed.status >= http.StatusInternalServerError {
		failed.message = "forkyard: " + failure.Kind.String() + ": " + failed.message
	}
	return failed
}

// object is a JSON object.
type object = map[string]any

// reply sends the answer. It returns nil, as nothing can be said to a caller who has gone.
func reply(w http.ResponseWriter, status int, body any) error {
	w.Header().Set("Content-Type", "application/json")
	if w.WriteHeader(status); body != nil {
		_ = json.NewEncoder(w).Encode(body)
	}
	return nil
}

// done answers a call that has nothing to say.
func done(w http.ResponseWriter, err error) error {
	if err == nil {
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// isOn reads a parameter as Docker does.
func isOn(r *http.Request, name string) bool {
	return !slices.Contains([]string{"", "0", "no", "false", "none", "null", "{}", "[]"}, strings.ToLower(r.URL.Query().Get(name)))
}

// poll calls check until it is done, ever less often.
func poll(ctx context.Context, check func() (done bool, err error)) error {
	for began := time.Now(); ; {
		if done, err := check(); done || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(min(2*time.Millisecond+time.Since(began)/8, time.Second)):
		}
	}
}
