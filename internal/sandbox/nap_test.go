package sandbox

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

// Each of these waits, with no timer of its own, for one of the kernel's.
var kernelTimers = map[string]string{
	"DelayedAcknowledgement": `
l = socket.create_server(("127.0.0.1", 0))
if not os.fork():
    s = l.accept()[0]
    while s.recv(8, socket.MSG_WAITALL): s.send(b"ok")
    os._exit(0)
c = socket.create_connection(l.getsockname())
def wait(): c.send(b"head"); c.send(b"body"); c.recv(2)`,
	"Cork": `
l = socket.create_server(("127.0.0.1", 0)); c = socket.create_connection(l.getsockname()); s = l.accept()[0]
c.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
def wait(): c.send(b"x"); s.recv(1)`,
	"Connect": `
def wait():
    c = socket.socket(); c.setblocking(False); c.setsockopt(socket.IPPROTO_TCP, socket.TCP_SYNCNT, 1)
    c.connect_ex(("192.0.2.1", 80)); select.select([], [c], [])`,
	// RD-21.
	"DeferredAccept": `
l = socket.create_server(("127.0.0.1", 0)); l.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 3)
def wait():
    with socket.create_connection(l.getsockname()): l.accept()`,
	"KeepAlive": `
l = socket.create_server(("127.0.0.1", 0))
def wait():
    c = socket.create_connection(l.getsockname()); c.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    c.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 3)
    with l.accept()[0] as s: s.setsockopt(socket.IPPROTO_TCP, socket.TCP_LINGER2, 1)
    p = select.poll(); p.register(c, 0); p.poll()`,
	"Terminal": `
m, s = os.openpty(); t = termios.tcgetattr(s); t[3] = 0; t[6][termios.VMIN] = 0; t[6][termios.VTIME] = 10
termios.tcsetattr(s, termios.TCSANOW, t)
def wait(): os.read(s, 1)`,
}

func TestAParkedCommandWakes(t *testing.T) {
	shared := newYard(t)
	// parkAsleep lets the program get back into its wait, if a capture has disturbed that.
	parkAsleep := func(b box, park func() error) {
		eventually(b.t, "it is asleep", func() bool {
			idle, _, _ := b.current().processes.Idle()
			return idle
		})
		check(b.t, park())
	}
	for name, program := range kernelTimers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := shared.create(t, nil)
			program = "import os, select, socket, termios" + program + "\nopen('/ready', 'w')\nwhile True: wait()"
			b.must(&api.ExecRequest{Argv: []string{"python3", "-c", program}, Background: true})
			b.sh("until [ -e /ready ]; do sleep 0.02; done")
			for range 6 {
				time.Sleep(100 * time.Millisecond) // a program that is seen to run is woken anyway
				check(t, b.Park(t.Context()))
				eventually(t, "it has woken with no call", func() bool { return !b.Parked() })
			}
		})
	}
	t.Run("WhateverItWaitsFor", func(t *testing.T) {
		t.Parallel()
		b := shared.create(t, nil)
		b.inFlight(&api.ExecRequest{Target: key("k"), Script: "echo began; read", KeepStdin: true})
		parkAsleep(b, func() error { return b.Park(t.Context()) })
		eventually(t, "it has woken", func() bool { return !b.Parked() })
	})
	t.Run("IfItsConnectionIsReset", func(t *testing.T) {
		jailtest.StartOutside(t)
		b := shared.another(t, 1<<30, Config{}).create(t, &api.Spec{Network: &api.Network{Open: true}})
		b.must(&api.ExecRequest{Target: key("k"), Background: true, Script: "exec 3<>/dev/tcp/" + jailtest.ServerAddr + "/7; echo >&3; read <&3; >/ready; read <&3"})
		b.sh("until [ -e /ready ]; do sleep 0.02; done")
		parkAsleep(b, func() error { return b.Park(t.Context()) })
		eventually(t, "it has woken with no call", func() bool { return !b.Parked() || !b.stalls.Charging() })
		equal(t, b.attach("k").exit.Stalled.GetInterrupted(), true)
	})
}
