// Package builder makes images, from Dockerfiles or from any other list of steps.
//
// It is a client of the public API, so the CLI and the gateway run the same code.
// Each step forks the layer before it, does its work, and is kept as a snapshot.
//
// Invariants:
//   - A cached snapshot is used only if it was made from the very same parent, by a step with the same identity.
//   - No sandbox outlives its step. If the builder dies, the sandbox expires within sandboxLife.
//   - Nothing that a step leaves running reaches the next one, unless the step says that it keeps its processes.
//
// Lock order: a step holds one of the keyed locks, and a pull its image's and then one layer's. Builder.mu is held only to find such a lock.
package builder

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
)

const (
	// LabelStep is on every cached snapshot, and on the sandbox that is making it. Its value is the cache key.
	LabelStep = "forkyard.build"
	// labelSandbox names the sandbox that a cached snapshot was taken of.
	labelSandbox = api.LabelCachedStep
)

const (
	// Timeout bounds one whole build.
	Timeout = 2 * time.Hour
	// cacheLife is how long a step's snapshot is kept. Published images do not depend on it.
	cacheLife = 7 * 24 * time.Hour
	// sandboxLife is the time to live of a step's sandbox, which is renewed while the step runs.
	sandboxLife = 3 * time.Minute
	// queueFor is how long a step waits for a host to admit it.
	queueFor = 5 * time.Minute

	// Docker does not limit a build, and a task's own limits are often too small to compile it.
	// Limits are ceilings, so generous ones cost nothing.
	buildMemoryMB = 16 << 10
	buildDiskMB   = 32 << 10
)

// Builder runs builds on one cluster. It is safe for concurrent use, and runs
// a step that several of its builds need at the same time only once.
type Builder struct {
	// Registries may be set before its first use.
	Registries image.Registries
	// TakeTurn may be too. It keeps the cluster's builders from pulling the same thing at the same time.
	TakeTurn func(ctx context.Context, name string) (done func(), err error)

	// importing has an element for each pull that is fetching layers.
	importing chan struct{}

	yard *client.Client

	mu sync.Mutex
	// held has a channel for each keyed lock that is taken. It is closed at the release.
	held map[string]chan struct{}
}

// New returns a Builder.
func New(yard *client.Client) *Builder {
	return &Builder{yard: yard, importing: make(chan struct{}, maxImports), held: map[string]chan struct{}{}}
}

// A Layer is a state that steps can start from: an image, or the snapshot that a step made.
type Layer struct {
	image    *api.Image
	snapshot string
}

// ImageLayer returns the layer of an image as it is now.
func ImageLayer(image *api.Image) Layer { return Layer{image: image} }

// Snapshot returns the id of the layer's snapshot, or "" for an image.
func (l Layer) Snapshot() string { return l.snapshot }

// identity changes whenever the layer's content may have.
func (l Layer) identity() any {
	if l.image == nil {
		return l.snapshot
	}
	return []any{l.image.Digest, l.image.Spec}
}

// A Step makes one layer from another.
type Step struct {
	// Identity is all that decides the step's result, but for its parent. It must be encodable as JSON.
	Identity any
	// Spec is what the step's sandbox, and so its snapshot, changes in the parent's spec.
	Spec *api.Spec
	// Labels are put on the sandbox. The snapshot has them with empty values.
	Labels map[string]string
	// Run does the work. It may be nil.
	Run func(context.Context, *client.Sandbox) error
	// NoCache runs the step even if its result is cached. The new result is then the cached one.
	// It is off by default: BuildImageRequest.no_cache in api/yard.proto says why.
	NoCache bool
	// KeepProcesses lets what Run leaves running be part of the layer.
	KeepProcesses bool
	// Log is told when the cache is used.
	Log io.Writer
}

