package sandbox

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

func TestAForkThatTheHostsLimitRefusesInterrupts(t *testing.T) {
	ceiling := jailtest.Ceiling(t, 2<<30)
	check(t, ceiling.SetProcesses(400))
	y := newYard(t).another(t, 0, Config{Ceiling: ceiling})
	// It keeps its threads until its input ends.
	hoard := func(b box, threads string) {
		b.must(&api.ExecRequest{Target: key("k"), KeepStdin: true, Background: true, Argv: []string{"python3", "-c", `import sys, threading
threading.stack_size(64 << 10)
try:
    for _ in range(` + threads + `): threading.Thread(target=threading.Event().wait, daemon=True).start()
except RuntimeError: print("refused")
open("/ready", "w")
sys.stdin.read()`}})
		eventually(t, "it has its threads", func() bool {
			_, err := b.read("/ready")
			return err == nil
		})
	}
	finish := func(b box) *result {
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Close: true}))
		return b.attach("k")
	}
	wantRefused := func(b box, interrupted bool) {
		t.Helper()
		r := finish(b)
		equal(t, strings.TrimSpace(r.out()), "refused")
		b.wantInterrupted(r.exit, interrupted)
	}

	small := y.create(t, &api.Spec{Limits: &api.Limits{Processes: 20}})
	hoard(small, "1000")
	wantRefused(small, false)

	first, second, victim := y.create(t, nil), y.create(t, nil), y.create(t, nil)
	hoard(first, "140")
	hoard(second, "140")
	hoard(victim, "150")
	wantRefused(victim, true)
	first.wantInterrupted(finish(first).exit, false)
	second.wantInterrupted(finish(second).exit, false)
}

func TestACallDoesNotWaitForEverForASandboxThatIsHeld(t *testing.T) {
	b := newYard(t).create(t, nil)
	b.must(&api.ExecRequest{Target: key("k"), Script: "read; exit 3", KeepStdin: true, Background: true})
	b.Resources.Hold(true)
	undo := b.commands.FailWaitsAfter(0, api.Errorf(api.Interrupted, "storage is short"))
	wantKind(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "k"}, (&result{}).take), api.Interrupted)
	undo()
	b.Resources.Hold(false)
	check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Close: true}))
	equal(t, b.attach("k").exit.Code, 3)
}
