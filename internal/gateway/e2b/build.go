package e2b

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
)

const (
	building, ready, failed = "building", "ready", "error"

	buildTimeout = 2 * time.Hour
	readyTimeout = 10 * time.Minute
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
	Status  string `json:"status"` // first, for claimScript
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

// A build runs a recipe in a sandbox, and publishes that, processes and all, as an image.
type build struct {
	*Handler
	request buildRequest
	recipe  recipe
	desk    *client.Sandbox
	file    string

	box  *client.Sandbox
	spec *api.Spec // the user, directory and variables so far
	// args are build arguments: steps see them, and the image does not.
	args map[string]string
	step string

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
		ctx, cancel := context.WithTimeout(ctx, buildTimeout)
		defer cancel()
		done <- b.make(ctx)
	}()
	saved := b.snapshotProgress()
	for saved.Status == building {
		now := progress{}
		select {
		case err := <-done:
			if now = b.snapshotProgress(); err == nil {
				now.Status = ready
			} else {
				now.Status, now.Reason = failed, &reason{api.FailureOf(err).Message, b.step}
			}
		case <-time.After(500 * time.Millisecond):
			if now = b.snapshotProgress(); len(now.Log) == len(saved.Log) && time.Since(saved.Written) < heartbeat {
				continue
			}
		}
		if saved = now; ctx.Err() == nil {
			if err := b.putJSON(ctx, b.desk, b.file, now); err != nil {
				slog.Warn("cannot record the progress of a template build", "build", b.file, "error", err)
			}
		}
	}
}

func (b *build) snapshotProgress() progress {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.progress.Written = time.Now()
	return b.progress
}

func (b *build) make(ctx context.Context) error {
	b.step = "base"
	from, err := b.base(ctx)
	if err != nil {
		return err
	}
	template, _, images := b.request.names()
	labels := map[string]string{labelHelper: "build of " + template, labelSource: ""}
	boxes, err := b.start(ctx, from, &api.ForkRequest{
		Key: client.NewKey(), Count: 1, Labels: labels, Ttl: durationpb.New(buildTimeout),
		Spec: &api.Spec{Network: &api.Network{Open: true}, Limits: &api.Limits{Cpus: b.request.CPUCount, MemoryMb: b.request.MemoryMB}, PauseOnExpiry: new(false)},
	})
	if err != nil {
		return err
	}
	b.box, b.spec = b.yard.SandboxAt(boxes[0].Id, boxes[0].Generation), boxes[0].Spec
	defer func() { _ = b.box.Destroy(b.life) }()
	if err := b.prepare(ctx); err != nil {
		return err
	}
	for i, s := range b.recipe.Steps {
		b.step = strconv.Itoa(i + 1)
		b.log("[%d/%d] %s %q", i+1, len(b.recipe.Steps), s.Type, s.Args)
		if err := b.apply(ctx, s); err != nil {
			return err
		}
	}

	// A spec is set only by a fork, and the image must carry the one that the steps made.
	b.step = "finalize"
	b.args = nil
	// As with Docker, what a step left running does not reach the image. Its environment holds the build arguments.
	if err := b.asRoot(ctx, "ending the steps' processes", "kill -KILL -1 2>/dev/null || true"); err != nil {
		return err
	}
	if err := b.withSnapshot(ctx, func(snap *client.Snapshot) error {
		b.spec.Network = &api.Network{Open: b.recipe.StartCmd != ""}
		forks, err := snap.Fork(ctx, 1, client.Options{Spec: b.spec, TTL: buildTimeout, Queue: queueFor})
		if err == nil {
			_ = b.box.Destroy(ctx) // or else it expires
			b.box = forks[0]
		}
		return err
	}); err != nil {
		return err
	}
	if err := b.boot(ctx); err != nil {
		return err
	}
	// Only the start command had egress. Each user of the image chooses its own.
	closing := &api.UpdateRequest{Target: b.box.Target(), Network: &api.Network{}}
	if _, err := client.Call(ctx, b.yard, b.yard.Yard.Update, closing); err != nil {
		return err
	}
	return b.withSnapshot(ctx, func(snap *client.Snapshot) error {
		for _, name := range images {
			if err := b.publish(ctx, snap, name); err != nil {
				return err
			}
			b.log("Published %s", name)
		}
		return nil
	})
}

func (b *build) withSnapshot(ctx context.Context, use func(*client.Snapshot) error) error {
	snap, err := b.box.Snapshot(ctx, client.Options{TTL: time.Hour})
	if err != nil {
		return err
	}
	defer func() { _ = snap.Delete(ctx) }()
	return use(snap)
}

// base returns the image to start from. A registry's image is imported under its reference, once.
func (b *build) base(ctx context.Context) (string, error) {
	from := b.recipe.FromImage
	if from == "" || from == "e2bdev/base" {
		return cmp.Or(b.recipe.FromTemplate, image.BaseName), nil
	}
	if _, err := b.image(ctx, from); api.KindOf(err) != api.NotFound && (!b.recipe.Force || from == image.BaseName) {
		return from, err
	}
	var login *image.Login
	if registry := b.recipe.FromImageRegistry; registry != nil {
		if registry.Type != "registry" {
			return "", unsupported("logging in to " + registry.Type + " (give a user name and password)")
		}
		login = &image.Login{Username: registry.Username, Password: registry.Password}
	}
	b.log("Pulling %s", from)
	tar, spec, err := image.Pull(ctx, from, login)
	if err != nil {
		return "", err
	}
	defer tar.Close()
	_, err = b.yard.ImportImage(ctx, from, spec, tar)
	return from, err
}

// boot runs the start command, and waits until the ready command succeeds.
func (b *build) boot(ctx context.Context) error {
	ctx, stop := context.WithTimeoutCause(ctx, readyTimeout, errors.New("the ready command did not succeed in time"))
	defer stop()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if b.recipe.StartCmd != "" {
		b.log("Starting %s", b.recipe.StartCmd)
		start := b.shell(b.recipe.StartCmd, b.spec.User)
		start.Background = true
		started, err := b.box.Exec(ctx, start, client.Output{})
		if err != nil {
			return err
		}
		go func(box *client.Sandbox) {
			if result, err := box.Attach(ctx, started.Command, client.Output{Stdout: b, Stderr: b}); err == nil && result.Exit.Code != 0 {
				fail(fmt.Errorf("the start command failed with exit status %d", result.Exit.Code))
			}
		}(b.box)
	}
	for b.recipe.ReadyCmd != "" {
		result, err := b.box.Exec(ctx, b.shell(b.recipe.ReadyCmd, b.spec.User), client.Output{Stdout: b, Stderr: b})
		if err != nil || result.Exit.Code == 0 {
			return cmp.Or(context.Cause(ctx), err)
		}
		time.Sleep(250 * time.Millisecond)
	}
	return nil
}
