package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/proctest"
	"github.com/forkyard/forkyard/internal/wire"
	"github.com/forkyard/forkyard/test/clustertest"
)

// LEA-5, REC-1. etcd stops as a pause's pack arrives, so its commit is under way when the host is given a hold, as by a
// gateway that has read the record a moment earlier.
func TestAHoldThatMeetsAnotherPausesCommitIsNotDropped(t *testing.T) {
	t.Parallel()
	var onPack atomic.Pointer[func()]
	bucket := clustertest.NewBucket()
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/packs/") {
			if do := onPack.Swap(nil); do != nil {
				(*do)()
			}
		}
		bucket.ServeHTTP(w, r)
	}))
	t.Cleanup(store.Close)
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-lease", "30s", "--store", "s3://key:secret@"+store.Listener.Addr().String()+"/bucket?tls=0")
	ctx, keys := t.Context(), must(wire.Load(filepath.Join(c.Dir, "keys")))(t)
	janitor := fmt.Sprint("/proc/", c.PID("janitor"))
	args := strings.Split(string(must(os.ReadFile(janitor+"/cmdline"))(t)), "\x00")
	records := must(ledger.Open(ctx, ledger.Config{Endpoints: []string{args[slices.Index(args, "--etcd")+1]}, TLS: keys.ToEtcd()}))(t)
	defer records.Close()
	members := records.NewMembers()
	check(t, members.Refresh(ctx))
	all := members.List()
	host := wire.NewDialer(keys).Host(all[slices.IndexFunc(all, func(s ledger.Status) bool { return s.Role == ledger.Host })].Address)
	var etcd int // `forkyard up` embeds it
	_, parent, _ := strings.Cut(string(must(os.ReadFile(janitor+"/status"))(t)), "PPid:")
	must(fmt.Sscan(parent, &etcd))(t)

	box := must(c.Create(ctx, "base", client.Options{}))(t)
	stopped, paused := make(chan error), make(chan error, 1)
	onPack.Store(new(func() { stopped <- proctest.Stop(etcd) }))
	go func() { paused <- box.Pause(ctx) }()
	check(t, <-stopped)
	time.Sleep(500 * time.Millisecond)
	time.AfterFunc(500*time.Millisecond, func() { _ = syscall.Kill(etcd, syscall.SIGCONT) })
	outcome := must(host.Pause(ctx, &api.HostBatch{Ids: []string{box.ID}, Key: "notice", Hold: true, Detached: true}))(t).Outcomes[0]
	check(t, <-paused)
	// After Moved a gateway reads the record again, and writes the hold itself.
	if info := must(box.Get(ctx))(t); outcome.Failure.GetKind() != api.Moved && !info.OnHold {
		t.Errorf("the host has answered the hold with %v, and there is %v", outcome, info)
	}
}
