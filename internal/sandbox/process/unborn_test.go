package process

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

// A trial rests on this.
func TestARestoreThatFailsLastRunsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	// Its main thread has exited, and the other leaves a mark whenever it runs. So does a process that a debugger holds.
	b := w.start(`exec python3 -c '
import ctypes, os, signal, threading
libc, (held, holds) = ctypes.CDLL(None), os.pipe()
if (debugger := os.fork()) == 0:
    if os.fork() == 0:
        libc.ptrace(0, 0, 0, 0)
        signal.raise_signal(signal.SIGWINCH)
        while True: os.makedirs("/tmp/ran", exist_ok=True)
    libc.ptrace(0x4200, os.wait()[0], 0, 0) # PTRACE_SETOPTIONS
    os.write(holds, b"x")
    signal.pause()
os.read(held, 1)
def mark():
    while open(f"/proc/{debugger}/stat").read().split()[2] != "S": pass
    while open("/proc/self/stat").read().split()[2] != "Z": pass
    print("ready", flush=True)
    while True: os.makedirs("/tmp/ran", exist_ok=True)
threading.Thread(target=mark).start()
libc.syscall(60, 0)'`)
	b.expect("ready")
	s := b.capture(false)
	w.empty(noOffsets).hold(s)
	b.destroy()
	onlooker := w.empty(noOffsets).jail
	for how, rebuilt := range map[string]func() error{
		"an error": func() error { return errors.New("planted") },
		"a panic":  func() error { panic("planted") },
	} {
		onlooker.Run(w, "rm -rf /tmp/ran")
		b := w.emptyFor(s)
		if _, err := b.Restore(t.Context(), s.Image, RestoreOptions{Reader: w.env.Chunks, Rebuilt: rebuilt}); !strings.Contains(fmt.Sprint(err), "planted") {
			t.Fatalf("%s gave %v", how, err)
		}
		select {
		case <-b.jail.Gone():
		case <-time.After(20 * time.Second):
			t.Errorf("init lives after %s", how)
		}
		b.destroy()
		if _, status := onlooker.Run(w, "test -e /tmp/ran"); status == 0 {
			t.Errorf("the program ran after %s", how)
		}
	}
}
