package process

import (
	"bytes"
	"runtime"
	"strconv"
	"testing"
	"time"
)

// startFlooding starts a case of floods.c, and returns once that is under way.
func (w *world) startFlooding(name string) *box {
	if out, status := w.empty(noOffsets).jail.Run(w, "cd "+testdata(w)+" && gcc -O1 -w -pthread -o /tmp/floods floods.c"); status != 0 {
		w.Fatal(out)
	}
	b := w.start("exec /tmp/floods " + name)
	b.expect("ready")
	return b
}

// A neighbour is answered at once while hundreds of threads each ask about thousands of mappings.
func TestCallsOfOneSandboxHoldUpNoOther(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	b := w.startFlooding("free").move(Forking)
	neighbour := w.start(`while read -r; do nproc >/dev/null; echo done; done`)
	if got := b.ask(""); got != "flooding" {
		t.Fatal(got)
	}
	const calls = 20
	for range calls {
		if got := neighbour.ask(""); got != "done" {
			t.Fatal(got)
		}
	}
	// The flood is the clock, so a busy machine slows both. If the neighbour queued with it, each call would see 300 go first.
	if answered, err := strconv.Atoi(b.ask("")); err != nil || answered > calls*150 {
		t.Errorf("%d of the flood's calls were answered during %d of the neighbour's (%v)", answered, calls, err)
	}
}

// It is not parallel, as it counts goroutines.
func TestCallersThatAreKilledAreForgotten(t *testing.T) {
	b := newWorld(t).startFlooding("killed")
	check(t, b.gate.enter(t.Context()))
	defer b.gate.leave(func() {})
	if got := b.ask(""); got != "ok" {
		t.Fatal(got)
	}
	stacks := make([]byte, 64<<20)
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		waiting := bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte(").answerDebugger("))
		if waiting < 500 {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%d goroutines wait to answer the dead", waiting)
		}
	}
}
