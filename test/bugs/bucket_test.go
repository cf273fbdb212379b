package bugs

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestATokenIsRenewedAndADeletingBucketRefused(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "credentials")
	issue := func(token string) {
		check(t, os.WriteFile(file, fmt.Appendf(nil, "[default]\naws_access_key_id=k\naws_secret_access_key=s\naws_session_token=%s\n", token), 0o600))
	}
	var valid atomic.Value
	var deletes atomic.Bool
	store := newBucket().listen(t)
	store.fault.Store(new(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		switch {
		case r.Header.Get("X-Amz-Security-Token") != valid.Load():
			http.Error(w, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
		case r.URL.Query().Has("lifecycle") && deletes.Load():
			fmt.Fprint(w, "<LifecycleConfiguration><Rule><ID>tidy</ID><Status>Enabled</Status><Expiration><Days>30</Days></Expiration></Rule></LifecycleConfiguration>")
		default:
			next.ServeHTTP(w, r)
		}
	}))
	url := strings.Replace(store.url, "key:secret@", "", 1) + "&credentials=" + file
	issue("first")
	valid.Store("first")
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--store", url).AcceptInterrupted()
	ctx := t.Context()
	box := must(c.Create(ctx, "base", client.Options{}))(t)
	sh(t, box, "echo unsaved >/work")

	valid.Store("second")
	eventually(t, "status gives the store's answer", func() bool {
		status, err := c.Status(ctx, false)
		return err == nil && slices.ContainsFunc(status.Problems, func(p string) bool { return strings.Contains(p, "ExpiredToken") })
	})
	issue("second")
	check(t, box.Pause(ctx))
	check(t, c.Command(ctx, "evict").Run())
	if got := sh(t, box, "cat /work"); strings.TrimSpace(got) != "unsaved" {
		t.Errorf("after the renewal it has %q", got)
	}

	deletes.Store(true)
	addHost(t, c, "late", url)
	eventually(t, "a new host names the rule", func() bool {
		return strings.Contains(string(must(os.ReadFile(filepath.Join(c.Dir, "logs", "late.log")))(t)), "deletes objects by their age")
	})
	if hosts := must(c.Status(ctx, false))(t).Hosts; len(hosts) != 1 {
		t.Errorf("the cluster has the hosts %v", hosts)
	}
}
