package sandbox

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// createContainers gives each the base image. The volume "file" is a regular file, and all others begin empty.
func (y *yard) createContainers(t *testing.T, spec *api.Spec) box {
	t.Helper()
	return y.start(t, y.containersDisk(t, spec), Options{Spec: spec})
}

func (y *yard) containersDisk(t *testing.T, spec *api.Spec) snapshot.Root {
	t.Helper()
	var grafts []*api.Graft
	sources := []Source{{Root: y.base}}
	grafted := map[string]bool{}
	add := func(path, source string) {
		if !grafted[path] {
			grafted[path], sources = true, append(sources, sources[0])
			grafts = append(grafts, &api.Graft{Path: path, SourcePath: source, Source: &api.Graft_Image{Image: "base"}})
		}
	}
	for _, c := range spec.Containers {
		add(api.ContainerRoot(c.Name), "/")
		for _, m := range c.Mounts {
			add(api.VolumeRoot(m.Volume), map[bool]string{true: "/etc/shells", false: "/mnt"}[m.Volume == "file"])
		}
	}
	sink := y.env.Scratch.NewWriter()
	defer sink.Close()
	manifest, err := Graft(t.Context(), level.Top, y.cfg.Chunks, sink, grafts, sources)
	check(t, err)
	root, err := snapshot.Write(t.Context(), sink, manifest)
	check(t, err)
	y.env.Scratch.Retain(root.Packs)
	return root
}

func (b box) shIn(container, script string) string {
	b.t.Helper()
	return b.must(&api.ExecRequest{Target: &api.Target{Container: container}, Script: script}).out()
}

// serveIn starts a Python program that stays. Once it has run, it evaluates what askIn gives it.
func (b box) serveIn(container, program string) {
	b.t.Helper()
	b.shIn(container, fmt.Sprintf(`mkdir -p /ask; mkfifo /ask/in /ask/out; cat > /ask/program.py <<'PROGRAM'
import fcntl, mmap, os, socket, sys, threading, time
%s
while True:
    question = open('/ask/in').read()
    try: answer = repr(eval(question))
    except Exception as e: answer = type(e).__name__
    with open('/ask/out', 'w') as out: out.write(answer)
PROGRAM
(python3 /ask/program.py || { cat /ask/in; cat /ask/log > /ask/out; }) > /ask/log 2>&1 &`, program))
	equal(b.t, b.askIn(container, "1"), "1")
}

func (b box) askIn(container, question string) string {
	b.t.Helper()
	return b.must(&api.ExecRequest{Target: &api.Target{Container: container}, Script: "cat > /ask/in; cat /ask/out", Stdin: []byte(question)}).out()
}

// acrossRestores calls verify now, and after a fork, a park and a pause, each of which follows the last. It returns the sandbox that is left.
func acrossRestores(b box, y *yard, verify func(box)) box {
	b.t.Helper()
	after := func(what string, b box) {
		b.t.Log(what)
		verify(b)
	}
	after("at first", b)
	child := y.start(b.t, b.snapshot(), Options{Spec: b.spec, Child: true})
	after("in the parent", b)
	b.Destroy()
	after("after a fork", child)
	check(b.t, child.Park(b.t.Context()))
	after("after a park", child)
	b = child.move(y)
	after("after a pause", b)
	return b
}

// The first two containers have these addresses.
const containerAddresses = "MAIN, DB = '172.30.255.2', '172.30.255.3'\n"

func mainAndDB(mounts ...*api.Mount) *api.Spec {
	return &api.Spec{Containers: []*api.Container{{Name: "main", Mounts: mounts}, {Name: "db", Mounts: mounts}}}
}

func TestSeveralContainers(t *testing.T) {
	y := newYard(t)
	for name, test := range map[string]func(*testing.T, *yard){
		"are isolated": testContainersAreIsolated, "keep a busy connection": testBusyConnection, "keep unread data": testUnreadAcross,
		"share a network": testSharedNetwork, "share volumes": testVolumes, "see a first write": testFirstWriteAcross,
		"keep a moved mount": testMovedMount, "refuse what else they share": testRefusedAcross, "keep their commands": testCommandsAcross,
		"share the limits": testContainersLimits, "share one fate": testContainersFate, "have a shape": testContainersShape,
		"keep a Unix connection": testUnixAcross, "keep their files alone": testContainersFilesOnly,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, y)
		})
	}
}

