package bugs

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/client"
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
