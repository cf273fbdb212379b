// Package load drives a cluster as a trainer would, through the public client
// alone, and records every call. It judges nothing: that is package check's job.
package load

import (
	"cmp"
	"context"
	"crypto/rand"
	_ "embed"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/record"
)

//go:embed guest.py
var guest []byte

// Driver makes recorded calls. It is safe for concurrent use.
type Driver struct {
	Yard *client.Client
	Log  *record.Writer
	// Patience is how long a call may stay undecided.
	Patience time.Duration
	Witness  *Witness
	// TTL is the time to live of whatever is given no other. Nothing may expire, so it must outlast the run.
	TTL time.Duration

	run    string
	tokens atomic.Int64
}

// NewDriver returns a driver whose sandboxes and snapshots carry a label of their own.
func NewDriver(yard *client.Client, log *record.Writer) *Driver {
	return &Driver{Yard: yard, Log: log, Patience: 3 * time.Minute, Witness: newWitness(), run: strings.ToLower(rand.Text()[:6])}
}

func (d *Driver) token() string { return fmt.Sprintf("%s%d", d.run, d.tokens.Add(1)) }

// labels returns the run's label, more, and the token if there is one.
func (d *Driver) labels(token string, more map[string]string) map[string]string {
	labels := map[string]string{"faults": d.run}
	maps.Copy(labels, more)
	if token != "" {
		labels["token"] = token
	}
	return labels
}

// call times and records do, which fills in what came back.
func (d *Driver) call(op record.Op, do func(context.Context, *record.Op) error) record.Op {
	ctx, cancel := context.WithTimeout(context.Background(), d.Patience)
	defer cancel()
	op.Start = record.Now()
	failed(&op, api.FailureOf(do(ctx, &op)))
	return d.Log.Add(op)
}

func failed(op *record.Op, f *api.Failure) {
	if f != nil {
		op.Error, op.Message, op.Named = f.Kind.String(), f.Message, f.Saved.GetSnapshot()
	}
}

// Box is a sandbox as its one owner knows it. Others may pause, park and resume it meanwhile.
type Box struct {
	*client.Sandbox
	d     *Driver
	badge uint32
	mu    sync.Mutex
	chain string // from its latest step, or look by its owner
	large bool   // that answer had bulk
}

// Fork starts n sandboxes from a snapshot, or from the base image if that is empty.
func (d *Driver) Fork(snapshot string, n int, options client.Options) ([]*Box, record.Op) {
	return d.fork(record.Op{Snapshot: snapshot, Count: n}, options, 0)
}

// fork makes op.Count children of op.Snapshot. It gives up after a while, unless that is zero.
func (d *Driver) fork(op record.Op, options client.Options, while time.Duration) ([]*Box, record.Op) {
	var children []*client.Sandbox
	op.Kind, op.Host, op.Hosts, op.Token = record.Fork, options.Host, map[string]string{}, d.token()
	options.Labels, options.TTL = d.labels(op.Token, options.Labels), cmp.Or(options.TTL, d.TTL)
	op = d.call(op, func(ctx context.Context, op *record.Op) (err error) {
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(while, d.Patience))
		defer cancel()
		if op.Snapshot != "" {
			children, err = d.Yard.Snapshot(op.Snapshot).Fork(ctx, op.Count, options)
		} else if child, failure := d.Yard.Create(ctx, "base", options); failure != nil {
			return failure
		} else {
			children = append(children, child)
		}
		for _, child := range children {
			op.IDs, op.Hosts[child.ID] = append(op.IDs, child.ID), child.Host()
		}
		if while != 0 && api.KindOf(err) == api.Unavailable {
			op.Kind = record.Abandon
			return nil
		}
		return err
	})
	var boxes []*Box
	for _, child := range children {
		boxes = append(boxes, &Box{Sandbox: child, d: d, badge: d.Witness.badge(child.ID)})
	}
	return boxes, op
}

// Prepare creates a sandbox and starts the guest in it, which sends heartbeats
// if it is to be witnessed. It returns nil if that failed.
func (d *Driver) Prepare(witnessed bool, options client.Options) *Box {
	return d.prepare(witnessed, 0, options)
}

// PrepareLarge is Prepare with a further heap of bulkMiB.
func (d *Driver) PrepareLarge(witnessed bool, bulkMiB int, options client.Options) *Box {
	return d.prepare(witnessed, bulkMiB, options)
}

