package process

import (
	"context"
	"testing"
	"time"
)

// A new child's pages wait in the common buffers for its parent's blob, so that must be made without them.
// It is not parallel, as it takes nearly all those buffers, as other captures would.
func TestCaptureEndsWhileAChildHoldsTheLastBuffers(t *testing.T) {
	b := newWorld(t).start(`exec python3 -uc '
import os, subprocess
heap = os.urandom(32 << 20)
print("ready"); input()
subprocess.run(["python3", "-uc", "import os; heap = os.urandom(16 << 20); print(\"started\"); input()"])'`)
	b.expect("ready")
	b.offload()
	if got := b.ask(""); got != "started" {
		t.Fatal(got)
	}
	const taken = maxAllBuffered - 4*bufferSize
	check(t, allBuffered.Acquire(t.Context(), taken))
	defer allBuffered.Release(taken)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	frozen, err := b.Freeze(ctx)
	check(t, err)
	defer frozen.Thaw()
	sink := b.env.Scratch.NewWriter()
	defer sink.Close()
	pending, err := frozen.Capture(ctx, CaptureOptions{Reader: b.env.Chunks, Sink: sink, External: b.streams()})
	check(t, err)
	_, err = pending.Finish()
	check(t, err)
}
