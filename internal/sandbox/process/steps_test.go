package process

import (
	"cmp"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// followSteps does to a sandbox what its program asks for, until that says how it went.
func followSteps(t *testing.T, b *box) {
	var measured uint64
	line, _ := b.line(time.Minute)
	for ; strings.HasPrefix(line, "do "); line = b.ask("") {
		switch line[len("do "):] {
		case "offload":
			b.offload()
		case "snapshot":
			b.capture(true)
		case "stop":
			frozen, err := b.Freeze(t.Context())
			check(t, err)
			frozen.Thaw()
		case "stop or blame":
			frozen, err := b.Freeze(t.Context())
			if refusal, ok := errors.AsType[*UncapturableError](err); !ok || refusal.PID == 1 {
				check(t, err)
				frozen.Thaw()
			}
		case "fork":
			b = b.move(Forking)
		case "pause":
			b = b.move(Resuming)
		case "park":
			b = b.move(Waking)
		case "measure":
			now := b.anonymousBytes(b.init)
			if measured != 0 && now > measured+4<<20 {
				t.Errorf("its processes held %d MiB, and now hold %d", measured>>20, now>>20)
			}
			measured = cmp.Or(measured, now)
		case "allow for private pages":
			measured += maxRepeated
		default:
			t.Fatal(line)
		}
	}
	if line != "ok" {
		t.Errorf("the program says %q", line)
	}
}

// anonymousBytes returns the private pages of a process and its descendants. One that they share counts once.
func (b *box) anonymousBytes(pid int) uint64 {
	rollup, err := tracee.ReadFields(pid, "smaps_rollup")
	check(b, err)
	bytes := rollup.Uint("Pss_Anon", 10) << 10
	children, err := childrenOf(pid)
	check(b, err)
	for _, child := range children {
		bytes += b.anonymousBytes(child)
	}
	return bytes
}

func TestMemorySurvivesSteps(t *testing.T) {
	t.Parallel()
	eachCase(t, "steps.c", followSteps)
}

func TestForkedWorkersStillShareTheirMemory(t *testing.T) {
	t.Parallel()
	eachCase(t, "workers.c", followSteps)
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
