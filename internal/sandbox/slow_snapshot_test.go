package sandbox

import (
	"context"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// US-2.
func TestASlowSnapshotUsesUpNoTimeout(t *testing.T) {
	y := newYard(t)
	b := y.create(t, nil)
	const limit = 20 * time.Second
	b.must(&api.ExecRequest{Target: key("k"), Script: "timeout " + limit.String() + " sh -c '>/ready; cat'", KeepStdin: true, Background: true})
	b.sh("until [ -e /ready ]; do sleep 0.02; done")
	b.settle()
	check(t, b.acquire(t.Context(), wholeGate))
	c, err := b.captures.captureStaying(t.Context(), 0, func(ctx context.Context, sink *pack.ScratchWriter) (*Capture, error) {
		f, err := b.captures.freeze(ctx, b.current(), sink, false)
		check(t, err)
		defer f.thaw()
		check(t, f.readAll(ctx, false, process.CaptureOptions{RunsOn: true}))
		time.Sleep(limit)
		f.filesTook += limit
		return f.endSnapshot(ctx)
	})
	b.gate.Release(wholeGate)
	check(t, err)
	defer c.Release()
	for _, b := range []box{b, y.start(t, c.Root, Options{Child: true})} {
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Close: true}))
		exit := b.attach("k").exit
		equal(t, exit.Code, 0)
		b.wantInterrupted(exit, false)
	}
}
