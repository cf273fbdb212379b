package bugs

import (
	"bytes"
	"context"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
)

// The restore test has its own copy of the store, as the manual says. Its operator destroys a sandbox there.
func TestADrillsJanitorDestroysNoRealSandbox(t *testing.T) {
	t.Parallel()
	s, drill := newSite(t), newSite(t)
	s.startOn(s.path("store"), s.path("store"))
	running := s.withState("real")
	drill.restoreEtcd(s.backUpEtcd())
	s.copyDir("store", "copy")
	brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	t.Log(drill.Sandbox(running.ID).Destroy(brief))
	s.wantState(running, "real")
	drill.start("janitor", "janitor", "--name", "janitor", "--store", s.path("copy"))
	time.Sleep(8 * time.Second) // a janitor reminds hosts of their tombstones every second, until it gives them up
	s.wantState(running, "real")
}

// The backup lists two hosts that never renew in the restored etcd. Their address counts whatever is sent to it.
func TestNoRoleOfADrillCallsAHostOfItsBackup(t *testing.T) {
	t.Parallel()
	for range 5 {
		if callNoHostOfABackup(t) || t.Failed() {
			return
		}
	}
	t.Error("a janitor has suspected the hosts of the backup each time")
}

// Nobody calls a suspect in any case, so this shows nothing, and returns false, if a janitor has run for long enough to suspect them.
// One runs only while a host has its store confirmed.
func callNoHostOfABackup(t *testing.T) bool {
	s, ctx := newSite(t), t.Context()
	defer s.shutDown()
	startHost := func(name string) {
		s.startHost(name, "store")
		eventually(t, name+" has checked its store", func() bool {
			return !slices.ContainsFunc(s.status().Hosts, func(h *api.HostStatus) bool { return h.Load.GetStoreUnchecked() })
		})
		s.end("janitor", syscall.SIGTERM)
	}
	s.startJanitor("store")
	must(s.run("gc"))(t)
	var calls sync.Map
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead { // a ping
			calls.Store(r.URL.Path, true)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	records := must(ledger.Open(ctx, ledger.Config{Endpoints: s.etcd.Endpoints()}))(t)
	defer records.Close()
	s.end("gateway", syscall.SIGTERM)
	var listed []ledger.IncarnationID
	for _, name := range []string{"real1", "real2"} {
		listed = append(listed, must(records.Register(ctx, ledger.Member{Name: name, Role: ledger.Host, Address: server.Listener.Addr().String()}))(t).ID)
	}
	s.startGateway("gateway")
	startHost("importer")
	time.Sleep(4 * time.Second)   // a host reads the list of its peers after one second, and after three
	blocks := make([]byte, 4<<20) // hosts deal an image's blocks out among their peers
	_, _ = rand.Read(blocks)
	must(s.ImportImage(ctx, "bare", nil, bytes.NewReader(tarOf(t, map[string][]byte{"state": blocks}))))(t)
	s.startJanitor("store")
	startHost("reader")
	time.Sleep(4 * time.Second)
	s.wantState(must(s.Create(ctx, "bare", client.Options{Host: "reader"}))(t), string(blocks))
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = s.Create(brief, "bare", client.Options{Host: "real1"})
	_, _ = s.Yard.ListLogs(ctx, &api.ListRequest{})
	for name := range calls.Range {
		t.Errorf("a host of the backup was sent %v", name)
	}
	return !slices.ContainsFunc(listed, func(id ledger.IncarnationID) bool { return must(records.GetMember(ctx, id))(t).State != ledger.Live })
}
