//go:build known

package sandbox

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
)

func TestAFullConnectionTimesOutAfterAPark(t *testing.T) {
	b := newYard(t).create(t, nil)
	b.must(&api.ExecRequest{Target: key("k"), Background: true, Script: `python3 -c '
import fcntl, select, socket, struct, termios, time
l = socket.create_server(("127.0.0.1", 0)); a = socket.create_connection(l.getsockname()); b = l.accept()[0]
a.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 4000); a.setblocking(False); a.send(bytes(1 << 24))
unsent = lambda: struct.unpack("i", fcntl.ioctl(a, termios.TIOCOUTQ, bytes(4)))[0]
time.sleep(0.5); before = unsent(); open("/ready", "w")
print("timed out" if select.select([a], [], [], 15)[0] else f"it has not timed out; unsent were {before} bytes, and are {unsent()}")'`})
	b.sh("until [ -e /ready ]; do sleep 0.02; done")
	check(t, b.Park(t.Context()))
	if out := b.attach("k").out(); !strings.HasPrefix(out, "timed out") {
		t.Error(out)
	}
}
