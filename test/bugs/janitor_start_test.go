//go:build known

package bugs

import (
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestAJanitorThatStartsWithoutTheStoreWaitsForIt(t *testing.T) {
	ctx := t.Context()
	etcd := must(embedded.Start(ctx, embedded.Config{Dir: t.TempDir(), NoSync: true}))(t)
	defer etcd.Close()
	store := newBucket().listen(t)
	store.fault.Store(new(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }))
	janitor := exec.CommandContext(ctx, must(clustertest.Binary())(t), "janitor", "--listen", "127.0.0.1:0", "--etcd", etcd.Endpoints()[0], "--store", store.url)
	ended := make(chan []byte, 1)
	go func() {
		out, _ := janitor.CombinedOutput()
		ended <- out
		close(ended)
	}()
	t.Cleanup(func() { <-ended })
	select {
	case out := <-ended:
		t.Fatalf("it has ended: %s", out)
	case <-time.After(40 * time.Second):
	}
	store.fault.Store(nil)
	records := must(ledger.Open(ctx, ledger.Config{Endpoints: etcd.Endpoints()}))(t)
	defer records.Close()
	members := must(records.WatchMembers(ctx))(t)
	eventually(t, "it registers", func() bool { return len(members.Janitors()) > 0 })
}