func TestCirclesOfContainers(t *testing.T) {
	with := func(volumes ...string) (c *ContainerState) {
		c = &ContainerState{Name: strings.Join(volumes, "+")}
		for _, volume := range volumes {
			c.Mounts = append(c.Mounts, &ContainerState_Mount{Volume: volume})
		}
		return c
	}
	all := containers{with("a"), with("b"), with("own"), {Name: "near", NetworkOf: "b"}, with("a", "b"), with()}
	equal(t, fmt.Sprint(all.circles()), "[4 4 2 4 4 5]")
}

func testContainersAreIsolated(t *testing.T, y *yard) {
	spec := mainAndDB()
	spec.Containers[1].Env, spec.Containers[1].Hostname = map[string]string{"SECRET": "hunter2"}, "database"
	spec.Containers = append(spec.Containers, &api.Container{Name: "cut", NoNetwork: true})
	b := y.createContainers(t, spec)
	b.serveIn("db", `
open('/secret', 'w').write('hunter2'); open('/dev/shm/secret', 'w').close()
public, private = socket.create_server(('', 5432), backlog=64), socket.create_server(('127.0.0.1', 5433))
abstract = socket.socket(socket.AF_UNIX); abstract.bind('\0db'); abstract.listen()`)
	reach := containerAddresses + `
def reach(to, family=socket.AF_INET):
    with socket.socket(family) as s: return os.strerror(s.connect_ex(to))`
	b.serveIn("main", reach)
	b.serveIn("cut", reach)
	b.shIn("db", "ipcmk -M 4096")
	b = acrossRestores(b, y, func(b box) {
		equal(t, b.shIn("main", "uname -n")+b.shIn("db", "uname -n"), "main\ndatabase\n")
		equal(t, b.shIn("main", `ls -d /secret /dev/shm/secret /../db /containers 2>/dev/null; grep -ls 'hunter[2]' /proc/[0-9]*/environ
			tail -n +2 /proc/sysvipc/shm; grep ' 0A ' /proc/net/tcp; cat /proc/[0-9]*/comm | grep -c python`), "1\n")
		equal(t, b.askIn("main", "reach((DB, 5432)), reach((DB, 5433)), reach(('127.0.0.1', 5432)), reach(('127.0.0.1', 5433)), reach('\\0db', socket.AF_UNIX)"),
			"('Success'"+strings.Repeat(", 'Connection refused'", 4)+")")
		equal(t, b.askIn("cut", "reach((DB, 5432))"), "'Network is unreachable'")
		equal(t, b.askIn("db", "public.accept()[1][0], os.environ['SECRET']"), "('172.30.255.2', 'hunter2')")
	})
	b.shIn("main", "kill -9 -1")
	equal(t, b.askIn("db", "1"), "1")
}

func testBusyConnection(t *testing.T, y *yard) {
	b := y.createContainers(t, mainAndDB())
	b.serveIn("db", `
server = socket.create_server(('', 7))
def echo(c):
    while data := c.recv(5000): c.sendall(data)
def serve():
    while True: threading.Thread(target=echo, args=server.accept()[:1]).start()
threading.Thread(target=serve).start()`)
	// One connection has all that its buffers hold in flight, one has a request at a time, and others come and go.
	b.serveIn("main", containerAddresses+`
done, sent, failures = [0, 0, 0], 0, []
def block(n): return n.to_bytes(8) * 512
def run(f):
    def guarded():
        try: f()
        except BaseException as e: failures.append(f.__name__ + repr(e))
    threading.Thread(target=guarded).start()
def expect(c, i):
    got = b''
    while len(got) < 4096: got += c.recv(4096 - len(got)) or sys.exit('ended')
    assert got == block(done[i]), 'wrong bytes'
    done[i] += 1
flood, asker = socket.create_connection((DB, 7)), socket.create_connection((DB, 7))
@run
def write():
    global sent
    while True: flood.sendall(block(sent)); sent += 1
@run
def read():
    while True: expect(flood, 0); time.sleep(.0002)
@run
def ask():
    while True: asker.sendall(block(done[1])); expect(asker, 1); time.sleep(.001)
@run
def redial():
    while True:
        with socket.create_connection((DB, 7)) as c: c.sendall(block(done[2])); expect(c, 2)
        time.sleep(.005)
def progress():
    goal = [sent + 10, done[1] + 10, done[2] + 10] # past all that was in flight
    while not failures and any(d < g for d, g in zip(done, goal)): time.sleep(.01)
    return failures`)
	acrossRestores(b, y, func(b box) { equal(t, b.askIn("main", "progress()"), "[]") })
}

