package bugs

import (
	"context"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"
)

// OP-1 and BS-3. The host on the copy that was left is the first to start.
func TestAHostOnAnEarlierCopyOfTheStoreTakesNoWork(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startJanitor("old")
	must(s.run("gc"))(t)
	s.end("janitor", syscall.SIGTERM)
	s.copyDir("old", "new")

	s.startHost("stale", "old")
	s.awaitProblem("host stale: no janitor")
	s.startJanitor("new")
	s.startHost("moved", "new")
	check(t, s.importBare(t.Context()))
	s.awaitProblem("host stale: its store is not the one")
	s.startHost("late", "old")
	s.awaitProblem("host late: its store is not the one")
}

// OP-13.
func TestOnlyAJanitorChoosesANewClustersStore(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startHost("early", "mistyped")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if s.importBare(ctx) == nil {
		t.Fatal("an import was acknowledged in a store that no janitor has marked")
	}
	s.startJanitor("store")
	s.awaitProblem("host early: its store is not the one")
}

// OP-6. The store's backup is older than etcd's, and lacks the save of a sandbox that runs in that.
func TestARestoreOfEtcdAndAnOlderStoreEnds(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t), t.Context()
	s.startJanitor("store")
	s.startHost("before", "store")
	check(t, s.importBare(ctx))
	intact := s.withState("in both backups")
	s.end("before", syscall.SIGTERM)
	s.end("janitor", syscall.SIGTERM)
	s.copyDir("store", "backup")
	s.startJanitor("store")
	s.startHost("before", "store")
	later := s.withState("only in etcd's")
	check(t, later.Pause(ctx))
	check(t, later.Resume(ctx))
	must(s.run("fsck", "--quick", "--take-over"))(t) // as every host and janitor was stopped for the copy
	must(s.run("gc"))(t)
	s.shutDown()

	s.copyDir("backup", "store")
	s.boot()
	s.startJanitor("store")
	if report, err := s.run("fsck", "--restored"); err == nil || !strings.Contains(report, later.ID) {
		t.Fatal("fsck has missed the lost save")
	}
	must(s.run("rm", later.ID))(t)
	must(s.run("fsck"))(t)
	s.startHost("after", "store")
	intact = s.Sandbox(intact.ID)
	check(t, intact.Resume(ctx))
	s.wantState(intact, "in both backups")
}

// OT-14.
func TestANewHostWhoseWritesAreDeniedSaysSo(t *testing.T) {
	t.Parallel()
	s, store := newSite(t), newBucket()
	sound, readOnly := store.listen(t), store.listen(t)
	defer s.shutDown()
	readOnly.fault.Store(new(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodPut && !strings.Contains(r.URL.Path, "/mark/") { // which it puts only if the janitor is slow
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		} else {
			next.ServeHTTP(w, r)
		}
	}))
	s.start("janitor", "janitor", "--store", sound.url)
	s.startHost("host", "", "--store", readOnly.url)
	s.awaitProblem("host host: .*writes")
}
