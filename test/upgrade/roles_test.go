package upgrade

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/cpuclass"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/wire"
	"github.com/forkyard/forkyard/test/clustertest"
)

// An oldRole is a process, usually of an earlier build, which has joined a cluster that `up` runs.
type oldRole struct {
	t            *testing.T
	log, address string
	cmd          *exec.Cmd
	ended        chan struct{}
}

func etcdOf(t testing.TB, c *clustertest.Cluster) string {
	line, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", c.PID("janitor")))
	check(t, err)
	args := strings.Split(string(line), "\x00")
	return args[slices.Index(args, "--etcd")+1]
}

func keysOf(t testing.TB, c *clustertest.Cluster) *wire.Keys {
	keys, err := wire.Load(filepath.Join(c.Dir, "keys"))
	check(t, err)
	return keys
}

func ledgerOf(t testing.TB, c *clustertest.Cluster) *ledger.Ledger {
	l, err := ledger.Open(t.Context(), ledger.Config{Endpoints: []string{etcdOf(t, c)}, TLS: keysOf(t, c).ToEtcd()})
	check(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

// awaitTopLevel waits until each host has heard that the level was raised, which its saves show.
func awaitTopLevel(t testing.TB, c *clustertest.Cluster) {
	status, err := c.Status(t.Context(), true)
	check(t, err)
	records := ledgerOf(t, c)
	for _, host := range status.Hosts {
		await(t, "a save of the top level on "+host.Name, func() bool {
			box, err := c.Create(t.Context(), "base", client.Options{Host: host.Name, Queue: patience})
			check(t, err)
			check(t, box.Pause(t.Context()))
			record, err := records.GetSandbox(t.Context(), box.ID)
			check(t, err)
			check(t, box.Destroy(t.Context()))
			return record.Needs == cpuclass.WithLevel("", level.Top)
		})
	}
}

// roleAddress returns a free port at an address of loopback that nobody else uses, so it stays free until the role takes it.
func roleAddress(t testing.TB) string {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.78.%d.%d:0", os.Getpid()/250%250, 1+os.Getpid()%250))
	check(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// joinAs starts a role of a commit's build, and does not wait for it.
func joinAs(t *testing.T, c *clustertest.Cluster, commit, role, name string) *oldRole {
	dir := t.TempDir()
	r := &oldRole{t: t, log: filepath.Join(dir, "log"), address: roleAddress(t), ended: make(chan struct{})}
	args := []string{role, "--keys", filepath.Join(c.Dir, "keys"), "--etcd", etcdOf(t, c), "--listen", r.address}
	if role != "gateway" {
		args = append(args, "--name", name, "--store", filepath.Join(c.Dir, "store"))
	}
	if role == "host" {
		args = append(args, "--dir", filepath.Join(dir, "host"), "--memory", "2GiB", "--cache", "1GiB")
	}
	log, err := os.Create(r.log)
	check(t, err)
	defer log.Close()
	r.cmd = exec.Command(buildOf(t, commit), args...)
	end := syscall.SIGKILL
	if role == "host" {
		end = syscall.SIGQUIT // it then kills its sandboxes and cleans up, without waiting for etcd
	}
	// In the test's own group, one that is frozen would be hung up when the shell that started the test exits.
	r.cmd.Stdout, r.cmd.Stderr, r.cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: end, Setpgid: true}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // the death signal follows the thread
		started <- r.cmd.Start()
		_ = r.cmd.Wait() // tests judge by its log
		close(r.ended)
	}()
	check(t, <-started)
	t.Cleanup(func() {
		r.signal(end)
		<-r.ended
		if text := r.said(); t.Failed() {
			t.Logf("the old %s %s (%v):\n%s", role, name, r.cmd.ProcessState, text[max(0, len(text)-4000):])
		}
	})
	return r
}

func (r *oldRole) signal(s syscall.Signal) { _ = r.cmd.Process.Signal(s) } // it may have ended

// quit ends a host as a crash would, but lets it clean up its mounts.
func (r *oldRole) quit() {
	r.signal(syscall.SIGQUIT)
	r.awaitEnd()
}

func (r *oldRole) said() []byte {
	text, err := os.ReadFile(r.log)
	check(r.t, err)
	return text
}

func (r *oldRole) awaitWords(words string) {
	r.t.Helper()
	await(r.t, fmt.Sprintf("a log line with %q", words), func() bool { return bytes.Contains(r.said(), []byte(words)) })
}

func (r *oldRole) awaitEnd() {
	r.t.Helper()
	await(r.t, "the end of an old role", func() bool {
		select {
		case <-r.ended:
			return true
		default:
			return false
		}
	})
}

// A mixed cluster was made by a release. It has this build's gateway, janitor and host0, and that release's gateway, janitor and host1.
// The old janitor's name sorts first, so the periodic tasks are its own.
type mixed struct {
	*clustertest.Cluster
	gateway, janitor, host *oldRole
	// old calls through the old gateway.
	old *client.Client
}

func startMixed(t *testing.T, commit string) *mixed {
	c := startAs(t, commit, "--hosts", "1")
	restartAs(c, thisBuild)
	m := &mixed{Cluster: c, gateway: joinAs(t, c, commit, "gateway", ""), janitor: joinAs(t, c, commit, "janitor", "elder"), host: joinAs(t, c, commit, "host", "host1")}
	var err error
	m.old, err = client.New("http://"+m.gateway.address, c.Key, client.WithPatience(patience), client.AcceptInterrupted())
	check(t, err)
	t.Cleanup(m.old.Close)
	for _, yard := range []*client.Client{c.Client, m.old} {
		await(t, "the old roles' start", func() bool {
			status, err := yard.Status(t.Context(), false)
			check(t, err)
			return status.Janitors == 2 && len(status.Hosts) == 2 && !slices.ContainsFunc(status.Hosts, func(h *api.HostStatus) bool { return !h.Answering })
		})
	}
	return m
}

// counter leaves a server that counts in its memory, and notices if a file, its own or the image's, seems to have been replaced.
// It also holds a directory whose parent has gone too, which level 1 did not save as that.
const counter = `cat >/counter.py <<'END'
import ctypes, itertools, os, resource, socket
listener, held = socket.create_server(("127.0.0.1", 7000)), open("/held", "w")
def numbers():
    stats = os.stat("/held"), os.fstat(held.fileno()), os.stat("/etc/passwd")
    return [(s.st_dev, s.st_ino) for s in stats], [e.inode() for d in ("/", "/etc") for e in os.scandir(d) if e.name in ("held", "passwd")]
first = numbers()
os.makedirs("/gone/inner"); inner = os.open("/gone/inner", os.O_RDONLY); os.removedirs("/gone/inner")
open("/ready", "w").close()
for n in itertools.count(1):
    with listener.accept()[0] as caller:
        os.times(), resource.getrusage(resource.RUSAGE_CHILDREN), os.sched_getaffinity(0), os.sysconf("SC_PHYS_PAGES")
        os.waitpid(os.fork() or os._exit(0), 0)
        assert ctypes.CDLL("/" * n + "usr/lib/x86_64-linux-gnu/libm.so.6")._handle == ctypes.CDLL("libm.so.6")._handle
        caller.sendall(b"%d\n" % n if numbers() == first else b"replaced\n")
END
python3 /counter.py >/dev/null 2>&1 &
until [ -e /ready ]; do sleep 0.01; done`

const askCounter = "cat </dev/tcp/127.0.0.1/7000"

func startCounter(t testing.TB, yard *client.Client, host string) *client.Sandbox {
	t.Helper()
	box, err := yard.Create(t.Context(), "base", client.Options{Host: host, Queue: patience})
	check(t, err)
	sh(t, box, counter)
	return box
}

func expectCount(t testing.TB, box *client.Sandbox, want int) {
	t.Helper()
	if got := sh(t, box, askCounter); got != fmt.Sprintln(want) {
		t.Fatalf("the counter says %q, not %d", got, want)
	}
}