func (d *Driver) prepare(witnessed bool, bulkMiB int, options client.Options) *Box {
	options.Spec = &api.Spec{Limits: &api.Limits{MemoryMb: 384, DiskMb: 256}}
	heart := "0"
	if witnessed {
		heart = "0.25 " + d.Witness.address
		if host, _, ok := strings.Cut(d.Witness.address, ":"); ok {
			options.Spec.Network = &api.Network{Allow: []string{host}}
		}
	}
	boxes, _ := d.Fork("", 1, options)
	if len(boxes) == 0 {
		return nil
	}
	b, token := boxes[0], d.token()
	if bulkMiB > 0 {
		token += fmt.Sprint("+", bulkMiB)
	}
	script := fmt.Sprintf("mkdir /task && cat >/task/guest.py && exec python3 -S /task/guest.py serve %s %s", token, heart)
	if b.remember(b.exec(record.Step, token, script, guest)).Error != "" {
		b.Destroy()
		return nil
	}
	return b
}

func (b *Box) op(kind record.Kind) record.Op {
	return record.Op{Kind: kind, Sandbox: b.ID, Generation: b.Generation()}
}

// handle stays at the generation that op records, whatever happens to the Box meanwhile.
func (b *Box) handle(op *record.Op) *client.Sandbox { return b.d.Yard.SandboxAt(b.ID, op.Generation) }

// insist repeats a call that is refused. A command that was paused halfway has
// begun though its host now has no room, so it keeps its key.
func insist(ctx context.Context, do func() error) error {
	for {
		err := do()
		if api.KindOf(err) != api.Refused {
			return err
		}
		select {
		case <-ctx.Done():
			return api.Errorf(api.Unavailable, "refused to the end: %v", err)
		case <-time.After(max(api.FailureOf(err).RetryAfter.AsDuration(), 200*time.Millisecond)):
		}
	}
}

func (b *Box) exec(kind record.Kind, token, script string, stdin []byte) record.Op {
	op := b.op(kind)
	op.Token = token
	req := &api.ExecRequest{Target: &api.Target{Key: client.NewKey()}, Script: script, Stdin: stdin}
	return b.d.call(op, func(ctx context.Context, op *record.Op) error {
		return insist(ctx, func() error {
			result, err := b.handle(op).Exec(ctx, req, client.Output{Started: func(s *api.Started) { op.Answered = s.Generation }})
			op.Output, op.Exit = strings.TrimSpace(string(result.Stdout)+string(result.Stderr)), result.Exit.GetCode()
			return noteStall(op, result.Exit, err)
		})
	})
}

// noteStall records what a command lost, and returns the error that it has apart from an interruption.
func noteStall(op *record.Op, exit *api.Exit, err error) error {
	op.Interrupted = api.KindOf(err) == api.Interrupted
	op.Stalled = exit.GetStalled().Total()
	return api.Uninterrupted(err)
}

func (b *Box) ask(kind record.Kind, token string) record.Op {
	const script = "exec 3<>/dev/tcp/127.0.0.1/7000 && echo %d %s >&3 && cat <&3 - /task/errors"
	return b.exec(kind, token, fmt.Sprintf(script, b.badge, token), nil)
}

func (b *Box) remember(op record.Op) record.Op {
	if op.Error == "" {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.chain, _, _ = strings.Cut(op.Output, " ")
		b.large = strings.Count(op.Output, " ") > 2
	}
	return op
}

// Step changes the heap and the files.
func (b *Box) Step() record.Op { return b.remember(b.ask(record.Step, b.d.token())) }

// Look reports the heap and the files.
func (b *Box) Look() record.Op { return b.remember(b.ask(record.Look, "")) }

// Hog fills memory and holds it for a while.
func (b *Box) Hog(mib int, hold time.Duration) record.Op {
	token := b.d.token()
	return b.exec(record.Hog, token, fmt.Sprintf("python3 -S /task/guest.py hog %s %d %.0f", token, mib, hold.Seconds()), nil)
}