func testUnreadAcross(t *testing.T, y *yard) {
	b := y.createContainers(t, mainAndDB())
	b.serveIn("db", `
server, idle = socket.create_server(('', 1)), socket.create_server(('', 2), family=socket.AF_INET6, dualstack_ipv6=True)
udp = socket.socket(type=socket.SOCK_DGRAM); udp.bind(('', 3))
def rest(c): return b''.join(iter(lambda: c.recv(1 << 20), b''))`)
	b.serveIn("main", containerAddresses+`
import struct
def dial(port, data):
    c = socket.create_connection((DB, port)); c.sendall(data); return c
half, closed, reset, waiting = dial(1, b'half'), dial(1, b'closed'), dial(1, b''), dial(2, b'waiting')
dial(2, b'left').close()
half.shutdown(socket.SHUT_WR)
udp = socket.socket(type=socket.SOCK_DGRAM); udp.connect((DB, 3)); udp.send(b'datagram')
refused = socket.socket(type=socket.SOCK_DGRAM); refused.connect((DB, 4)); refused.send(b'')
port = waiting.getsockname()[1]`)
	b.askIn("db", "globals().update(c=[server.accept()[0] for _ in range(3)]), c[0].send(b'reply')")
	b.askIn("main", "closed.close(), reset.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0)), reset.close()")
	b = acrossRestores(b, y, func(b box) { b.shIn("db", "true") })
	equal(t, b.askIn("db", "rest(c[0]), rest(c[1]), c[1].getpeername()[0], c[0].send(b'!'), c[0].close()"), "(b'half', b'closed', '172.30.255.2', 1, None)")
	equal(t, b.askIn("db", "c[2].recv(1)"), "ConnectionResetError")
	equal(t, b.askIn("main", "half.recv(6, socket.MSG_WAITALL), half.recv(1)"), "(b'reply!', b'')")
	equal(t, b.askIn("db", "(w := idle.accept())[0].recv(7), w[0].send(b'yes'), w[1][:2], rest(idle.accept()[0])"),
		"(b'waiting', 3, ('::ffff:172.30.255.2', "+b.askIn("main", "port")+"), b'left')")
	equal(t, b.askIn("db", "(d := udp.recvfrom(9))[0], d[1][0], udp.sendto(b'back', d[1])"), "(b'datagram', '172.30.255.2', 4)")
	equal(t, b.askIn("main", "waiting.recv(3), udp.recv(4)"), "(b'yes', b'back')")
	equal(t, b.askIn("main", "refused.recv(1, socket.MSG_DONTWAIT)"), "ConnectionRefusedError")
}

