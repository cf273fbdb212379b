package blob

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// ownStore is an endpoint with objects of its own, and every mark.
func ownStore(t *testing.T, stopped *atomic.Bool) string {
	var objects sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch _, found := objects.Load(r.URL.Path); {
		case stopped.Load():
			http.Error(w, "", http.StatusBadGateway)
		case r.Method == http.MethodPut:
			objects.Store(r.URL.Path, true)
			w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(body)))
		case r.Method != http.MethodGet:
		case found || strings.Contains(r.URL.Path, "/mark/"):
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader([]byte("x")))
		default:
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// OU-15, ED-2.
func TestAReplicaThatStopsWhileBehindHoldsNoWriteUpForGood(t *testing.T) {
	var stopped atomic.Bool
	var mark atomic.Int64
	s := openHosts(t, ownStore(t, new(atomic.Bool)), ownStore(t, &stopped)).(*s3Store)
	hasMark := func(ctx context.Context, v View) error {
		if !v.Has(ctx, fmt.Sprint("mark/", mark.Load())) {
			return ErrOtherStore
		}
		return nil
	}
	g := Guarded(s, "cluster", "packs/", hasMark, hasMark).(prefixed).guarding
	original, replica := s.endpoints.all[0].client, s.endpoints.all[1].client
	a, compared := g.agreementOf(s, original)
	<-compared
	// A comparison has only a second, so on a busy machine it may take several.
	compareUntil := func(holds func() bool) {
		for began := time.Now(); !holds(); g.compare(s, original, a) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the others' words stay %v", a.sees)
			}
		}
	}
	compareUntil(func() bool { return a.lacking() == 1 })
	stopped.Store(true)
	compareUntil(func() bool { return a.silentAt[replica] != "" })
	if g.compare(s, original, a); a.lacking() != 1 {
		t.Fatal("its silence alone has ended the doubt")
	}
	mark.Add(1)
	compareUntil(func() bool { return a.lacking() == 0 })
	if err := g.checkAgreement(t.Context(), s, original); errors.Is(err, ErrOtherStore) {
		t.Error(err)
	}
}

// manyEndpoints returns a store with that many, of which the first replicas lead to a live replica. It counts their requests.
func manyEndpoints(t *testing.T, endpoints, replicas int) (store Store, original string, requests *atomic.Int64) {
	original, replica, requests := ownStore(t, new(atomic.Bool)), ownStore(t, new(atomic.Bool)), new(atomic.Int64)
	hasObject := func(r *http.Request) bool {
		res, err := http.Get("http://" + original + r.URL.Path)
		return err == nil && res.Body.Close() == nil && res.StatusCode == http.StatusOK
	}
	var hosts []string
	for i := range endpoints {
		hosts = append(hosts, proxyTo(t, func(r *http.Request) string {
			requests.Add(1)
			if i < replicas && (r.Method != http.MethodGet || !hasObject(r)) {
				return replica
			}
			return original
		}))
	}
	return guardedByMark(openHosts(t, hosts...)), original, requests
}

// On 400 hosts with 72 endpoints, the comparisons alone kept a store from answering.
func TestComparisonsGrowOnlyWithTheEndpointsThatAreUsed(t *testing.T) {
	const endpoints, packs = 40, 10
	store, _, requests := manyEndpoints(t, endpoints, 0)
	check(t, store.Put(t.Context(), "write-probe", nil))
	if n := requests.Load(); n >= endpoints {
		t.Errorf("a write that needs no guard has made %d requests", n)
	}
	var all sync.WaitGroup
	for i := range packs {
		all.Go(func() { check(t, store.Put(t.Context(), fmt.Sprint("packs/", i), nil)) })
	}
	all.Wait()
	// The bound leaves room for the hedges of a busy machine. Comparing every pair takes 1,560 reads.
	if n := requests.Load(); n > 3*(endpoints+10*packs) {
		t.Errorf("%d packs have made %d requests", packs, n)
	}
}

// OU-15. Endpoints of one replica do not vouch for each other, however many they are.
func TestNoneOfManyEndpointsOfAReplicaTakesAWrite(t *testing.T) {
	store, original, _ := manyEndpoints(t, 6, 4)
	only := openHosts(t, original)
	for i := range 10 {
		name := fmt.Sprint("packs/", i)
		check(t, store.Put(t.Context(), name, nil))
		_, err := only.Get(t.Context(), "cluster/"+name, 0, 1)
		check(t, err)
	}
}
