package process

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// stopLate interrupts the only command once it waits in a call, as a copy-up that is called off does. Then it waits for it.
func (b *box) stopLate(meanwhile func(tid int), calls ...int) {
	b.expect("ready")
	pids, err := childrenOf(b.init)
	check(b, err)
	for !slices.Contains(calls, observe(pids[0]).call.nr) {
		time.Sleep(time.Millisecond)
	}
	check(b, b.gate.enter(b.Context()))
	st := newStopper(b.Sandbox)
	defer st.resume()
	check(b, st.tracer.Do(func() error {
		t, err := st.interrupt(pids[0])
		if err == nil {
			meanwhile(pids[0])
			st.restartLate(t)
		}
		return err
	}))
}

// The open of a FIFO ends as a copy does.
func TestASignalFailsNoCopyUpThatStopsLate(t *testing.T) {
	t.Parallel()
	b := newWorld(t).start(`cd $(mktemp -d); mkfifo f; (read; exec 3<>f; read) <&0 & exec python3 -uc '
import ctypes, signal
signal.signal(signal.SIGUSR1, lambda *_: None)
open = ctypes.CDLL(None).open
print("ready")
print(open(b"f", 1) >= 0)'`)
	b.stopLate(func(tid int) { _ = unix.Kill(tid, unix.SIGUSR1) }, unix.SYS_OPENAT)
	if got := b.ask(""); got != "True" {
		t.Errorf("it opened its file: %s", got)
	}
}

// The parent of a vfork stands in for a thread that waits for the store.
func TestACopyUpThatDoesNotStopKeepsNoCallOut(t *testing.T) {
	t.Parallel()
	b := newWorld(t).start(`cd $(mktemp -d); mkfifo f; exec python3 -uc '
import os
print("ready")
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 3, "f", 0, 0)])'`)
	entered := make(chan bool)
	b.stopLate(func(int) {
		time.AfterFunc(100*time.Millisecond, func() { entered <- b.gate.enterFor(t.Context(), 0, nil) })
	}, unix.SYS_CLONE, unix.SYS_CLONE3, unix.SYS_VFORK)
	if <-entered {
		b.gate.leave(func() {})
	}
}