func testUnixAcross(t *testing.T, y *yard) {
	b := y.createContainers(t, &api.Spec{Containers: []*api.Container{
		{Name: "main", Mounts: []*api.Mount{{Volume: "v", Path: "/sockets", ReadOnly: true}}},
		{Name: "db", Mounts: []*api.Mount{{Volume: "v", Path: "/v"}}}, {Name: "near", NetworkOf: "db"},
	}})
	const peer = "\ndef peer(c): return struct.unpack('iii', c.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))\nimport struct\n"
	b.serveIn("db", peer+`
s, abstract = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
s.bind('/v/s'); os.chmod('/v/s', 0o777); abstract.bind('\0a'); abstract.listen(); os.seteuid(70); s.listen(); os.seteuid(0)`)
	b.serveIn("main", peer+`
def dial():
    c = socket.socket(socket.AF_UNIX); os.seteuid(33); c.connect('/sockets/s'); os.seteuid(0); return c
c, half, closed = dial(), dial(), dial()
half.send(b'half'); half.shutdown(socket.SHUT_WR); closed.send(b'closed')`)
	b.serveIn("near", "c = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET); c.connect('\\0a')")
	b.askIn("db", "globals().update(zip(['c', 'half', 'closed', 'near'], [l.accept()[0] for l in (s, s, s, abstract)]))")
	b.askIn("main", "closed.close()")
	send := func(b box) {
		b.askIn("main", "c.sendall(b'up' * 50000)")
		b.askIn("db", "c.sendall(b'down'), near.send(b'a'), near.send(b'b')")
	}
	send(b)
	b = acrossRestores(b, y, func(b box) {
		equal(t, b.askIn("db", "c.recv(100000, socket.MSG_WAITALL) == b'up' * 50000, peer(c), c.getsockname()"), "(True, (0, 33, 0), '/v/s')")
		equal(t, b.askIn("main", "c.recv(9), peer(c), c.getpeername()"), "(b'down', (0, 70, 0), '/v/s')")
		equal(t, b.askIn("near", "c.recv(9), c.recv(9)"), "(b'a', b'b')")
		b.askIn("main", "dial().close()")
		equal(t, b.askIn("db", "s.accept()[0].recv(1)"), "b''")
		send(b)
	})
	equal(t, b.askIn("db", "half.recv(9), half.recv(9), closed.recv(9), closed.recv(9), c.close()"), "(b'half', b'', b'closed', b'', None)")
	equal(t, b.askIn("main", "c.recv(9)"), "b'down'")
	equal(t, b.askIn("main", "c.recv(9)"), "ConnectionResetError") // it had data unread
}

func testSharedNetwork(t *testing.T, y *yard) {
	b := y.createContainers(t, &api.Spec{Containers: []*api.Container{{Name: "main", NetworkOf: "db"}, {Name: "db"}, {Name: "other"}}})
	b.serveIn("db", "server = socket.create_server(('127.0.0.1', 1))")
	b.serveIn("main", "c, server = socket.create_connection(('127.0.0.1', 1)), socket.create_server(('', 2))")
	b.serveIn("other", containerAddresses+"c = socket.create_connection((DB, 2))")
	b.askIn("db", "globals().update(c=server.accept()[0])")
	b.askIn("main", "globals().update(far=server.accept()[0]), c.send(b'near'), far.send(b'far')")
	acrossRestores(b, y, func(b box) {
		equal(t, b.askIn("db", "c.recv(4)")+b.askIn("other", "c.recv(3)"), "b'near'b'far'")
		b.askIn("main", "c.send(b'near'), far.send(b'far')")
		equal(t, b.shIn("main", "uname -n; cat /proc/[0-9]*/comm | grep -c python"), "main\n1\n")
	})
}

func testVolumes(t *testing.T, y *yard) {
	shm := &api.Mount{Volume: "shm", Path: "/dev/shm"}
	b := y.createContainers(t, &api.Spec{Containers: []*api.Container{
		{Name: "main", Mounts: []*api.Mount{{Volume: "data", Path: "/var/run/new/data", ReadOnly: true}, {Volume: "file", Path: "/conf/one"}, shm}},
		{Name: "db", Mounts: []*api.Mount{{Volume: "inner", Path: "/data/inner"}, {Volume: "data", Path: "/data"}, {Volume: "file", Path: "/one"}, shm}},
	}})
	b.serveIn("db", `
f = open('/data/shared', 'w+b', 0); f.write(bytes(4096)); m = mmap.mmap(f.fileno(), 4096); fcntl.flock(f, fcntl.LOCK_EX)
os.chown('/data/shared', 70, 71); open('/data/inner/own', 'w').close(); open('/data/log', 'w').write('rotated')`)
	b.serveIn("main", "f = open('/run/new/data/shared', 'rb'); m = mmap.mmap(f.fileno(), 4096, prot=mmap.PROT_READ); was = os.fstat(f.fileno())")
	b.askIn("main", "globals().update(log=os.open('/run/new/data/log', 0))")
	b.shIn("db", "rm /data/log")
	n := 0
	acrossRestores(b, y, func(b box) {
		n++
		b.askIn("db", fmt.Sprintf("m.__setitem__(0, %d)", n))
		equal(t, b.askIn("main", "m[0], os.path.samestat(was, os.stat(f.name)), os.pread(log, 9, 0)"), fmt.Sprintf("(%d, True, b'rotated')", n))
		equal(t, b.askIn("main", "fcntl.flock(f, fcntl.LOCK_SH | fcntl.LOCK_NB)"), "BlockingIOError")
		equal(t, b.shIn("main", "cd /run/new/data; stat -c %u:%g shared; ls inner; touch new 2>&1 | grep -o Read-only"), "70:71\nRead-only\n")
		b.shIn("db", fmt.Sprintf("echo %d | tee /one > /dev/shm/n; test -e /data/inner/own", n))
		equal(t, b.shIn("main", "cat /conf/one /dev/shm/n"), fmt.Sprintf("%d\n%[1]d\n", n))
	})
}

