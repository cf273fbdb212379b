package sandbox

import (
	"net/netip"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

// asInAContainer checks, as a user other than root, what tasks that were written for Docker take for granted.
const asInAContainer = `
import multiprocessing, resource, socket, uuid
own = socket.gethostbyname(socket.gethostname())
assert own == "172.17.0.2", own
assert socket.if_nameindex() == [(1, "lo"), (2, "eth0")]
assert uuid.getnode() == 0x0242ac110002
found = socket.getaddrinfo("localhost", 80, 0, socket.SOCK_STREAM, 0, socket.AI_ADDRCONFIG)
assert [entry[4][0] for entry in found][0] == "127.0.0.1", found
socket.create_server(("", 80))
multiprocessing.Lock()
resource.setrlimit(resource.RLIMIT_NOFILE, (10000, 10000))
try:
    socket.create_connection(("192.0.2.1", 80), 0.2)
    raise AssertionError("connected")
except TimeoutError:
    pass
try:
    socket.gethostbyname("example.test")
    raise AssertionError("found a name")
except socket.gaierror:
    pass
`

var networkTests = map[string]func(*testing.T, *yard){
	"AsInAContainer": func(t *testing.T, y *yard) {
		parent := y.create(t, nil)
		for _, b := range []box{parent, y.start(t, parent.snapshot(), Options{Child: true})} {
			b.must(&api.ExecRequest{Argv: []string{"python3", "-c", asInAContainer}, User: "user"})
			equal(t, b.sh("hostname -I; stat -c %a /dev/shm"), "172.17.0.2 \n1777\n")
		}
	},
	"PreparedOnlineRolledOutOffline": func(t *testing.T, y *yard) {
		jailtest.StartOutside(t)
		y = y.another(t, 1<<30, Config{})
		y.SetDeny([]netip.Prefix{netip.MustParsePrefix(jailtest.PrivateAddr + "/32")})
		reaches := func(b box, addr string) bool {
			return b.sh("if exec 3<>/dev/tcp/"+addr+"/7; then echo hi >&3; head -1 <&3; fi") == "hi\n"
		}
		online := &api.Spec{Network: &api.Network{Open: true}}
		parent := y.create(t, online)
		equal(t, reaches(parent, jailtest.ServerAddr), true)
		equal(t, reaches(parent, jailtest.PrivateAddr), false)

		_, done := parent.inFlight(&api.ExecRequest{Target: key("k"), KeepStdin: true, Script: `python3 -u -c '
import socket
s = socket.create_connection(("` + jailtest.ServerAddr + `", 7))
print("connected")
line = input()
try:
    s.send(line.encode())
    print(s.recv(9))
except ConnectionError:
    print("reset")'`})
		root := parent.snapshot()
		finish := func(b box) string {
			check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("x\n")}))
			return b.attach("k").out()
		}
		equal(t, finish(parent), "connected\nb'x'\n")
		check(t, <-done)
		for _, spec := range []*api.Spec{nil, online} {
			child := y.start(t, root, Options{Spec: spec, Child: true})
			equal(t, finish(child), "connected\nreset\n")
			if spec == nil {
				equal(t, child.sh(jailtest.TimesOutScript), "timed out\n")
			} else {
				equal(t, reaches(child, jailtest.ServerAddr), true)
			}
		}

		check(t, parent.Park(t.Context()))
		equal(t, reaches(parent, jailtest.ServerAddr), true)
		check(t, parent.SetNetwork(t.Context(), &api.Network{Allow: []string{"203.0.113.1"}}))
		equal(t, reaches(parent, jailtest.ServerAddr), false)
		wantKind(t, parent.SetNetwork(t.Context(), &api.Network{Allow: []string{"https://example.test"}}), api.Invalid)
		_, err := parent.Dial(t.Context(), 80)
		wantKind(t, err, api.NotFound)
	},
}