// Apply returns the layer that step makes of parent.
func (b *Builder) Apply(ctx context.Context, parent Layer, step Step) (Layer, error) {
	identity, err := json.Marshal([]any{parent.identity(), step.Identity})
	if err != nil {
		return Layer{}, err
	}
	key := fmt.Sprintf("%x", sha256.Sum256(identity))
	unlock, err := b.lock(ctx, key)
	if err != nil {
		return Layer{}, err
	}
	defer unlock()

	if !step.NoCache {
		id, err := b.findCached(ctx, key)
		if err != nil {
			return Layer{}, err
		}
		if id != "" {
			fmt.Fprintln(step.Log, "(cached)")
			return Layer{snapshot: id}, nil
		}
	}

	for tries := 1; ; tries++ {
		made, err := b.run(ctx, parent, step, key)
		if api.KindOf(err) != api.Interrupted || tries == stepTries {
			return made, err
		}
		fmt.Fprintf(step.Log, "(once more, as %s)\n", api.FailureOf(err).Message)
	}
}

// stepTries is how often a step is begun, if faults of the cluster keep interrupting it.
const stepTries = 3

// run tries a step on a fresh fork of parent, and caches the result under key.
func (b *Builder) run(ctx context.Context, parent Layer, step Step, key string) (Layer, error) {
	labels := map[string]string{LabelStep: key}
	maps.Copy(labels, step.Labels)
	var made Layer
	err := b.withSandbox(ctx, parent, client.Options{Spec: step.Spec, Labels: labels}, func(box *client.Sandbox) error {
		if err := runStep(ctx, box, step); err != nil {
			return err
		}
		kept := map[string]string{labelSandbox: box.ID}
		for name := range step.Labels {
			kept[name] = ""
		}
		snap, err := box.Snapshot(ctx, client.Options{Labels: kept, TTL: cacheLife})
		if err == nil {
			made.snapshot = snap.ID
		}
		return err
	})
	return made, err
}

// endProcessesScript fails to signal only once every other process is gone.
const endProcessesScript = `while kill -KILL -1 2>/dev/null; do :; done`

func runStep(ctx context.Context, box *client.Sandbox, step Step) error {
	if step.Run == nil {
		return nil
	}
	if err := step.Run(ctx, box); err != nil {
		return err
	}
	if step.KeepProcesses {
		return nil
	}
	return endProcesses(ctx, box, step.Log)
}

const sharedMemoryDir = "/dev/shm"

// endProcesses also removes what they have shared.
func endProcesses(ctx context.Context, box *client.Sandbox, log io.Writer) error {
	if err := Exec(ctx, box, &api.ExecRequest{Script: endProcessesScript, User: "0", Workdir: "/", RemoveIpc: true}, log); err != nil {
		return err
	}
	entries, err := box.ListDir(ctx, sharedMemoryDir)
	for _, e := range entries {
		if name := sharedMemoryDir + "/" + e.ExactName(); name != asideDir && err == nil {
			err = removeIfThere(ctx, box, name)
		}
	}
	return err
}

// findCached returns the newest snapshot made under key that will outlast a build, or "".
func (b *Builder) findCached(ctx context.Context, key string) (string, error) {
	snapshots, err := b.yard.ListSnapshots(ctx, map[string]string{LabelStep: key})
	if err != nil {
		return "", err
	}
	var newest *api.Snapshot
	for _, snap := range snapshots {
		if time.Until(snap.Expires.AsTime()) < Timeout {
			continue
		}
		// Somebody may have forked a cached snapshot to look at it, and what they saved has inherited the label.
		if snap.Labels[labelSandbox] != snap.Sandbox {
			continue
		}
		if newest == nil || snap.Created.AsTime().After(newest.Created.AsTime()) {
			newest = snap
		}
	}
	return newest.GetId(), nil
}