func testFirstWriteAcross(t *testing.T, y *yard) {
	spec := mainAndDB()
	spec.Containers[0].Mounts = []*api.Mount{{Volume: "data", Path: "/seen", ReadOnly: true}}
	spec.Containers[1].Mounts = []*api.Mount{{Volume: "data", Path: "/data"}}
	b := y.createContainers(t, spec)
	b.shIn("db", `for f in mapped open; do head -c 3M /dev/zero | tr '\0' a > /data/$f; done
		for mib in $(seq 0 4 400); do printf a | dd of=/data/holes bs=1M seek=$mib status=none; done`)
	b = y.start(t, b.snapshot(), Options{Spec: spec, Child: true})
	b.serveIn("main", "m, f = mmap.mmap(os.open('/seen/mapped', 0), 0, prot=mmap.PROT_READ), open('/seen/open'); m[0]")
	b = y.start(t, b.snapshot(), Options{Spec: spec, Child: true})
	b.shIn("db", "for f in mapped open holes; do printf b | dd of=/data/$f conv=notrunc status=none; done")
	if used := b.DiskBytes(); used > 50<<20 {
		t.Errorf("the first write has filled the holes: %d bytes are in use", used)
	}
	acrossRestores(b, y, func(b box) {
		equal(t, b.askIn("main", "m[:2], mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)[:2]"), "(b'ba', b'ba')")
	})
}

func testMovedMount(t *testing.T, y *yard) {
	b := y.createContainers(t, mainAndDB(&api.Mount{Volume: "data", Path: "/app/data"}))
	b.serveIn("main", "f = open('/app/data/log', 'w')")
	b.shIn("main", "mv /app /old")
	acrossRestores(b, y, func(b box) {
		b.askIn("main", "f.seek(0), f.write('here'), f.flush()")
		equal(t, b.shIn("main", "test ! -e /app && cat /old/data/log")+b.shIn("db", "cat /app/data/log; : > /app/data/log"), "herehere")
	})
}

func testRefusedAcross(t *testing.T, y *yard) {
	const listen = "s = socket.socket(socket.AF_UNIX); s.bind('/v/s'); s.listen()"
	const connect = "c = socket.socket(socket.AF_UNIX); c.connect('/v/s')"
	const pass = "(c := s.accept()[0]), socket.send_fds(c, [b'x'], [fd]), c.close()"
	const take = "globals().update(fd=socket.recv_fds(c, 1, 1)[1]), c.close()"
	for name, c := range map[string]struct{ db, main, thenDB, thenMain, want string }{
		"waiting":     {listen, connect, "1", "1", "from another container that has not been accepted"},
		"FIFO":        {"os.mkfifo('/v/p'); p = os.open('/v/p', os.O_RDWR)", "p = open('/v/p')", "1", "1", "the FIFO /v/p"},
		"deleted":     {"f = open('/v/f', 'w')", "f = open('/v/f'); os.unlink('/v/f')", "1", "1", "a deleted file of /v"},
		"descriptor":  {listen + "; fd = os.eventfd(0)", connect, pass, take, "passed between containers"},
		"hidden file": {listen + "; fd = os.open('/etc/passwd', 0)", connect, pass + ", os.close(fd)", take, "the file /etc/passwd"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := y.createContainers(t, mainAndDB(&api.Mount{Volume: "v", Path: "/v"}))
			b.serveIn("db", c.db)
			b.serveIn("main", c.main)
			b.askIn("db", c.thenDB)
			b.askIn("main", c.thenMain)
			_, err := b.Stop(t.Context())
			wantKind(t, err, api.Uncapturable)
			if message := err.Error(); !strings.Contains(message, c.want) {
				t.Errorf("got %q, want one with %q", message, c.want)
			}
			equal(t, b.askIn("main", "1")+b.askIn("db", "2"), "12")
		})
	}
}

