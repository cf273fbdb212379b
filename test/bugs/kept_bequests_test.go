package bugs

import (
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestASalvageOutlastsDaemonsThatCannotStart(t *testing.T) {
	for name, stops := range map[string]bool{"UOP-1": true, "UOP-2": false} {
		t.Run(name, func(t *testing.T) {
			store, ctx := newBucket().listen(t), t.Context()
			c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--store", store.url)
			box := must(c.Create(ctx, "base"))(t)
			sh(t, box, "echo latest >/f")
			// Only a role that starts asks for the bucket itself. Each life of the host has two that do.
			var starts atomic.Int32
			var mended atomic.Bool
			store.fault.Store(new(func(w http.ResponseWriter, r *http.Request, bucket http.Handler) {
				if mended.Load() || r.Method != http.MethodHead || strings.Contains(strings.Trim(r.URL.Path, "/"), "/") {
					bucket.ServeHTTP(w, r)
					return
				}
				starts.Add(1)
				w.WriteHeader(http.StatusForbidden)
			}))
			crash(t, c, "host0")
			if stops {
				check(t, syscall.Kill(c.PID("host0"), syscall.SIGTERM)) // `up` then starts it again
			}
			eventually(t, "three lives have failed to start", func() bool { return starts.Load() > 4 })
			mended.Store(true)

			check(t, must(c.Create(ctx, "base", client.Options{Queue: time.Minute}))(t).Destroy(ctx)) // a daemon is there
			must(c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}, Salvaged: true, Queue: time.Minute}))(t)
			if got := sh(t, box, "cat /f"); got != "latest" {
				t.Errorf("it has %q", got)
			}
		})
	}
}
