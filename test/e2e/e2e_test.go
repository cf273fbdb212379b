// Package e2e drives `forkyard up` as its users do.
package e2e

import (
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

const mib = 1 << 20

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// must is used as must(f())(t), since a call's results cannot share an argument list.
func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return value
	}
}

func wantKind(t *testing.T, what string, err error, kinds ...api.Failure_Kind) {
	t.Helper()
	for _, kind := range kinds {
		if api.KindOf(err) == kind {
			return
		}
	}
	t.Errorf("%s: got %v (%v), want %v", what, api.KindOf(err), err, kinds)
}

// sh returns the output of a script that must succeed. It may be called from any goroutine.
func sh(t *testing.T, box *client.Sandbox, script string) string {
	t.Helper()
	res, err := box.Run(t.Context(), script)
	if err != nil {
		t.Errorf("%s: %.60q: %v", box.ID, script, err)
		return ""
	}
	if res.Exit.Code != 0 {
		t.Errorf("%s: %.60q exits with %d: %s", box.ID, script, res.Exit.Code, res.Stderr)
	}
	return strings.TrimSpace(string(res.Stdout))
}

func wantOutput(t *testing.T, box *client.Sandbox, script, want string) {
	t.Helper()
	if got := sh(t, box, script); got != want {
		t.Errorf("%s: %.60q gives %q, want %q", box.ID, script, got, want)
	}
}

// wantOutputOfHeldJob is wantOutput for a command that reports the work of a background job. It may say that the job
// lost time for that reason, and nothing else.
func wantOutputOfHeldJob(t *testing.T, box *client.Sandbox, script, want, reason string) (told bool) {
	t.Helper()
	res, err := box.Run(t.Context(), script)
	if told = res.Exit.GetStalled().GetReason() == "a background job may have been harmed: "+reason; told {
		err = api.Uninterrupted(err)
	}
	if got := strings.TrimSpace(string(res.Stdout)); err != nil || res.Exit.Code != 0 || got != want {
		t.Errorf("%s: %.60q gives %q, %v and %v, want %q", box.ID, script, got, res.Exit, err, want)
	}
	return told
}

func each(boxes []*client.Sandbox, fn func(int, *client.Sandbox)) {
	var all errgroup.Group
	all.SetLimit(8)
	for i, box := range boxes {
		all.Go(func() error { fn(i, box); return nil })
	}
	all.Wait()
}

// usageOf asks until it is told: a gateway leaves the usage out when the host takes over a second.
func usageOf(t *testing.T, box *client.Sandbox) (usage *api.Usage) {
	t.Helper()
	eventually(t, "its host said what a sandbox uses", func() bool {
		usage = must(box.Get(t.Context()))(t).Usage
		return usage != nil
	})
	return usage
}

func fetched(t *testing.T, c *clustertest.Cluster) (bytes uint64) {
	t.Helper()
	for _, host := range must(c.Status(t.Context(), false))(t).Hosts {
		bytes += host.Load.StoreReadBytes + host.Load.PeerReadBytes
	}
	return bytes
}

// The server evaluates one line of Python for each connection.
const server = `
import ctypes, hashlib, mmap, os, random, socket, sys
state = {"counter": 0}
def sha(data): return hashlib.sha256(data).hexdigest()
def count():
    state["counter"] += 1
    return state["counter"]
def put(buffer, at, data): buffer[at:at+len(data)] = data
exec(sys.argv[1])
listener = socket.create_server(("127.0.0.1", 7000))
open("/ready", "w").close()
while True:
    with listener.accept()[0] as conn, conn.makefile("rw") as f:
        print(eval(f.readline()), file=f)
`

// serve starts the server in box, with setUp run first.
func serve(t *testing.T, box *client.Sandbox, setUp string) {
	t.Helper()
	check(t, box.Write(t.Context(), "/server.py", []byte(server)))
	check(t, box.Write(t.Context(), "/setup.py", []byte(setUp)))
	sh(t, box, `python3 /server.py "$(</setup.py)" >/server.log 2>&1 &
		until [ -e /ready ]; do kill -0 $! || { cat /server.log >&2; exit 1; }; sleep 0.02; done`)
	if t.Failed() {
		t.FailNow()
	}
}

// ask is a script that has the server evaluate an expression without single quotes.
func ask(expression string) string {
	return `exec 3<>/dev/tcp/127.0.0.1/7000; echo '` + expression + `' >&3; cat <&3; `
}