// withSandbox calls use with a fork of a layer, and then destroys it.
func (b *Builder) withSandbox(ctx context.Context, from Layer, options client.Options, use func(*client.Sandbox) error) error {
	options.TTL = sandboxLife
	options.Queue = queueFor
	options.BuildStep = true
	box, err := b.fork(ctx, from, options)
	if err != nil {
		return err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 30*time.Second)
		defer cancel()
		_ = box.Destroy(ctx) // or else it expires
	}()

	if from.image != nil {
		info, err := box.Get(ctx)
		if err != nil {
			return err
		}
		if info.Saved.GetDigest() != from.image.Digest {
			return api.Errorf(api.Unavailable, "the image %s was replaced during the build", from.image.Name)
		}
	}

	renewing, stop := context.WithCancel(ctx)
	defer stop()
	go b.renew(renewing, box)
	return use(box)
}

func (b *Builder) fork(ctx context.Context, from Layer, options client.Options) (*client.Sandbox, error) {
	if from.image != nil {
		return b.yard.Create(ctx, from.image.Name, options)
	}
	boxes, err := b.yard.Snapshot(from.snapshot).Fork(ctx, 1, options)
	if err != nil {
		return nil, err
	}
	return boxes[0], nil
}

// renew keeps a sandbox from expiring until ctx ends.
func (b *Builder) renew(ctx context.Context, box *client.Sandbox) {
	ticker := time.NewTicker(sandboxLife / 6)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			// If this keeps failing the sandbox expires, and the step says so.
			_, _ = client.Call(ctx, b.yard, b.yard.Yard.Update, &api.UpdateRequest{Target: box.Target(), Ttl: durationpb.New(sandboxLife)})
		}
	}
}

// lock waits until nobody else holds key.
func (b *Builder) lock(ctx context.Context, key string) (unlock func(), err error) {
	for {
		b.mu.Lock()
		released, taken := b.held[key]
		if !taken {
			released = make(chan struct{})
			b.held[key] = released
		}
		b.mu.Unlock()

		if !taken {
			return func() {
				b.mu.Lock()
				defer b.mu.Unlock()
				delete(b.held, key)
				close(released)
			}, nil
		}
		select {
		case <-released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Exec runs a command of a step, and fails unless it exits with 0.
func Exec(ctx context.Context, box *client.Sandbox, req *api.ExecRequest, log io.Writer) error {
	req = proto.CloneOf(req)
	req.Unlogged = true // its output may show a build argument, which the image must not keep
	if _, err := proto.Marshal(req); err != nil {
		return invalid("a command and its variables must be UTF-8")
	}
	result, err := box.Exec(ctx, req, client.Output{Stdout: log, Stderr: log})
	if api.Uninterrupted(err) != nil {
		return err
	}
	// Many a step exits with 0 though its download has failed, so an interruption counts whatever the code.
	if err := api.Verdict(result.Exit, nil); err != nil || result.Exit.Code == 0 {
		return err
	}
	return api.Errorf(api.Invalid, "the command failed with exit status %d", result.Exit.Code)
}

// Publish gives a name to the layer that a step made.
func (b *Builder) Publish(ctx context.Context, layer Layer, name string) (*api.Image, error) {
	return client.Call(ctx, b.yard, b.yard.Yard.NameImage, &api.NameImageRequest{Name: name, Snapshot: layer.snapshot})
}

// StepLimits returns the limits of the steps that build an image whose own limits will be final.
func StepLimits(final *api.Limits) *api.Limits {
	return &api.Limits{
		Cpus:     final.Cpus,
		MemoryMb: max(final.MemoryMb, buildMemoryMB),
		DiskMb:   max(final.DiskMb, buildDiskMB),
	}
}

// ImageLimits returns the limits of an image that is built from base: those asked for, or else the base's, or else the defaults.
// Those that StepLimits raises are always set, so that a last step with these limits undoes that.
func ImageLimits(base *api.Image, asked *api.Limits) *api.Limits {
	limits := &api.Limits{Cpus: api.DefaultCPUs, MemoryMb: api.DefaultMemoryMB, DiskMb: api.DefaultDiskMB}
	proto.Merge(limits, base.Spec.GetLimits())
	proto.Merge(limits, asked)
	return limits
}