// Commands in different containers have the same pids, and each has its own pipes or terminal.
func testCommandsAcross(t *testing.T, y *yard) {
	b := y.createContainers(t, mainAndDB())
	script := "until test -e /go; do sleep .05; done; uname -n; exit $(cat /go)"
	for _, pty := range []*api.Window{nil, {Rows: 24, Cols: 80}} {
		for _, name := range []string{"main", "db"} {
			_, err := b.exec(&api.ExecRequest{Target: &api.Target{Container: name, Key: fmt.Sprint(name, pty != nil)}, Script: script, Background: true, Pty: pty})
			check(t, err)
		}
	}
	b = acrossRestores(b, y, func(b box) { b.shIn("db", "true") })
	for code, name := range []string{"db", "main"} {
		b.shIn(name, fmt.Sprintf("echo %d > /code; mv /code /go", code+3))
		for _, pty := range []bool{false, true} {
			r := b.attach(fmt.Sprint(name, pty))
			equal(t, r.exit.Code, int32(code+3))
			equal(t, strings.TrimSpace(r.out()), name)
		}
	}
}

func testContainersLimits(t *testing.T, y *yard) {
	spec := mainAndDB()
	spec.Limits = &api.Limits{MemoryMb: 256, Processes: 20}
	b := y.createContainers(t, spec)
	b.serveIn("db", "kept = os.urandom(1 << 20) * 40")
	acrossRestores(b, y, func(b box) {
		_, err := b.Offload(t.Context())
		check(t, err)
		equal(t, b.askIn("db", "kept[:1 << 20] == kept[-(1 << 20):]"), "True")
	})
	b = y.createContainers(t, spec)
	b.shIn("db", "for i in $(seq 12); do sleep 1000 & done >/dev/null 2>&1")
	equal(t, b.Usage().Threads, 12)
	equal(t, b.shIn("main", `exec python3 -c '
import os, signal
n = 0
try:
    while True: os.fork() or (os.close(1), os.close(2), signal.pause()); n += 1
except BlockingIOError: print(n)'`), "7\n")
}

func testContainersFate(t *testing.T, y *yard) {
	b := y.createContainers(t, mainAndDB())
	b.serveIn("main", "")
	check(t, unix.Kill(b.current().jail.Containers()[1].PID(), unix.SIGKILL))
	<-b.Done()
	wantKind(t, b.Err(), api.SandboxLost)

	b = y.createContainers(t, mainAndDB())
	_, err := y.Start(t.Context(), b.snapshot(), Options{})
	wantKind(t, err, api.Invalid)
}

// A sidecar's state, and the files that it has open, count for the shape as the first container's do.
func testContainersShape(t *testing.T, y *yard) {
	b := y.createContainers(t, mainAndDB(&api.Mount{Volume: "v", Path: "/v"}))
	b.shIn("db", "touch /v/held /own; sleep 1000 3< /v/held 4< /own >/dev/null 2>&1 & until grep -q sleep /proc/$!/comm; do sleep .01; done")
	shapeNow := func() shape {
		c, err := b.Snapshot(t.Context())
		check(t, err)
		defer c.Release()
		s, err := y.shapeOf(t.Context(), c, b.limits, process.Forking)
		check(t, err)
		return s
	}
	onDisk := func(path string) string { return fmt.Sprintf("/proc/self/fd/%d%s", b.Disks.root.Fd(), path) }
	var before shape
	eventually(t, "its shape has settled", func() bool { last := before; before = shapeNow(); return before == last })
	for _, change := range []func() error{
		func() error { return os.Chmod(onDisk("/volumes/v/held"), 0o600) },
		func() error { return os.Chmod(onDisk("/containers/db/own"), 0o600) },
		func() error { return os.Chmod(onDisk("/containers/db/dev"), 0o700) },
		func() error { b.shIn("db", "sleep 1000 >/dev/null 2>&1 &"); return nil },
	} {
		check(t, change())
		after := shapeNow()
		equal(t, after == before, false)
		before = after
	}
}

