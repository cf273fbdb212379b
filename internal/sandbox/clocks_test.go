package sandbox

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process"
)

func TestASlowRestoreIsTakenOffTheClocksAndTheDeadlineOnce(t *testing.T) {
	const slow = 3 * time.Second
	const readClocks = `python3 -c 'import ctypes, time
info = (ctypes.c_long * 16)(); ctypes.CDLL(None).sysinfo(info)
print(time.monotonic(), open("/proc/uptime").read().split()[0], info[0])'`
	y := newYard(t)
	b := y.create(t, nil)
	began := time.Now()
	b.must(&api.ExecRequest{Target: key("k"), Script: "exec sleep 1000", Background: true, Timeout: durationpb.New(time.Hour)})
	read := func(b box) (clocks [3]float64, used time.Duration) {
		_, err := fmt.Sscan(b.sh(readClocks), &clocks[0], &clocks[1], &clocks[2])
		check(t, err)
		_, used = b.commands.Peek("k")
		return clocks, used
	}
	before, usedBefore := read(b)
	c, err := b.Stop(t.Context())
	check(t, err)
	defer c.Release()
	b.Destroy()

	late := &fetch{done: make(chan struct{})}
	y.fetching.Store(fetchKey{c.Root.Digest().String(), process.Resuming}, late)
	time.AfterFunc(slow, func() { close(late.done) })
	after, used := read(y.start(t, c.Root, Options{}))

	most := time.Since(began) - slow + 2*process.ClockTick
	for i, what := range []string{"the monotonic clock", "/proc/uptime", "sysinfo"} {
		passed := after[i] - before[i]
		least := 0.0
		if i > 0 { // the boot clock runs on, and sysinfo has whole seconds
			passed, least = passed-slow.Seconds(), -1
		}
		if passed < least || passed > most.Seconds()+1 {
			t.Errorf("%s moved by %.2f s outside the restore's wait, and at most %v went by there", what, passed, most)
		}
	}
	if used < usedBefore-process.ClockTick || used > most {
		t.Errorf("the command had used %v, and now has used %v of at most %v", usedBefore, used, most)
	}
}
