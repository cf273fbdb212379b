package builder

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/image"
)

const (
	// Of maxPulls that a gateway has been asked for, maxBegun talk to their registries.
	maxPulls, maxBegun = 20_000, 64
	// answerWithin is well within the silence after which a client tries another gateway.
	answerWithin = 5 * time.Second
	// failureLife is how long a failure waits for a caller, who may be asking other gateways meanwhile.
	failureLife = 2 * time.Minute
	// After this many failures in a row, waiting for a pull counts against a client's patience.
	excusedFailures = 2
)

// Pulls runs the pulls that calls ask for, each once, and apart from those calls.
type Pulls struct {
	life    context.Context
	builder *Builder
	begun   chan struct{}

	mu  sync.Mutex
	all map[pullKey]*pull
}

// A wrong login must not fail those who have the right one.
type pullKey struct {
	reference string
	login     image.Login
}

type pull struct {
	// failures counts those of the tries before this one.
	failures int
	ended    chan struct{}
	// These are guarded by Pulls.mu. A failure is the answer until somebody has been told of it, and retryAt has come.
	image   *api.Image
	failure *api.Failure
	retryAt time.Time
	told    bool
}

// NewPulls returns Pulls that end with life.
func NewPulls(life context.Context, b *Builder) *Pulls {
	return &Pulls{life: life, builder: b, begun: make(chan struct{}, maxBegun), all: map[pullKey]*pull{}}
}

// Await is Builder.Image, for a login that may be empty. After a while it is Unavailable and on hold, and the pull goes on.
func (ps *Pulls) Await(ctx context.Context, reference string, login image.Login) (*api.Image, error) {
	p, err := ps.join(pullKey{reference, login})
	if err != nil {
		return nil, err
	}
	select {
	case <-p.ended:
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(answerWithin):
		message := fmt.Sprintf("the image %s is still being pulled", reference)
		return nil, (&api.Failure{Kind: api.Unavailable, Message: message, OnHold: p.failures < excusedFailures}).Err()
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p.told = true; p.failure != nil {
		return nil, p.failure.Err()
	}
	return p.image, nil
}

func (ps *Pulls) join(key pullKey) (*pull, error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := &pull{ended: make(chan struct{})}
	switch last := ps.all[key]; {
	case last != nil && (!last.told || time.Now().Before(last.retryAt)):
		return last, nil
	case last != nil && last.failure.Kind == api.Unavailable:
		p.failures = last.failures + 1
	case last == nil && len(ps.all) >= maxPulls:
		message := fmt.Sprintf("the gateway has %d images to pull already", maxPulls)
		return nil, (&api.Failure{Kind: api.Refused, Message: message, RetryAfter: durationpb.New(time.Minute)}).Err()
	}
	ps.all[key] = p
	go ps.run(key, p)
	return p, nil
}

func (ps *Pulls) run(key pullKey, p *pull) {
	pulled, err := ps.fetch(key)
	ps.mu.Lock()
	defer ps.mu.Unlock()
	defer close(p.ended)
	if p.image = pulled; err == nil {
		delete(ps.all, key)
		return
	}
	slog.Warn("a pull has failed", "image", key.reference, "error", err)
	p.failure = api.FailureOf(err)
	p.retryAt = time.Now().Add(p.failure.RetryAfter.AsDuration())
	time.AfterFunc(failureLife, func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		if ps.all[key] == p {
			delete(ps.all, key)
		}
	})
}

func (ps *Pulls) fetch(key pullKey) (*api.Image, error) {
	ps.begun <- struct{}{}
	defer func() { <-ps.begun }()
	ctx, cancel := context.WithTimeout(ps.life, Timeout)
	defer cancel()
	var login *image.Login
	if key.login != (image.Login{}) {
		login = &key.login
	}
	return ps.builder.Image(ctx, key.reference, login, io.Discard)
}
