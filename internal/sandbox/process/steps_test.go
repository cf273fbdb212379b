package process

import (
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
)

// followSteps does to a sandbox what its program asks for, until that says how it went.
func followSteps(t *testing.T, b *box) {
	line, _ := b.line(time.Minute)
	for ; strings.HasPrefix(line, "do "); line = b.ask("") {
		switch line[len("do "):] {
		case "offload":
			b.offload()
		case "snapshot":
			b.capture(true)
		case "fork":
			b = b.move(Forking)
		case "pause":
			b = b.move(Resuming)
		default:
			t.Fatal(line)
		}
	}
	if line != "ok" {
		t.Errorf("the program says %q", line)
	}
}

func TestMemorySurvivesSteps(t *testing.T) {
	t.Parallel()
	eachCase(t, "steps.c", followSteps)
}

// Nothing gives a process a second userfaultfd. If something did, no table may be taken for the right one.
func TestASecondSpaceIsNoticed(t *testing.T) {
	t.Parallel()
	b := newWorld(t).start(`exec python3 -uc 'import os; heap = os.urandom(8 << 20); print("ready"); input()'`)
	b.expect("ready")
	b.offload()
	frozen, err := b.Freeze(t.Context())
	check(t, err)
	defer frozen.Thaw()
	check(t, frozen.visitEach(t.Context(), 0, func(v *visit) error {
		if err := v.startPaging(); err != nil {
			return err
		}
		if _, err := v.paged.Scan(v.process.pid, pagedRanges(v.maps), pager.ForAnything); err == nil {
			t.Error("a Space scanned another's memory")
		}
		return nil
	}))
	frozen.Thaw()
	if _, err := b.tryCapture(true); err == nil {
		t.Error("the capture succeeded")
	}
}
