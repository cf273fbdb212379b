package cache

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// cluster returns caches that are each other's peers, along with the impostors.
func cluster(t testing.TB, store *testStore, hosts int, impostors ...http.HandlerFunc) []*Cache {
	var caches []*Cache
	var urls []string
	for range hosts {
		c := must(New(Config{Dir: t.TempDir(), Store: store}))
		caches, impostors = append(caches, c), append(impostors, c.Handler().ServeHTTP)
	}
	for _, handler := range impostors {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	for _, c := range caches {
		c.SetPeers(urls, http.DefaultClient)
		c.peers.patience *= 4 // tests share their cores
	}
	return caches
}

func storm(t *testing.T, caches []*Cache, refs []pack.Ref) {
	var wg sync.WaitGroup
	for _, c := range caches {
		wg.Go(func() { readAll(t, c, refs) })
	}
	wg.Wait()
}

func TestAStormReadsSharedPacksFromTheStoreOnce(t *testing.T) {
	store, refs := fill(t, 200, pack.NewSharedUploader)
	caches := cluster(t, store, 12)
	storm(t, caches, refs)
	serving := 0
	for _, c := range caches {
		serving += min(int(c.Stats().ServedBytes), 1)
	}
	if read := store.bytes.Load(); read > 200*chunkSize*11/10 || serving < 6 {
		t.Errorf("read %d bytes for %d, through %d hosts", read, 200*chunkSize, serving)
	}
}

func TestOtherPacksGoThroughPeersOnlyOnceShared(t *testing.T) {
	store, refs := fill(t, 2, pack.NewUploader)
	c := cluster(t, store, 3)[0]
	readAll(t, c, refs[:1])
	before := c.Stats().PeerReads
	c.Share([]pack.ID{refs[1].Pack})
	if readAll(t, c, refs[1:]); before != 0 || c.Stats().PeerReads != 1 {
		t.Errorf("%d, then %+v", before, c.Stats())
	}
}

func TestBadPeersCostOnlyTime(t *testing.T) {
	store, refs := fill(t, 200, pack.NewSharedUploader)
	storm(t, cluster(t, store, 2,
		func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, blockSize)) },
		func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("short")) },
		http.NotFound,
	), refs)
}

func TestHandlerRefusesAbsurdRequests(t *testing.T) {
	store, refs := fill(t, 1, pack.NewUploader)
	name, scratch := refs[0].Pack.FileName(), pack.ID{Seq: 1 << 31}.FileName()
	for _, query := range []string{"", "../x&from=0&to=1", name + "&from=5&to=5", name + "&from=0&to=99999999", name + "&from=-1&to=1", name + "&from=99998&to=99999", scratch + "&from=0&to=1"} {
		w := httptest.NewRecorder()
		must(New(Config{Store: store})).Handler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, PeerPath+"?pack="+query, nil))
		if w.Code < 400 {
			t.Errorf("%q: status %d", query, w.Code)
		}
	}
}
