package sandbox

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// jamDisk takes all turns to write for that long, or until unjam is called.
func jamDisk(t *testing.T, d time.Duration) (jammed func() bool, unjam func()) {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	var holders, started sync.WaitGroup
	for range 64 { // more than there are turns
		started.Add(1)
		holders.Go(func() {
			started.Done()
			if done, err := pagecache.Writing(ctx); err == nil {
				<-ctx.Done()
				done()
			}
		})
	}
	started.Wait()
	eventually(t, "the disk is busy", pagecache.Busy)
	unjam = func() { cancel(); holders.Wait() }
	t.Cleanup(unjam)
	return func() bool { return ctx.Err() == nil }, unjam
}

const holdsData = `
import hashlib, os, select, signal, threading, time
zeros, data = bytearray(16 << 20), bytearray(os.urandom(16 << 20))
zeros[::4096] = bytes(4096)
digest = hashlib.md5(data).digest()
`

var tickers = map[string]string{
	"ASleep":   "threading.Thread(target=lambda: [time.sleep(0.3) for _ in iter(int, 1)]).start()",
	"AnAlarm":  "signal.signal(signal.SIGALRM, lambda *_: 0); signal.setitimer(0, 0.3, 0.3)",
	"ATimerfd": "import ctypes; c = ctypes.CDLL(None); fd = c.timerfd_create(1, 0); c.timerfd_settime(fd, 0, (ctypes.c_long * 4)(0, 300000000, 0, 300000000), None); threading.Thread(target=lambda: [os.read(fd, 8) for _ in iter(int, 1)]).start()",
}

// PAG-2.
func TestAnOffloadToASlowDiskGivesWayToATimer(t *testing.T) {
	y := newYard(t)
	for name, ticker := range tickers {
		t.Run(name, func(t *testing.T) {
			b := y.create(t, nil)
			b.serve(holdsData + ticker)
			jammed, unjam := jamDisk(t, 20*time.Second)
			for began := time.Now(); time.Since(began) < 2*stall.Tolerated; {
				tried, err := b.Offload(t.Context())
				if check(t, err); tried || !jammed() {
					t.Fatal("the offload has waited for the disk")
				}
			}
			unjam()
			equal(t, b.ask("hashlib.md5(data).digest() == digest and not any(zeros)"), "True")
		})
	}
}

// One that was asked for goes on, so only a job that had nothing to do is unharmed.
func TestASlowOffloadMarksAJobWhoseTimerFellDue(t *testing.T) {
	y := newYard(t)
	for _, name := range []string{"ASleep", "AnAlarm", "ATimerfd", "NoTimer"} {
		t.Run(name, func(t *testing.T) {
			b := y.create(t, nil)
			b.serve(holdsData + tickers[name])
			b.settle()
			jamDisk(t, 4*stall.Tolerated)
			check(t, b.OffloadNow(t.Context()))
			equal(t, b.nextIsInterrupted(), name != "NoTimer")
		})
	}
}
