package bugs

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/test/clustertest"
)

func TestAColdForkFetchesWhatItsParentReadInFewRequests(t *testing.T) {
	t.Parallel()
	store := newBucket().listen(t)
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "512MiB", "--store", store.url).AcceptInterrupted()
	ctx := t.Context()
	parent := must(c.Create(ctx, "base"))(t)
	sh(t, parent, "for d in /tools/{1..300}; do mkdir -p $d; for f in a b; do head -c 8000 /dev/urandom >$d/$f; done; done")
	const read = "cat /tools/{1..300}/a | sha256sum"
	want := sh(t, parent, read)
	snap := must(parent.Snapshot(ctx))(t)
	check(t, parent.Destroy(ctx))
	check(t, c.Command(ctx, "evict").Run())

	var reads atomic.Int64
	store.fault.Store(new(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if time.Sleep(30 * time.Millisecond); r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/packs/") {
			reads.Add(1)
		}
		next.ServeHTTP(w, r)
	}))
	child := must(snap.Fork(ctx, 1))(t)[0]
	sh(t, child, "cat /dev/null | sha256sum")
	reads.Store(0)
	if got := sh(t, child, read); got != want || reads.Load() > 100 {
		t.Errorf("after %d reads of the store for 300 files it has %s, and its parent had %s", reads.Load(), got, want)
	}
	t.Log(reads.Load(), "reads")
}
