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
	"sync/atomic"
	"testing"
	"time"
)

// gateway is an endpoint on which every object holds data, unless fault says that it has dealt with the request.
func gateway(t *testing.T, data []byte, fault func(http.ResponseWriter, *http.Request) bool) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch {
		case fault != nil && fault(w, r):
		case r.Method == http.MethodGet:
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(data))
		case r.Method == http.MethodPut && (!bytes.Equal(body, data) || r.Header.Get("Content-Md5") == ""):
			http.Error(w, "", http.StatusRequestTimeout)
		case r.Method == http.MethodPut:
			w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(body)))
		}
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func openHosts(t *testing.T, hosts ...string) Store {
	s, err := Open(t.Context(), "s3://key:se/cret@"+strings.Join(hosts, ",")+"/bucket?tls=0")
	check(t, err)
	return s
}

func putAndGet(t *testing.T, s Store, data []byte, times int) {
	t.Helper()
	for range times {
		check(t, s.Put(t.Context(), "x", data))
		if got, err := s.Get(t.Context(), "x", 10, 500); !bytes.Equal(got, data[10:510]) {
			t.Fatalf("got %d bytes, %v", len(got), err)
		}
	}
}

func TestS3PassesOverASilentEndpoint(t *testing.T) {
	data := randomBytes(1000)
	var asked atomic.Int64
	silent := gateway(t, data, func(_ http.ResponseWriter, r *http.Request) bool {
		asked.Add(1)
		<-r.Context().Done()
		return true
	})
	putAndGet(t, openHosts(t, silent, gateway(t, data, nil), "127.0.0.1:1"), data, 100)
	if n := asked.Load(); n > 20 {
		t.Errorf("the silent endpoint got %d of 200 calls", n)
	}
}

func TestS3RetriesWhatMayPass(t *testing.T) {
	data := randomBytes(1000)
	var requests atomic.Int64
	putAndGet(t, openHosts(t, gateway(t, data, func(w http.ResponseWriter, r *http.Request) bool {
		switch n := requests.Add(1) % 4; {
		case n == 1:
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		case n == 2 && r.Method == http.MethodGet: // cut short
			w.Header().Set("Content-Range", "bytes 10-509/1000")
			w.Header().Set("Content-Length", "500")
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.WriteHeader(http.StatusPartialContent)
			w.Write(data[10:100])
		case n == 3: // the range is ignored
			r.Header.Del("Range")
			return false
		default:
			return false
		}
		return true
	})), data, 10)
}

func TestS3TellsAMissingObjectFromOtherRefusals(t *testing.T) {
	for code, status := range map[string]int{"NoSuchKey": 404, "NoSuchBucket": 404, "AccessDenied": 403} {
		s := openHosts(t, gateway(t, nil, func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodGet {
				http.Error(w, "<Error><Code>"+code+"</Code></Error>", status)
			}
			return true
		}))
		if _, err := s.Get(t.Context(), "x", 0, 1); err == nil || errors.Is(err, ErrNotFound) != (code == "NoSuchKey") {
			t.Errorf("%s: %v", code, err)
		}
	}
}

func TestBadURLsAreRefusedWithoutTheirSecret(t *testing.T) {
	for _, url := range []string{"", "gs://k:hush@b", "s3://k:hush@host", "s3://hush@host/b", "s3://k:hush@host/b/c", "s3://k:hush@h/b?tsl=0"} {
		if _, err := Open(t.Context(), url); err == nil || strings.Contains(err.Error(), "hush") {
			t.Errorf("%q: %v", url, err)
		}
	}
}

func TestAMisconfiguredStoreIsNoOutage(t *testing.T) {
	private := httptest.NewTLSServer(nil)
	defer private.Close()
	refusing := gateway(t, nil, func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusForbidden)
		return true
	})
	for remedy, url := range map[string]string{
		"SSL_CERT_FILE":  private.Listener.Addr().String() + "/bucket",
		"?tls=0":         gateway(t, nil, nil) + "," + gateway(t, nil, nil) + "/bucket",
		"key and secret": refusing + "/bucket?tls=0",
	} {
		_, err := Open(t.Context(), "s3://key:secret@"+url)
		if err == nil || errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), remedy) {
			t.Errorf("got %v, want %s", err, remedy)
		}
	}
}
