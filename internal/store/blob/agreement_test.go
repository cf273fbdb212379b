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
