package bugs

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/pack"
)

func awaitHealth(t *testing.T, url string, code int, words string) {
	t.Helper()
	eventually(t, "/healthz says "+words, func() bool {
		res := must(http.Get(url + "/healthz"))(t)
		defer res.Body.Close()
		return res.StatusCode == code && bytes.Contains(must(io.ReadAll(res.Body))(t), []byte(words))
	})
}

// OU-1.
func TestAGatewayWhoseJanitorsHaveCrashedIsNotHealthy(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.startJanitor("store")
	awaitHealth(t, s.url, http.StatusOK, "store: ok")
	s.end("janitor", syscall.SIGKILL)
	awaitHealth(t, s.url, http.StatusServiceUnavailable, "store: unknown")
}

// OU-17.
func TestNoRoleIsHealthyBesideAnEtcdAtItsQuota(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.start("janitor", "janitor", "--name", "janitor", "--store", s.path("store"), "--monitor", "127.0.0.1:0")
	awaitHealth(t, s.url, http.StatusOK, "ok")
	admin := must(clientv3.New(clientv3.Config{Endpoints: s.etcd.Endpoints(), Logger: zap.NewNop()}))(t)
	defer admin.Close()
	alarm := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE, MemberID: must(admin.MemberList(t.Context()))(t).Members[0].ID}
	must(pb.NewMaintenanceClient(admin.ActiveConnection()).Alarm(t.Context(), alarm))(t)
	awaitHealth(t, s.url, http.StatusServiceUnavailable, "NOSPACE")
	monitor := regexp.MustCompile(`monitoring address=(\S+)`).FindSubmatch(must(os.ReadFile(s.path("janitor.log")))(t))[1]
	awaitHealth(t, "http://"+string(monitor), http.StatusServiceUnavailable, "NOSPACE")
}

// OU-19.
func TestAnIdleHostWhoseWritesFailSaysSo(t *testing.T) {
	for _, code := range []int{http.StatusMethodNotAllowed, http.StatusInternalServerError} {
		t.Run(http.StatusText(code), func(t *testing.T) {
			t.Parallel()
			s, store := newSite(t), newBucket()
			sound, broken := store.listen(t), store.listen(t)
			defer s.shutDown()
			s.startOn(sound.url, broken.url)
			broken.fault.Store(new(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				if r.Method == http.MethodPut {
					http.Error(w, "no", code)
				} else {
					next.ServeHTTP(w, r)
				}
			}))
			s.awaitProblem("host host: .*writes")
			broken.fault.Store(nil)
			eventually(t, "it is healthy again", func() bool { return len(s.status().Problems) == 0 })
		})
	}
}

// OU-7 and OU-11. The store takes nothing until a pack has been deleted.
func TestAFullStoreRefusesWorkAndCanBeCollected(t *testing.T) {
	for name, code := range map[string]int{"XMinioStorageFull": http.StatusInsufficientStorage, "QuotaExceeded": http.StatusForbidden} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, store, ctx := newSite(t), newBucket().listen(t), t.Context()
			defer s.shutDown()
			s.startOn(store.url, store.url)
			box := s.withState(rand.Text())
			check(t, box.Pause(ctx))
			var hasRoom atomic.Bool
			store.fault.Store(new(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				if r.Method == http.MethodPut && !hasRoom.Load() {
					http.Error(w, "<Error><Code>"+name+"</Code></Error>", code)
				} else if next.ServeHTTP(w, r); r.Method == http.MethodDelete && strings.Contains(r.URL.Path, pack.Prefix) {
					hasRoom.Store(true)
				}
			}))
			s.awaitProblem("host host: the store is full")
			if _, err := s.Create(ctx, "bare"); api.KindOf(err) != api.Refused {
				t.Errorf("a create gives %v", err)
			}
			check(t, box.Destroy(ctx))
			must(s.Collect(ctx))(t)
			eventually(t, "it is healthy again", func() bool { return len(s.status().Problems) == 0 })
		})
	}
}