// Each container reaches the outside and the sandbox's services from its own network, beside its neighbours.
func TestContainersReachTheOutside(t *testing.T) {
	jailtest.StartOutside(t)
	listener, err := net.Listen("tcp4", jailtest.HostAddr+":0")
	check(t, err)
	var asked atomic.Int32
	answer := make(chan struct{})
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		select {
		case <-answer:
			_, _ = io.WriteString(w, r.URL.Path)
		case <-r.Context().Done():
		}
	})}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	y := newYard(t).another(t, 1<<30, Config{AllowServices: []netip.AddrPort{netip.MustParseAddrPort(listener.Addr().String())}})
	spec := mainAndDB()
	spec.Containers = append(spec.Containers, &api.Container{Name: "near", NetworkOf: "db"}, &api.Container{Name: "cut", NoNetwork: true})
	spec.Network, spec.Services = &api.Network{Open: true}, map[string]*api.Service{"judge": {Url: "http://" + listener.Addr().String()}}
	b := y.createContainers(t, spec)
	connected := []string{"main", "db", "near"}
	for _, name := range connected {
		b.serveIn(name, containerAddresses+`
import http.client
judge = http.client.HTTPConnection('judge'); judge.request('GET', '/`+name+`')
server = socket.create_server(('', 8000)) if socket.gethostname() == 'db' else None
def echo():
    with socket.create_connection(('`+jailtest.ServerAddr+`', 7)) as c: c.send(b'hi'); return c.recv(2)`)
	}
	eventually(t, "all have asked", func() bool { return asked.Load() == 3 })
	b.askIn("main", "globals().update(c=socket.create_connection((DB, 8000)))")
	b.askIn("db", "globals().update(c=server.accept()[0])")
	b = acrossRestores(b, y, func(b box) {
		for _, name := range connected {
			equal(t, b.askIn(name, "echo()"), "b'hi'")
		}
		equal(t, b.shIn("cut", "(: <>/dev/tcp/"+jailtest.ServerAddr+"/7) 2>&1 | grep -om1 unreachable"), "unreachable\n")
		equal(t, b.askIn("main", "c.send(b'x')")+b.askIn("db", "c.recv(1)"), "1b'x'")
		eventually(t, "its connections with the outside have ended", func() bool { return b.current().jail.Network().Connections() == 0 })
	})
	close(answer)
	for _, name := range connected {
		equal(t, b.askIn(name, "judge.getresponse().read()"), "b'/"+name+"'")
	}
}

// A fence freezes all containers, and its thaw cuts short a call in none.
func TestAFenceOfContainers(t *testing.T) {
	y := newYard(t)
	spec := mainAndDB()
	spec.Containers[0].Name, spec.Containers[1].Name = "db", "main"
	finish := y.createContainers(t, spec).blockAWrite()
	y.fence(t, func() {})
	equal(t, finish().out(), "1000000\n")
}

// What a host saves when it cannot keep the processes has every container's files, and its volumes where they were.
func testContainersFilesOnly(t *testing.T, y *yard) {
	for _, spec := range []*api.Spec{mainAndDB(), {Containers: []*api.Container{{Name: "db"}}}} {
		db := spec.Containers[len(spec.Containers)-1]
		db.Mounts = []*api.Mount{{Volume: "v", Path: "/a/v"}}
		b := y.createContainers(t, spec)
		b.serveIn("db", "f = open('/a/v/f', 'w', 1); f.write('kept\\n'); os.rename('/a', '/b')")
		b = b.move(y)
		equal(t, b.askIn("db", "f.tell()"), "5")
		b.shIn("db", "mv /b /c")
		c, err := b.StopWithoutProcesses(t.Context())
		check(t, err)
		defer c.Release()
		equal(t, y.start(t, c.Root, Options{Spec: spec}).shIn("db", "cat /c/v/f; cat /proc/[0-9]*/comm | grep python; true"), "kept\n")
	}
}
