package e2b

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/builder"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/internal/version"
)

const (
	waiting, building, ready, failed = "waiting", "building", "ready", "error"

	// The whole log is written each time that it grows, so it is kept small.
	maxLogBytes = 1 << 20
	maxLogLine  = 2000
)

type recipe struct {
	FromImage, FromTemplate string
	FromImageRegistry       *struct{ Type, Username, Password string }
	Force                   bool
	Steps                   []step
	StartCmd, ReadyCmd      string
}

type progress struct {
	Status  string
	Written time.Time
	Reason  *reason
	Log     []logEntry
}

type reason struct {
	Message string `json:"message"`
	Step    string `json:"step,omitempty"`
}

type logEntry struct {
	Timestamp time.Time `json:"timestamp"`
	Level     string    `json:"level"`
	Message   string    `json:"message"`
}

// A build runs a recipe's steps, and publishes the result, with the start command's processes, as an image.
type build struct {
	*Handler
	request buildRequest
	recipe  recipe
	record  *client.Sandbox

	layer builder.Layer
	spec  *api.Spec // the user, directory and variables so far, and the image's limits
	// start is the recipe's, or else that of the template which it is built on.
	start startCommand
	// noCache is set from the first step that is forced.
	noCache bool
	// args are build arguments: steps see them, and the image does not.
	args     map[string]string
	expanded int // the bytes that variables have put into steps
	step     string

	mu       sync.Mutex // guards the rest
	progress progress
	logged   int
	partial  []byte
}

func (b *build) log(format string, args ...any) { fmt.Fprintf(b, format+"\n", args...) }

// Write adds a command's output to the log.
func (b *build) Write(data []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for line := range bytes.Lines(data) {
		text, whole := bytes.CutSuffix(line, []byte("\n"))
		if b.partial = append(b.partial, text[:min(len(text), maxLogLine-len(b.partial))]...); whole {
			if b.logged < maxLogBytes {
				if b.logged += len(b.partial) + 80; b.logged >= maxLogBytes {
					b.partial = []byte("The rest of the log is left out.")
				}
				b.progress.Log = append(b.progress.Log, logEntry{time.Now().UTC(), "info", string(b.partial)})
			}
			b.partial = b.partial[:0]
		}
	}
	return len(data), nil
}

func (b *build) run(ctx context.Context) {
	done := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, builder.Timeout)
		defer cancel()
		done <- b.make(ctx)
	}()
	saved := b.currentProgress()
	for {
		select {
		case err := <-done:
			b.end(ctx, err)
			return
		case <-time.After(500 * time.Millisecond):
		}
		now := b.currentProgress()
		if len(now.Log) == len(saved.Log) && time.Since(saved.Written) < heartbeat {
			continue
		}
		saved = now
		if err := b.save(ctx, now); err != nil && ctx.Err() == nil {
			slog.Warn("cannot record the progress of a template build", "record", b.record.ID, "error", err)
		}
	}
}

// end records the build's outcome. If it cannot, the record goes stale, which readers take for a failure.
func (b *build) end(ctx context.Context, outcome error) {
	last, result := b.currentProgress(), ""
	if outcome == nil {
		last.Status = ready
		result = b.layer.Snapshot()
	} else {
		last.Status = failed
		last.Reason = &reason{api.FailureOf(outcome).Message, b.step}
	}
	if err := b.finish(ctx, last, result); err != nil && ctx.Err() == nil {
		slog.Warn("cannot record the end of a template build", "record", b.record.ID, "error", err)
	}
}

func (b *build) currentProgress() progress {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.progress.Written = time.Now()
	return b.progress
}

func (b *build) make(ctx context.Context) error {
	_, _, images := b.request.names()
	b.step = "base"
	base, err := b.base(ctx)
	if err != nil {
		return err
	}
	if err := b.prepare(ctx, base); err != nil {
		return err
	}
	for i, s := range b.recipe.Steps {
		b.step = strconv.Itoa(i + 1)
		b.log("[%d/%d] %s %q", i+1, len(b.recipe.Steps), s.Type, s.Args)
		b.noCache = b.noCache || s.Force
		if err := b.apply(ctx, s); err != nil {
			return err
		}
	}

	b.step = "finalize"
	b.args = nil
	// A spec is set only by a fork, and the image must carry the one that the steps made.
	b.spec.Network = &api.Network{Open: b.start.script != ""}
	if b.start != (startCommand{}) && b.start.user == "" {
		b.start.user, b.start.workdir = b.spec.User, b.spec.Workdir
		b.spec.Startup = b.start.keptIn(b.spec.Startup)
	}
	err = b.addLayer(ctx, builder.Step{
		// Another version may not be able to restore the processes.
		Identity: []any{"e2b start", version.String(), b.spec},
		Spec:     b.spec, KeepProcesses: true,
		Run: func(ctx context.Context, box *client.Sandbox) error {
			if err := b.boot(ctx, box); err != nil {
				return err
			}
			// Only the start command had egress. Each user of the image chooses its own.
			_, err := client.Call(ctx, b.yard, b.yard.Yard.Update, &api.UpdateRequest{Target: box.Target(), Network: &api.Network{}})
			return err
		},
	})
	if err != nil {
		return err
	}
	for _, name := range images {
		if _, err := b.builder.Publish(ctx, b.layer, name); err != nil {
			return err
		}
		b.log("Published %s", name)
	}
	return nil
}

func (b *build) addLayer(ctx context.Context, s builder.Step) (err error) {
	template, _, _ := b.request.names()
	s.Labels = map[string]string{labelHelper: "build of " + template, labelSource: ""}
	s.NoCache = b.noCache
	s.Log = b
	b.layer, err = b.builder.Apply(ctx, b.layer, s)
	return err
}

// base returns the image to start from. A registry's image is imported under its reference, once.
func (b *build) base(ctx context.Context) (*api.Image, error) {
	from := b.recipe.FromImage
	if from == "" || from == "e2bdev/base" || from == image.BaseName {
		return b.baseTemplate(ctx, cmp.Or(b.recipe.FromTemplate, image.BaseName))
	}
	var login *image.Login
	if registry := b.recipe.FromImageRegistry; registry != nil {
		if registry.Type != "registry" {
			return nil, unsupported("logging in to " + registry.Type + " (give a user name and password)")
		}
		login = &image.Login{Username: registry.Username, Password: registry.Password}
	}
	if b.recipe.Force {
		return b.builder.Pull(ctx, from, login, b)
	}
	return b.builder.From(ctx, from, login, b)
}

func (b *build) baseTemplate(ctx context.Context, reference string) (*api.Image, error) {
	sources, err := b.sourcesOf(ctx, reference)
	if err != nil {
		return nil, err
	}
	if sources[0].image == "" {
		return nil, unsupported("building from a build's id (name one of its tags)")
	}
	return b.image(ctx, sources[0].image)
}
