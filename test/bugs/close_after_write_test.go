//go:build known

package bugs

import (
	"testing"

	"github.com/forkyard/forkyard/test/clustertest"
)

func TestCloseDeliversWhatWriteHasAccepted(t *testing.T) {
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB"), t.Context()
	box := must(c.Create(ctx, "base"))(t)
	check(t, box.Write(ctx, "/read.py", []byte(`import contextlib, socket, time
server = socket.create_server(("", 9000)); open("/ready", "w")
peer, got = server.accept()[0], 0
with contextlib.suppress(OSError):
    while data := peer.recv(50000): got += len(data); time.sleep(0.05)
print(got)`)))
	sh(t, box, "python3 /read.py &>/got & until [ -e /ready ]; do sleep 0.1; done")
	conn := must(box.Dial(ctx, 9000))(t)
	must(conn.Write(make([]byte, 5_000_000)))(t)
	check(t, conn.Close())
	if got := sh(t, box, "until [ -s /got ]; do sleep 0.1; done; cat /got"); got != "5000000" {
		t.Errorf("the program got %s bytes", got)
	}
}
