package sandbox

import (
	"context"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// snapshotSlowly takes a snapshot that keeps the sandbox stopped for that much longer.
func (b box) snapshotSlowly(delay time.Duration) snapshot.Root {
	t := b.t
	check(t, b.acquire(t.Context(), wholeGate))
	c, err := b.captures.captureStaying(t.Context(), 0, func(ctx context.Context, sink *pack.ScratchWriter) (*Capture, error) {
		f, err := b.captures.freeze(ctx, b.current(), sink, false)
		check(t, err)
		defer f.thaw()
		check(t, f.readAll(ctx, false, process.CaptureOptions{RunsOn: true}))
		time.Sleep(delay)
		return f.endSnapshot(ctx)
	})
	b.gate.Release(wholeGate)
	check(t, err)
	t.Cleanup(c.Release)
	return c.Root
}

// US-2.
func TestASlowSnapshotUsesUpNoTimeout(t *testing.T) {
	y := newYard(t)
	b := y.create(t, nil)
	const limit = 20 * time.Second
	b.must(&api.ExecRequest{Target: key("k"), Script: "timeout " + limit.String() + " sh -c '>/ready; cat'", KeepStdin: true, Background: true})
	b.sh("until [ -e /ready ]; do sleep 0.02; done")
	b.settle()
	root := b.snapshotSlowly(limit)
	for _, b := range []box{b, y.start(t, root, Options{Child: true})} {
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Close: true}))
		exit := b.attach("k").exit
		equal(t, exit.Code, 0)
		b.wantInterrupted(exit, false)
	}
}

// US-2. A park would reset the connection, so the stop cannot be hidden.
func TestASlowSnapshotBesideAConnectionInterrupts(t *testing.T) {
	y := newYard(t)
	b := y.create(t, nil)
	b.connect()
	b.sh("while sleep 0.1; do :; done &>/dev/null &")
	b.begin("k", -1)
	root := b.snapshotSlowly(stall.Tolerated)
	equal(t, b.nextIsInterrupted(), true) // for the job
	equal(t, b.finish("k").Reason, clocksRan)
	equal(t, y.start(t, root, Options{Child: true}).nextIsInterrupted(), false)
}
