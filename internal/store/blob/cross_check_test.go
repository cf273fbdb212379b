package blob

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// proxyTo returns an endpoint that leads to whichever address to gives for each request.
func proxyTo(t *testing.T, to func(*http.Request) string) string {
	server := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: to(r.In)})
	}})
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func guardedByMark(s Store) Store {
	hasMark := func(ctx context.Context, v View) error {
		if !v.Has(ctx, "mark/1") {
			return ErrOtherStore
		}
		return nil
	}
	return Guarded(s, "cluster", "packs/", hasMark, hasMark)
}

func readsPack(r *http.Request) bool {
	return r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/packs/")
}

func TestAPackIsNotReadBackFromAStoreWithOneEndpoint(t *testing.T) {
	bucket := ownStore(t, new(atomic.Bool))
	store := guardedByMark(openHosts(t, proxyTo(t, func(r *http.Request) string {
		if readsPack(r) {
			t.Errorf("%s was read", r.URL.Path)
		}
		return bucket
	})))
	check(t, store.Put(t.Context(), "packs/a", nil))
}

// The store comes back on a copy, which takes a write. The original is back before the guard's read arrives.
func TestAWriteThatOnlyACopyHasTakenDuringAnOutageDoesNotCount(t *testing.T) {
	original, copied := ownStore(t, new(atomic.Bool)), ownStore(t, new(atomic.Bool))
	var writes atomic.Int64
	store := guardedByMark(openHosts(t, proxyTo(t, func(r *http.Request) string {
		if r.Method != http.MethodPut {
			return original
		}
		switch writes.Add(1) {
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			return copied
		}
		return original
	})))
	check(t, store.Put(t.Context(), "packs/a", []byte("x")))
	_, err := openHosts(t, original).Get(t.Context(), "cluster/packs/a", 0, 1)
	check(t, err)
}

// OU-15. The original answers no request for a pack until a write to the replica has counted, so that write cannot have waited for it.
func TestAnOriginalThatIsSlowIsGivenWhatItsReplicaHasTaken(t *testing.T) {
	original, replica := ownStore(t, new(atomic.Bool)), ownStore(t, new(atomic.Bool))
	quick := make(chan struct{})
	first := proxyTo(t, func(r *http.Request) string {
		select {
		case <-quick:
		default:
			if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/packs/") {
				panic(http.ErrAbortHandler)
			} else if readsPack(r) {
				<-quick
			}
		}
		return original
	})
	second := proxyTo(t, func(r *http.Request) string {
		if !strings.Contains(r.URL.Path, "/packs/") { // so it passes every comparison
			return original
		}
		return replica
	})
	store := guardedByMark(openHosts(t, first, second))
	check(t, store.Put(t.Context(), "packs/a", []byte("x")))
	close(quick)
	only := openHosts(t, original)
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		_, err := only.Get(t.Context(), "cluster/packs/a", 0, 1)
		if err == nil {
			return
		}
		if time.Since(began) > time.Minute {
			t.Fatal(err)
		}
	}
}
