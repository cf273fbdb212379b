//go:build known

package bugs

import (
	"crypto/rand"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// OU-15.
func TestNoSaveIsAcknowledgedAtAnEndpointThatBecomesAReplica(t *testing.T) {
	s, store, replica := newSite(t), newBucket(), newBucket()
	right, wrong := store.listen(t), store.listen(t)
	defer s.shutDown()
	right.fault.Store(mirrorTo(replica, func() bool { return true }))
	wrong.fault.Store(right.fault.Load())
	s.startOn(right.url, strings.Replace(right.url, "/bucket", ","+must(url.Parse(wrong.url))(t).Host+"/bucket", 1))
	box := s.withState("")
	var strayed atomic.Bool
	wrong.fault.Store(new(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if replica.ServeHTTP(w, r); putsPack(r) {
			strayed.Store(true)
		}
	}))
	eventually(t, "a pack goes astray", func() bool {
		check(t, box.Write(t.Context(), "/state", []byte(rand.Text())))
		must(box.Snapshot(t.Context()))(t)
		return strayed.Load()
	})
	if _, err := s.run("fsck", "--quick"); err != nil {
		t.Error("only the replica has a pack")
	}
}

// OU-16.
func TestAStoreThatRestartsOnARecentCopyIsNoticed(t *testing.T) {
	t.Parallel()
	s, store, recent, ctx := newSite(t), newBucket().listen(t), newBucket(), t.Context()
	defer s.shutDown()
	var copied atomic.Bool
	store.fault.Store(mirrorTo(recent, func() bool { return !copied.Load() }))
	s.startOn(store.url, store.url)
	must(s.run("gc"))(t)
	copied.Store(true)
	must(s.withState("since the copy").Snapshot(ctx))(t)
	box := s.withState("unsaved")
	store.fault.Store(new(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { recent.ServeHTTP(w, r) }))
	paused := make(chan error, 1)
	go func() { paused <- box.Pause(ctx) }()
	select {
	case err := <-paused:
		if err == nil {
			t.Error("the copy has got the pause")
		}
	case <-time.After(time.Minute):
	}
}

// OT-1. The drill is on a copy of etcd's disk, and nothing has been saved or collected since.
func TestADrillFromAFreshBackupCollectsNothing(t *testing.T) {
	s, drill, ctx := newSite(t), newSite(t), t.Context()
	s.startOn(s.path("store"), s.path("store"))
	must(s.withState(rand.Text()).Snapshot(ctx))(t)
	s.shutDown()
	drill.shutDown()
	check(t, os.RemoveAll(drill.path("etcd")))
	check(t, os.CopyFS(drill.path("etcd"), os.DirFS(s.path("etcd"))))
	check(t, os.Symlink(s.path("store"), drill.path("store")))
	drill.boot()
	drill.startJanitor("store")
	if _, err := drill.Collect(ctx); err == nil {
		t.Error("the drill has collected, unasked, in the real cluster's store")
	}
}

func TestACopyOfTheStoreWithNoHoldLacksNothing(t *testing.T) {
	if knownbug.Shows(t, "OU-4", `the copier has missed`) {
		return
	}
	s, ctx := newSite(t), t.Context()
	s.startOn(s.path("store"), s.path("store"))
	waste := make([]byte, 600<<10)
	_, _ = rand.Read(waste)
	box := s.withState(string(waste[:100<<10]))
	check(t, box.Write(ctx, "/waste", waste[100<<10:]))
	early := must(box.Snapshot(ctx))(t)
	check(t, box.Write(ctx, "/waste", nil))
	check(t, box.Pause(ctx))
	check(t, early.Delete(ctx))
	backup, listed := s.backUpEtcd(), s.packs("store")
	must(s.run("gc"))(t)
	s.end("host", syscall.SIGTERM)
	packs := s.path("copy/" + s.status().Cluster + "/packs")
	check(t, os.MkdirAll(packs, 0o700))
	for _, name := range listed {
		_ = os.Link(name, filepath.Join(packs, filepath.Base(name)))
	}
	s.restoreEtcd(backup)
	s.startJanitor("copy")
	if _, err := s.run("fsck", "--restored", "--take-over"); err != nil {
		t.Error("the copier has missed a state that nobody has touched")
	}
}
