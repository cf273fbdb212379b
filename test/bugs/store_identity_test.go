package bugs

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/test/clustertest"
)

// startOn starts a janitor and a host that reach the store at those URLs, and imports the image.
func (s *site) startOn(janitors, hosts string) {
	s.start("janitor", "janitor", "--name", "janitor", "--store", janitors)
	s.startHost("host", "", "--store", hosts)
	check(s.t, s.importBare(s.t.Context()))
}

func putsPack(r *http.Request) bool {
	return r.Method == http.MethodPut && strings.Contains(r.URL.Path, pack.Prefix)
}

// OU-15. The wrong endpoint is right until the host has checked its store.
func TestNoSaveIsAcknowledgedAtAnEndpointOfAnotherStore(t *testing.T) {
	t.Parallel()
	s, store, other := newSite(t), newBucket(), newBucket()
	right, wrong := store.listen(t), store.listen(t)
	defer s.shutDown()
	s.startOn(right.url, strings.Replace(right.url, "/bucket", ","+must(url.Parse(wrong.url))(t).Host+"/bucket", 1))
	box := s.withState("")
	var strayed atomic.Bool
	wrong.fault.Store(new(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if other.ServeHTTP(w, r); putsPack(r) {
			strayed.Store(true)
		}
	}))
	time.Sleep(time.Second) // as long as a restart
	eventually(t, "a pack goes astray", func() bool {
		check(t, box.Write(t.Context(), "/state", []byte(rand.Text())))
		must(box.Snapshot(t.Context()))(t)
		return strayed.Load()
	})
	must(s.run("fsck"))(t)
}

// OU-15.
func TestAJanitorPutsNoMarkAtAnEndpointOfAnotherStore(t *testing.T) {
	t.Parallel()
	s, store, other := newSite(t), newBucket(), newBucket()
	right, wrong := store.listen(t), store.listen(t)
	defer s.shutDown()
	s.start("janitor", "janitor", "--store", strings.Replace(right.url, "/bucket", ","+must(url.Parse(wrong.url))(t).Host+"/bucket", 1))
	must(s.run("gc"))(t)
	time.Sleep(time.Second) // as long as a restart
	var marked atomic.Bool
	wrong.fault.Store(new(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if other.ServeHTTP(w, r); r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/mark/") {
			marked.Store(true)
		}
	}))
	collections := 0
	eventually(t, "twenty collections succeed", func() bool {
		if _, err := s.Yard.Collect(t.Context(), &api.CollectRequest{}); err == nil {
			collections++
		}
		return collections == 20 || marked.Load()
	})
	if marked.Load() {
		t.Error("the other store has got a mark")
	}
}

// OU-16.
func TestAWaitingPauseIsNotAcknowledgedByAnEarlierCopyOfTheStore(t *testing.T) {
	t.Parallel()
	s, store, earlier, ctx := newSite(t), newBucket().listen(t), newBucket(), t.Context()
	defer s.shutDown()
	s.startOn(store.url, store.url)
	earlier.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/bucket/"+s.status().Cluster+"/mark/1", nil))
	must(s.run("gc"))(t)
	box := s.withState("unsaved")
	var back atomic.Pointer[time.Time]
	var taken atomic.Bool
	store.fault.Store(new(func(w http.ResponseWriter, r *http.Request, real http.Handler) {
		if putsPack(r) {
			back.CompareAndSwap(nil, new(time.Now().Add(3*time.Second)))
		}
		switch at := back.Load(); {
		case at == nil:
			real.ServeHTTP(w, r)
		case time.Now().Before(*at):
			panic(http.ErrAbortHandler)
		default:
			if earlier.ServeHTTP(w, r); putsPack(r) {
				taken.Store(true)
			}
		}
	}))
	paused := make(chan error, 1)
	go func() { paused <- box.Pause(ctx) }()
	eventually(t, "the copy takes the pause", taken.Load)
	time.Sleep(time.Second)
	store.fault.Store(nil)
	check(t, <-paused)
	must(s.run("fsck"))(t)
}

