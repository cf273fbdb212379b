//go:build known

package bugs

import (
	"net/http"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// withColdFile returns a sandbox that has inherited /cold, none of which is on its host, and has unsaved work.
func withColdFile(t *testing.T, c *clustertest.Cluster, size string) *client.Sandbox {
	ctx := t.Context()
	parent := must(c.Create(ctx, "base"))(t)
	sh(t, parent, "head -c "+size+" /dev/urandom >/cold")
	snap := must(parent.Snapshot(ctx))(t)
	check(t, parent.Destroy(ctx))
	check(t, c.Evict(ctx, ""))
	box := must(snap.Fork(ctx, 1))(t)[0]
	sh(t, box, "echo unsaved >/progress; cat /progress")
	return box
}

// For five seconds a proxy in front of the store has no backend. Some say 503 then, and some 404.
func TestAProxysNotFoundIsAnOutage(t *testing.T) {
	store := newBucket().listen(t)
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "512MiB", "--store", store.url).AcceptInterrupted()
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusNotFound} { // the first is the control
		box := withColdFile(t, c, "16M")
		store.fault.Store(new(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			http.Error(w, "no backend", status)
		}))
		back := make(chan struct{})
		time.AfterFunc(5*time.Second, func() { store.fault.Store(nil); close(back) })
		_, err := box.Run(t.Context(), "cat /cold >/dev/null")
		<-back
		if err != nil {
			t.Errorf("after a plain %d: %v: %v", status, api.KindOf(err), err)
			check(t, box.Resume(t.Context()))
		}
		if got := sh(t, box, "cat /progress || true"); got != "unsaved" {
			t.Errorf("after a plain %d, the sandbox's unsaved file is gone", status)
		}
	}
}
