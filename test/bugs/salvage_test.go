package bugs

import (
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/proctest"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/test/clustertest"
)

// RK-3
func TestASalvageOutlastsACrashAndAShutdown(t *testing.T) {
	store, ctx := newBucket().listen(t), t.Context()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--store", store.url)
	box := must(c.Create(ctx, "base"))(t)
	sh(t, box, "echo latest >/f")
	var refused atomic.Bool
	store.fault.Store(new(func(w http.ResponseWriter, r *http.Request, bucket http.Handler) {
		if r.Method != http.MethodPut || !strings.Contains(r.URL.Path, pack.Prefix) {
			bucket.ServeHTTP(w, r)
			return
		}
		refused.Store(true)
		http.Error(w, "away", http.StatusServiceUnavailable)
	}))
	for range 2 {
		crash(t, c, "host0")
		check(t, must(c.Create(ctx, "base", client.Options{Queue: time.Minute}))(t).Destroy(ctx)) // the next daemon is there
		refused.Store(false)
		eventually(t, "it tries to salvage the files", refused.Load)
	}
	time.AfterFunc(2*time.Second, func() { store.fault.Store(nil) })
	c.Stop()
	c.Start()
	box = c.Sandbox(box.ID)
	must(c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}, Salvaged: true, Queue: time.Minute}))(t)
	if got := sh(t, box, "cat /f"); got != "latest" {
		t.Errorf("it has %q", got)
	}
}

// RK-3. The next daemon starts so slowly that a janitor fences its host first.
func TestASalvageFollowsAFence(t *testing.T) {
	t.Parallel()
	for _, hosts := range []string{"1", "2"} {
		t.Run(hosts+"Hosts", func(t *testing.T) {
			t.Parallel()
			c, ctx := clustertest.Start(t, "--hosts", hosts, "--host-memory", "1GiB", "--host-cache", "256MiB"), t.Context()
			box := must(c.Create(ctx, "base", client.Options{Host: "host0"}))(t)
			sh(t, box, "echo latest >/f")
			resume := func() error {
				_, err := c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}, Salvaged: true, Queue: time.Minute})
				return err
			}
			warden := c.PID("host0")
			check(t, proctest.Stop(warden))
			defer syscall.Kill(warden, syscall.SIGCONT)
			crash(t, c, "host0")
			if _, err := box.Run(ctx, "true"); api.KindOf(err) != api.SandboxLost {
				t.Fatalf("a command gives %v", err)
			}
			isEarly := func(err error) bool {
				return api.KindOf(err) == api.Invalid && strings.Contains(err.Error(), "ask again")
			}
			if hosts == "2" {
				if err := resume(); !isEarly(err) {
					t.Errorf("before its host is back, another says %v", err)
				}
			}
			check(t, syscall.Kill(warden, syscall.SIGCONT))
			eventually(t, "it has its files", func() bool {
				err := resume()
				if err != nil && (hosts == "1" || !isEarly(err)) {
					t.Fatal(err)
				}
				return err == nil
			})
			if got := sh(t, box, "cat /f"); got != "latest" {
				t.Errorf("it has %q", got)
			}
		})
	}
}