func (s *site) packs(store string) []string {
	return must(filepath.Glob(s.path(store + "/*/packs/*")))(s.t)
}

// OU-2. The host still has the collected packs in its cache.
func TestNoGraftLeansOnWhatWasCollectedSinceABackup(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t), t.Context()
	s.startOn(s.path("store"), s.path("store"))
	box := s.withState(rand.Text())
	check(t, box.Write(ctx, "/tests/answer", []byte(strings.Repeat(rand.Text(), 1000))))
	gone := must(box.Snapshot(ctx))(t)
	check(t, box.Destroy(ctx))
	backup := s.backUpEtcd()
	check(t, gone.Delete(ctx))
	must(s.run("gc"))(t)
	s.end("host", syscall.SIGTERM)

	s.restoreEtcd(backup)
	s.startJanitor("store")
	if _, err := s.run("fsck", "--take-over"); err == nil {
		t.Fatal("nothing is missing")
	}
	s.startHost("host", "store")
	graft := &api.Graft{Path: "/tests", Source: &api.Graft_Snapshot{Snapshot: gone.ID}}
	if _, err := s.Create(ctx, "bare", client.Options{Grafts: []*api.Graft{graft}}); api.KindOf(err) != api.Corrupt {
		t.Errorf("the graft gives %v", err)
	}
	check(t, s.Snapshot(gone.ID).Delete(ctx))
	must(s.run("fsck"))(t)
}

// OU-12.
func TestAMissingSalvageIsReportedAndCostsNoSave(t *testing.T) {
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB").AcceptInterrupted(), t.Context()
	packs := func() []string { return must(filepath.Glob(filepath.Join(c.Dir, "store/*/packs/*")))(t) }
	box := must(c.Create(ctx, "base"))(t)
	sh(t, box, "echo paused >/f")
	check(t, box.Pause(ctx))
	sh(t, box, "echo latest >/f")
	before := packs()
	crash(t, c, "host0")
	eventually(t, "the files are being salvaged", func() bool {
		return slices.ContainsFunc(packs(), func(name string) bool { return !slices.Contains(before, name) })
	})
	c.Stop()
	for _, name := range packs() {
		if !slices.Contains(before, name) {
			check(t, os.Remove(name))
		}
	}
	c.Start()
	if report := must(c.Yard.Fsck(ctx, &api.FsckRequest{}))(t); !strings.Contains(strings.Join(report.Missing, ""), "salvaged") {
		t.Errorf("fsck reports %v", report)
	}
	box = c.Sandbox(box.ID)
	if _, err := c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}, Salvaged: true, Queue: time.Minute}); api.KindOf(err) != api.Corrupt {
		t.Errorf("taking the salvage gives %v", err)
	}
	check(t, box.Resume(ctx))
	if got := sh(t, box, "cat /f"); got != "paused" {
		t.Errorf("it has %q", got)
	}
}

// OU-4. The copier has listed the packs before a compaction is asked for, and reads them after it.
func TestACopyOfTheStoreUnderAHoldHasAllThatEtcdsBackupNeeds(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t), t.Context()
	s.startOn(s.path("store"), s.path("store"))
	waste := make([]byte, 600<<10)
	_, _ = rand.Read(waste)
	state := string(waste[:100<<10])
	box := s.withState(state)
	check(t, box.Write(ctx, "/waste", waste[len(state):]))
	early := must(box.Snapshot(ctx))(t)
	check(t, box.Write(ctx, "/waste", nil))
	check(t, box.Pause(ctx))
	check(t, early.Delete(ctx))

	must(s.run("gc", "--hold"))(t)
	backup, listed := s.backUpEtcd(), s.packs("store")
	s.awaitProblem("collection is on hold")
	if _, err := s.run("gc"); err == nil || !slices.Equal(listed, s.packs("store")) {
		t.Fatalf("under the hold, gc gives %v, and the packs go from %v to %v", err, listed, s.packs("store"))
	}
	packs := s.status().Cluster + "/packs"
	check(t, os.CopyFS(s.path("copy/"+packs), os.DirFS(s.path("store/"+packs))))
	must(s.run("gc", "--release"))(t)
	if must(s.Collect(ctx))(t).RewrittenBytes == 0 {
		t.Fatal("there was nothing to compact")
	}

	s.restoreEtcd(backup)
	s.startJanitor("copy")
	must(s.run("fsck", "--restored", "--take-over"))(t)
	must(s.run("gc"))(t)
}

