package bugs

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/test/clustertest"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

// crash kills a host's daemon, which its warden starts again, and returns once the old one is gone.
func crash(t *testing.T, c *clustertest.Cluster, host string) {
	pid := c.Part(host, "daemon")
	if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	for clustertest.Alive(pid) {
		time.Sleep(time.Millisecond)
	}
}

// addHost starts one more host, which reaches the store at another URL.
func addHost(t *testing.T, c *clustertest.Cluster, name, store string) {
	addHostIn(t, c, name, filepath.Join(c.Dir, "hosts", name), store)
}

func addHostIn(t *testing.T, c *clustertest.Cluster, name, dir, store string) {
	line := must(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", c.PID("host0"))))(t)
	args := strings.Split(strings.TrimSuffix(string(line), "\x00"), "\x00")[1:]
	args[slices.Index(args, "--name")+1] = name
	args[slices.Index(args, "--dir")+1] = dir
	host := exec.Command(must(clustertest.Binary())(t), args...)
	host.Env = append(os.Environ(), "FORKYARD_STORE="+store)
	host.Stderr = must(os.Create(filepath.Join(c.Dir, "logs", name+".log")))(t)
	check(t, host.Start())
	t.Cleanup(func() { _ = host.Process.Signal(syscall.SIGQUIT); _ = host.Wait() })
}

type bucket struct{ *clustertest.Bucket }

func newBucket() *bucket { return &bucket{clustertest.NewBucket()} }

// An endpoint is one way to a bucket.
type endpoint struct {
	url string
	// fault, if it is set, is given each request, and the handler that would have served it.
	fault atomic.Pointer[func(http.ResponseWriter, *http.Request, http.Handler)]
}

func (b *bucket) listen(t *testing.T) *endpoint {
	e := new(endpoint)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fault := e.fault.Load(); fault != nil {
			(*fault)(w, r, b)
		} else {
			b.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	e.url = "s3://key:secret@" + server.Listener.Addr().String() + "/bucket?tls=0"
	return e
}