// Snapshot saves the sandbox. It must have answered since it last changed.
func (b *Box) Snapshot(ttl time.Duration) record.Op {
	op := b.op(record.Snapshot)
	b.mu.Lock()
	op.Token, op.State = b.d.token(), b.chain
	b.mu.Unlock()
	return b.d.call(op, func(ctx context.Context, op *record.Op) error {
		snap, err := b.handle(op).Snapshot(ctx, client.Options{Labels: b.d.labels(op.Token, nil), TTL: cmp.Or(ttl, b.d.TTL)})
		if err == nil {
			op.Snapshot = snap.ID
		}
		return err
	})
}

// Rollback replaces the sandbox's state.
func (b *Box) Rollback(snapshot string) record.Op {
	op := b.op(record.Rollback)
	op.Snapshot = snapshot
	return b.d.call(op, func(ctx context.Context, op *record.Op) error {
		err := b.Sandbox.Rollback(ctx, b.d.Yard.Snapshot(snapshot))
		if err == nil {
			op.Answered = b.Generation()
		}
		return err
	})
}

// Batch pauses, parks, resumes or destroys, and records one Op for each sandbox. It returns
// a refusal if there was one, or else the last.
func (d *Driver) Batch(kind record.Kind, batch client.Batch) (last record.Op) {
	ctx, cancel := context.WithTimeout(context.Background(), d.Patience)
	defer cancel()
	start := record.Now()
	batch.Progress = func(o *api.Outcome, _, _ int) {
		op := record.Op{Kind: kind, Start: start, Sandbox: o.Id, Host: cmp.Or(o.Host, batch.Host), Answered: o.Generation}
		if failed(&op, o.Failure); o.Timing != nil {
			op.Timing = o.Timing.String()
		}
		if op = d.Log.Add(op); last.Error != record.Refused {
			last = op
		}
	}
	outcomes, err := map[record.Kind]func(context.Context, client.Batch) ([]*api.Outcome, error){
		record.Pause: d.Yard.Pause, record.Park: d.Yard.Park, record.Resume: d.Yard.Resume, record.Destroy: d.Yard.Destroy,
	}[kind](ctx, batch)
	if err != nil && (len(outcomes) == 0 || ctx.Err() != nil) {
		op := record.Op{Kind: kind, Start: start, Host: batch.Host}
		if len(batch.Sandboxes) == 1 {
			op.Sandbox = batch.Sandboxes[0].ID
		}
		failed(&op, api.FailureOf(err))
		last = d.Log.Add(op)
	}
	return last
}

// All applies a batch call to the run's sandboxes that have the labels, and reports whether any was refused.
func (d *Driver) All(kind record.Kind, labels map[string]string) (refused bool) {
	return d.Batch(kind, client.Batch{Labels: d.labels("", labels), Queue: 5 * time.Second}).Error == record.Refused
}

// Do applies a batch call as a stranger would: the owner's handle learns nothing from it.
func (b *Box) Do(kind record.Kind, host string) record.Op {
	return b.d.Batch(kind, client.Batch{Sandboxes: []*client.Sandbox{b.d.Yard.Sandbox(b.ID)}, Host: host})
}

// Destroy removes the sandbox.
func (b *Box) Destroy() { b.Do(record.Destroy, "") }

// Recover resumes the sandbox, accepting any loss, and reports whether it then answered.
func (b *Box) Recover() bool {
	for deadline := time.Now().Add(b.d.Patience); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		op := b.d.Batch(record.Resume, client.Batch{Sandboxes: []*client.Sandbox{b.Sandbox}, Queue: 5 * time.Second})
		if op.Error == "" {
			op = b.quiesce()
		}
		if op.Error == "" {
			op = b.Look()
		}
		if op.Error != record.Lost && op.Error != record.Refused {
			return op.Error == "" && op.Exit == 0
		}
	}
	b.d.Log.Add(record.Op{Kind: record.Resume, Sandbox: b.ID, Error: record.Unavailable, Message: "lost or refused to the end"})
	return false
}

// quiesce waits for the commands that a saved state was in the middle of.
func (b *Box) quiesce() record.Op {
	return b.d.call(b.op(record.Commands), func(ctx context.Context, op *record.Op) error {
		for {
			res, err := client.Call(ctx, b.d.Yard, b.d.Yard.Guest.ListCommands, b.handle(op).Target())
			if err != nil || len(res.Commands) == 0 {
				op.Answered = res.GetGeneration()
				return err
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}
