package sandbox

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// LIM-8. Most of these processes begin and end between two looks, and the kernel's count of their waits goes with them.
func TestShortProgramsAreExcusedTheirWaitsForCores(t *testing.T) {
	y := newYard(t)
	b := y.create(t, nil)
	b.sh("/bin/true")
	heavy := &api.Spec{Limits: &api.Limits{CpuWeight: uint32(100 * runtime.NumCPU())}} // six leave it a sixth of a core
	for range 6 {
		y.create(t, heavy).sh(fmt.Sprintf("for i in $(seq %d); do while :; do :; done &>/dev/null & done", runtime.NumCPU()))
	}
	began, before := time.Now(), b.Resources.CPUTime()
	stalled := b.must(&api.ExecRequest{Script: "while ((SECONDS < 6)); do /bin/true; done"}).exit.Stalled
	took, used := time.Since(began), b.Resources.CPUTime()-before
	lost := time.Duration(stalled.GetSinceStartUs()) * time.Microsecond
	ordinary := time.Duration(b.current().processes.Calls()) * stall.DaemonCall
	t.Log(took, used, ordinary, lost)
	if used > took/2 {
		t.Fatalf("it had a core for %v of %v, so the neighbours took little", used, took)
	}
	if lost+used+ordinary < took*85/100 {
		t.Errorf("it had a core for %v of %v, and only %v are reported as lost", used, took, lost)
	}
}

// A look finds such a program either running or not, so each by itself is wrong by most of its length.
func TestAProgramThatHasItsCoreIsExcusedLittle(t *testing.T) {
	const looks = 20000
	for _, running := range []float64{0.1, 0.5, 0.9} {
		var w threadWatch
		var excused time.Duration
		random := rand.New(rand.NewPCG(1, 2))
		for range looks {
			look := stall.Look{Elapsed: stall.Interval, Used: time.Duration(running * float64(stall.Interval))}
			queued := 0
			if random.Float64() < running {
				queued = 1
			}
			excused += w.uncounted(look, queued, 0)
		}
		if excused > looks*stall.Interval/40 {
			t.Errorf("with a core for %v of the time, it was excused %v of %v", running, excused, looks*stall.Interval)
		}
	}
}

// XHO-2. Eight short programs share one core, and a thread that may use four runs for half of the time.
func TestPinnedProgramsExcuseNoOtherThread(t *testing.T) {
	const looks = 20000
	one, four := unix.CPUSet{0b1}, unix.CPUSet{0b1111}
	var w threadWatch
	var excused time.Duration
	random := rand.New(rand.NewPCG(1, 2))
	for range looks {
		cores := coreUse{one: {runnable: 8}, four: {ran: stall.Interval / 2, runnable: random.IntN(2)}}
		look := stall.Look{Elapsed: stall.Interval, Used: stall.Interval * 3 / 2}
		excused += cores.delayedByOthers(look.Elapsed, stall.Interval, w.uncounted(look, cores.wanted(), 0))
	}
	if excused > looks*stall.Interval/40 {
		t.Errorf("it was excused %v of %v", excused, looks*stall.Interval)
	}
}
