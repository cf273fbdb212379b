//go:build minio

package blob

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/minio/minio-go/v7/pkg/sse"
)

// startMinIO returns the address of a proxy before it, which counts the requests that differ in their method or URL. So hedges do not count.
func startMinIO(t *testing.T) (address string, requests *atomic.Int64) {
	// Nobody else uses this address of loopback, so the port stays free.
	free, err := net.Listen("tcp", "127.78.0.1:0")
	check(t, err)
	target := &url.URL{Scheme: "http", Host: free.Addr().String()}
	free.Close()
	server := exec.Command("../../../.cache/minio/bin/minio", "server", "--quiet", "--address", target.Host, t.TempDir())
	server.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=tester", "MINIO_ROOT_PASSWORD=not-a-secret", "MINIO_BROWSER=off", "MINIO_UPDATE=off", "MINIO_CI_CD=1",
		"MINIO_KMS_SECRET_KEY=key:" + base64.StdEncoding.EncodeToString(randomBytes(32)),
	}
	server.Stderr, server.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(t, server.Start())
	t.Cleanup(func() { server.Process.Kill(); server.Wait() })
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if res, err := http.Head(target.String() + "/minio/health/cluster"); err == nil && res.StatusCode == http.StatusOK {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("MinIO did not start: %v", err)
		}
	}
	requests = new(atomic.Int64)
	proxy := httputil.NewSingleHostReverseProxy(target)
	var seen sync.Map
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, again := seen.LoadOrStore(r.Method+r.RequestURI, true); !again {
			requests.Add(1)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return front.Listener.Addr().String(), requests
}

func TestMinIO(t *testing.T) {
	address, requests := startMinIO(t)
	ctx, data := t.Context(), randomBytes(100_000)
	open := func(t *testing.T, bucket string) (Store, *minio.Core) {
		s, err := Open(ctx, "s3://tester:not-a-secret@"+address+"/"+bucket+"?tls=0")
		check(t, err)
		return s, s.(*s3Store).endpoints.all[0].client
	}
	t.Run("conforms", func(t *testing.T) {
		s, _ := open(t, "plain")
		conform(t, s)
	})
	t.Run("under SSE-KMS only the first write is read back, and deleting takes one request", func(t *testing.T) {
		s, admin := open(t, "encrypted")
		check(t, admin.SetBucketEncryption(ctx, "encrypted", sse.NewConfigurationSSEKMS("key")))
		requests.Store(0)
		var all []string
		for i := range 20 {
			all = append(all, fmt.Sprint(i))
			check(t, s.Put(ctx, all[i], data))
		}
		if n := requests.Load(); n != 21 {
			t.Errorf("20 writes took %d requests", n)
		}
		if got, err := s.Get(ctx, "19", 0, ToEnd); !bytes.Equal(got, data) {
			t.Errorf("got %d bytes, %v", len(got), err)
		}
		requests.Store(0)
		check(t, DeleteAll(ctx, s, all))
		if n := requests.Load(); n != 1 || len(names(t, s, "")) > 0 {
			t.Errorf("after %d requests there are %v", n, names(t, s, ""))
		}
	})
	t.Run("old versions are purged", func(t *testing.T) {
		whole, admin := open(t, "versioned")
		check(t, admin.EnableVersioning(ctx, "versioned"))
		whole.(*s3Store).other.floor = time.Hour // a hedge would make one more version
		ours := Prefixed(whole, "ours")
		for _, s := range []Store{ours, Prefixed(whole, "theirs")} {
			check(t, errors.Join(s.Put(ctx, "dead", data), s.Put(ctx, "live", data), s.Put(ctx, "live", data), s.Delete(ctx, "dead")))
		}
		versions := func(prefix string) (n int) {
			for o := range admin.ListObjectsIter(ctx, "versioned", minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: true}) {
				check(t, o.Err)
				n++
			}
			return n
		}
		all, theirs := versions(""), versions("theirs/")
		check(t, PurgeVersions(ctx, ours, time.Hour, spareNone))
		rule := lifecycle.Rule{ID: "old", Status: "Enabled", NoncurrentVersionExpiration: lifecycle.NoncurrentVersionExpiration{NoncurrentDays: 30}}
		check(t, admin.SetBucketLifecycle(ctx, "versioned", &lifecycle.Configuration{Rules: []lifecycle.Rule{rule}}))
		check(t, PurgeVersions(ctx, ours, -time.Minute, spareNone))
		if left := versions(""); left != all || all < 8 {
			t.Errorf("of %d versions that are recent, or under a rule, %d are left", all, left)
		}
		check(t, admin.SetBucketLifecycle(ctx, "versioned", &lifecycle.Configuration{}))
		for range 2 {
			check(t, PurgeVersions(ctx, ours, -time.Minute, spareNone))
			if got, err := ours.Get(ctx, "live", 0, ToEnd); !bytes.Equal(got, data) || len(names(t, ours, "")) != 1 {
				t.Errorf("the store has %v: %v", names(t, ours, ""), err)
			}
		}
		if versions("ours/") != 1 || versions("theirs/") != theirs {
			t.Errorf("%d of our versions are left, and %d of the other cluster's %d", versions("ours/"), versions("theirs/"), theirs)
		}
	})
}

func spareNone() (func(string) bool, error) { return func(string) bool { return false }, nil }