// OU-3.
func TestADrillsFsckIsNotAnsweredByTheRealJanitor(t *testing.T) {
	t.Parallel()
	s, drill := newSite(t), newSite(t)
	s.startJanitor("store")
	must(s.run("fsck"))(t)
	drill.restoreEtcd(s.backUpEtcd())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if report, err := drill.Yard.Fsck(ctx, &api.FsckRequest{}); api.KindOf(err) != api.Unavailable {
		t.Errorf("a drill with no janitor gets %v, %v", report, err)
	}
}

// UO-3.
func TestRolesThatStartOnAnEmptiedEtcdServeNoEmptyCluster(t *testing.T) {
	t.Parallel()
	s, ctx := newSite(t), t.Context()
	s.startJanitor("store")
	must(s.run("gc"))(t)
	s.shutDown()
	check(t, os.RemoveAll(s.path("etcd")))
	s.boot()
	s.startJanitor("store")
	if res, err := s.Yard.ListImages(ctx, nil); api.KindOf(err) != api.Unavailable {
		t.Fatalf("the gateway gives %v, %v", res, err)
	}
	eventually(t, "the janitor refuses", func() bool {
		return strings.Contains(string(must(os.ReadFile(s.path("janitor.log")))(t)), "--new-cluster")
	})
	s.end("janitor", syscall.SIGKILL)
	s.awaitProblem("has lost its data")
	s.start("janitor", "janitor", "--name", "janitor", "--store", s.path("store"), "--new-cluster")
	must(s.run("gc"))(t)
}

// OU-15. The replica gets all that the bucket does, at once, and so always has the latest mark.
func TestNoSaveIsAcknowledgedAtALiveReplica(t *testing.T) {
	t.Parallel()
	s, store, replica := newSite(t), newBucket(), newBucket()
	right, wrong := store.listen(t), replica.listen(t)
	defer s.shutDown()
	// A comparison may run out of time. The host asks for the replica's object again only once it has noted that the bucket lacks it.
	var asked sync.Map
	var compared atomic.Bool
	right.fault.Store(new(func(w http.ResponseWriter, r *http.Request, real http.Handler) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/comparisons/") {
			if _, again := asked.LoadOrStore(r.URL.Path, true); again {
				compared.Store(true)
			}
		}
		if body, err := io.ReadAll(r.Body); err == nil {
			copied := r.Clone(r.Context())
			copied.Body, r.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
			replica.ServeHTTP(httptest.NewRecorder(), copied)
			real.ServeHTTP(w, r)
		}
	}))
	wrong.fault.Store(new(func(w http.ResponseWriter, r *http.Request, real http.Handler) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/ask/") { // as luck may have it
			(*right.fault.Load())(w, r, store)
		} else if putsPack(r) && !compared.Load() {
			http.Error(w, "not yet", http.StatusBadGateway)
		} else {
			real.ServeHTTP(w, r)
		}
	}))
	s.startOn(right.url, strings.Replace(right.url, "/bucket", ","+must(url.Parse(wrong.url))(t).Host+"/bucket", 1))
	box := s.withState("")
	save := func() {
		check(t, box.Write(t.Context(), "/state", []byte(rand.Text())))
		must(box.Snapshot(t.Context()))(t)
	}
	eventually(t, "the host has compared its endpoints", func() bool { save(); return compared.Load() })
	for range 12 { // each goes to an endpoint at random
		save()
	}
	must(s.run("fsck"))(t)
}
