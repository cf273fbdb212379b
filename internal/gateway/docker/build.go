package docker

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/builder"
	"github.com/forkyard/forkyard/internal/image"
)

// build serves the builder that came before BuildKit, which docker-py uses, and the CLI does without its buildx plugin.
func (h *Handler) build(w http.ResponseWriter, r *http.Request) error {
	req, err := buildRequest(r)
	if err != nil {
		return err
	}
	defer req.Context.Close()
	// A quiet build tells only of its result, or else of all that has led to its failure.
	log := &buildLog{w: w, isHeld: isOn(r, "q")}
	req.Log = log
	w.Header().Set("Content-Type", "application/json")
	id, err := h.buildAndTag(r, req)
	switch {
	case err != nil:
		text := statusOf(err).message
		log.send(object{"stream": string(log.held)})
		log.send(object{"error": text, "errorDetail": object{"message": text}})
	case log.isHeld:
		log.send(object{"stream": id + "\n"})
	default:
		log.send(object{"aux": object{"ID": id}})
		log.send(object{"stream": "Successfully built " + strings.TrimPrefix(id, "sha256:")[:12] + "\n"})
	}
	return nil
}

func buildRequest(r *http.Request) (req builder.Request, err error) {
	query := r.URL.Query()
	req.Target, req.NoCache = query.Get("target"), isOn(r, "nocache")
	switch mode := query.Get("networkmode"); {
	case query.Get("version") == "2":
		return req, unsupported("BuildKit (set DOCKER_BUILDKIT=0)")
	case mode == "none":
		req.Network = &api.Network{}
	case mode != "" && mode != "default" && mode != "bridge":
		return req, unsupported("a build on the network " + mode)
	}
	var args map[string]*string
	if err := json.Unmarshal([]byte(cmp.Or(query.Get("buildargs"), "{}")), &args); err != nil {
		return req, api.Errorf(api.Invalid, "buildargs is no JSON object of strings")
	}
	req.Args = map[string]string{}
	for name, value := range args {
		if value != nil {
			req.Args[name] = *value
		}
	}
	if err := checkPlatform(r); err != nil {
		return req, err
	}
	archive, err := image.Decompress(r.Context(), io.NopCloser(r.Body))
	if err != nil {
		return req, err
	}
	defer archive.Close()
	req.Context, req.Dockerfile, err = builder.ContextWithDockerfile(r.Context(), archive, cmp.Or(query.Get("dockerfile"), "Dockerfile"))
	_, _ = io.Copy(io.Discard, r.Body) // only then does an HTTP/1.1 server notice that its caller has gone
	return req, err
}

func (h *Handler) buildAndTag(r *http.Request, req builder.Request) (id string, err error) {
	ctx := r.Context()
	layer, err := h.builder.Build(ctx, req)
	if err != nil {
		return "", err
	}
	// A build that is all cached ends in the same snapshot, and so makes no second image.
	built, err := client.Call(ctx, h.yard, h.yard.Yard.NameImage, &api.NameImageRequest{Name: untagged + layer.Snapshot(), Snapshot: layer.Snapshot()})
	for _, name := range r.URL.Query()["t"] {
		if err == nil && name != "" {
			err = h.tag(ctx, built, builder.ShortName(name))
		}
	}
	if err != nil {
		return "", err
	}
	return imageID(built), nil
}

// A buildLog sends a build's output as Docker's messages, or holds the end of it back.
type buildLog struct {
	mu     sync.Mutex
	w      http.ResponseWriter
	isHeld bool
	held   []byte
}

func (l *buildLog) Write(p []byte) (int, error) {
	const mostHeld = 16 << 10
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isHeld {
		l.held = append(l.held, p...)
		l.held = l.held[max(0, len(l.held)-mostHeld):]
	} else {
		l.send(object{"stream": string(p)})
	}
	return len(p), nil
}

// send cannot fail: the build ends by itself if its caller has gone.
func (l *buildLog) send(message object) {
	_ = json.NewEncoder(l.w).Encode(message)
	_ = http.NewResponseController(l.w).Flush()
}
