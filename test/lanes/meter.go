package main

import (
	"bytes"
	"encoding/binary"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	sampleEvery = 250 * time.Millisecond
	peakSpan    = 5 * time.Second
)

// A sample has what a command had used by some moment, in seconds, and how long its log was then.
type sample struct {
	wall, cpu float64
	logged    int64
}

// runMetered runs a command, and samples the CPU time of all that descend from it, orphans included.
// It uses a software clock of perf, as a cgroup would change what the hosts see. Without perf there are no samples.
func runMetered(cmd *exec.Cmd, log *os.File) (samples []sample, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // the child inherits this thread's clock, and the thread ends with the goroutine
		attr := unix.PerfEventAttr{Type: unix.PERF_TYPE_SOFTWARE, Config: unix.PERF_COUNT_SW_TASK_CLOCK, Bits: unix.PerfBitInherit}
		clock, refused := unix.PerfEventOpen(&attr, 0, -1, -1, unix.PERF_FLAG_FD_CLOEXEC)
		if refused != nil {
			err = cmd.Run()
			return
		}
		defer unix.Close(clock)
		began := time.Now()
		take := func() {
			var nanoseconds [8]byte
			_, failed := unix.Read(clock, nanoseconds[:])
			if info, err := log.Stat(); err == nil && failed == nil {
				samples = append(samples, sample{time.Since(began).Seconds(), float64(binary.NativeEndian.Uint64(nanoseconds[:])) / 1e9, info.Size()})
			}
		}
		take()
		if err = cmd.Start(); err != nil {
			return
		}
		exit := make(chan error)
		go func() { exit <- cmd.Wait() }()
		for ticks, running := time.Tick(sampleEvery), true; running; take() {
			select {
			case <-ticks:
			case err = <-exit:
				running = false
			}
		}
	}()
	<-done
	return samples, err
}

// An event says that a test began or ceased to run, at some offset of the log.
type event struct {
	at      int64
	test    test
	running bool
}

var goEvent = regexp.MustCompile(`(?m)^(?:=== (RUN|CONT|PAUSE)|--- (?:PASS|FAIL):) +([^/\s]+)(?:$| \()`)

// readEvents finds the events in a batch's output, which begins at that offset of the log.
func readEvents(output []byte, offset int64, batch []test) (events []event) {
	switch s := batch[0].suite; {
	case s.script != nil:
		return []event{{offset, batch[0], true}}
	case s.python != "":
		for _, t := range batch {
			if at := bytes.Index(output, []byte("\n"+strings.TrimPrefix(t.id(), sdk+"/")+" ")); at >= 0 {
				events = append(events, event{offset + int64(at), t, true})
			}
		}
		slices.SortFunc(events, func(a, b event) int { return int(a.at - b.at) })
		// Each runs until the next begins.
		for i := len(events) - 1; i > 0; i-- {
			events = slices.Insert(events, i, event{events[i].at, events[i-1].test, false})
		}
	default:
		for _, match := range goEvent.FindAllSubmatchIndex(output, -1) {
			t := test{s, batch[0].path, string(output[match[4]:match[5]])}
			if slices.Contains(batch, t) {
				events = append(events, event{offset + int64(match[0]), t, match[2] >= 0 && output[match[2]] != 'P'})
			}
		}
	}
	return events
}

// apportion shares each interval between two samples among the tests that ran in it.
// The time before the first test goes to that test, but does not count towards its peak.
func apportion(samples []sample, events []event, costs map[test]cost) {
	if len(events) == 0 {
		return
	}
	const span = int(peakSpan / sampleEvery)
	last := map[test]bool{events[0].test: true}
	running, ranFor := map[test]bool{}, map[test]int{}
	for i := 1; i < len(samples); i++ {
		now, ran := samples[i], maps.Clone(running)
		for ; len(events) > 0 && events[0].at < now.logged; events = events[1:] {
			if e := events[0]; e.running {
				running[e.test], ran[e.test] = true, true
			} else {
				delete(running, e.test)
			}
		}
		if len(ran) > 0 {
			last = ran
		}
		for t := range last {
			c := costs[t]
			c.wall += (now.wall - samples[i-1].wall) / float64(len(last))
			c.cpu += (now.cpu - samples[i-1].cpu) / float64(len(last))
			if ran[t] {
				ranFor[t]++
			}
			if ran[t] && ranFor[t] > span {
				c.peak = max(c.peak, (now.cpu-samples[i-span].cpu)/(now.wall-samples[i-span].wall))
			}
			costs[t] = c
		}
	}
}
