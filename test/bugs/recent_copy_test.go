package bugs

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/client"
)

// mirrorTo is a fault that gives replica each request too, for as long as while says.
func mirrorTo(replica http.Handler, while func() bool) *func(http.ResponseWriter, *http.Request, http.Handler) {
	return new(func(w http.ResponseWriter, r *http.Request, real http.Handler) {
		if body, err := io.ReadAll(r.Body); err == nil {
			copied := r.Clone(r.Context())
			if copied.Body, r.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body)); while() {
				replica.ServeHTTP(httptest.NewRecorder(), copied)
			}
			real.ServeHTTP(w, r)
		}
	})
}

// OU-16. The host whose save the copy lacks has left, so only etcd can tell the other host and the janitor.
// The operator then either brings the original back, or accepts the copy without that save.
func TestARecentCopyIsNoticedByThoseWhoHaveNotSavedInIt(t *testing.T) {
	for _, remedy := range []string{"original", "fsck"} {
		t.Run(remedy, func(t *testing.T) {
			t.Parallel()
			s, store, recent, ctx := newSite(t), newBucket().listen(t), newBucket(), t.Context()
			defer s.shutDown()
			var copied atomic.Bool
			store.fault.Store(mirrorTo(recent, func() bool { return !copied.Load() }))
			s.startOn(store.url, store.url)
			s.startHost("other", "", "--store", store.url)
			resumed := s.withState("resumed")
			check(t, resumed.Pause(ctx))
			box := s.withState("unsaved", client.Options{Host: "other"})
			lost := s.withState("since the copy", client.Options{Host: "host"})
			must(s.run("gc"))(t)
			copied.Store(true)
			s.end("host", syscall.SIGTERM)

			store.fault.Store(new(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }))
			time.Sleep(3 * time.Second) // as long as a restart
			store.fault.Store(new(func(w http.ResponseWriter, r *http.Request, _ http.Handler) { recent.ServeHTTP(w, r) }))
			brief, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			t.Log(resumed.Resume(brief)) // which may put a later witness in the copy
			if _, err := s.run("gc"); err == nil {
				t.Error("the copy has got a mark")
			}
			brief, cancel = context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			if _, err := box.Snapshot(brief); err == nil {
				t.Fatal("the copy has got a save")
			}
			s.awaitProblem("not the store that the cluster last used")

			if remedy == "original" {
				store.fault.Store(nil)
				s.wantState(lost, "since the copy")
			} else {
				check(t, lost.Destroy(ctx))
			}
			must(s.run("fsck"))(t)
			check(t, box.Pause(ctx))
			s.wantState(box, "unsaved")
			must(s.run("fsck"))(t)
		})
	}
}

// OU-15. The janitor's URL names the bucket and its replica, and the host has never had an answer from the bucket.
func TestAHostThatReachesOnlyAReplicaSavesNothing(t *testing.T) {
	t.Parallel()
	s, store, replica := newSite(t), newBucket(), newBucket()
	right, wrong, cutOff := store.listen(t), replica.listen(t), store.listen(t)
	defer s.shutDown()
	// A comparison may run out of time. The janitor asks for the replica's object again only once it has noted that the bucket lacks it.
	var asked sync.Map
	var compared atomic.Bool
	mirror := *mirrorTo(replica, func() bool { return true })
	right.fault.Store(new(func(w http.ResponseWriter, r *http.Request, real http.Handler) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/comparisons/") {
			_, again := asked.LoadOrStore(r.URL.Path, true)
			compared.CompareAndSwap(false, again)
		}
		mirror(w, r, real)
	}))
	cutOff.fault.Store(new(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }))
	withReplica := func(e *endpoint) string {
		return strings.Replace(e.url, "/bucket", ","+must(url.Parse(wrong.url))(t).Host+"/bucket", 1)
	}
	s.start("first", "janitor", "--name", "first", "--store", right.url)
	must(s.run("gc"))(t)
	s.start("janitor", "janitor", "--name", "janitor", "--store", withReplica(right))
	s.end("first", syscall.SIGTERM)
	eventually(t, "the janitor has compared its endpoints", func() bool {
		_, _ = s.run("fsck", "--take-over") // its start may have been cold
		_, _ = s.run("gc")
		return compared.Load()
	})
	// The host asks again every second, and the janitor lists the asks at an endpoint that it picks at random.
	s.startHost("host", "", "--store", withReplica(cutOff))
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		if s.importBare(ctx) == nil {
			t.Fatal("only the replica has the image")
		}
		time.Sleep(100 * time.Millisecond)
	}
}
