//go:build ceph

package faults

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/rig"
)

// injectAll keeps the fault on all of nodes while during runs.
func (t *trial) injectAll(f rig.Fault, nodes []*rig.Node, during func()) {
	if len(nodes) == 0 {
		during()
		return
	}
	t.inject(f, nodes[0], func() { t.injectAll(f, nodes[1:], during) })
}

// awaitStatus asks as `forkyard status` does, until the answer is as wanted. No call may fail or hang.
func (t *trial) awaitStatus(what string, wanted func(*api.StatusResponse) bool) {
	var status *api.StatusResponse
	for deadline := time.Now().Add(90 * time.Second); time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.tb.Context(), 40*time.Second)
		var err error
		status, err = client.Call(ctx, t.Yard, t.Yard.Yard.Status, &api.StatusRequest{Partial: true})
		cancel()
		if err != nil {
			t.tb.Errorf("while waiting until %s, status gave %v", what, err)
			return
		}
		if wanted(status) {
			return
		}
	}
	t.tb.Errorf("status never showed that %s: %v", what, status)
}

// awaitPage waits until a page of the first gateway has the status code and the text.
func (t *trial) awaitPage(path string, code int, text string) {
	var got string
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
		res, err := (&http.Client{Timeout: 10 * time.Second}).Get(t.rig.GatewayURL(0) + path)
		if err != nil {
			t.tb.Errorf("%s: %v", path, err)
			return
		}
		body, _ := io.ReadAll(res.Body)
		res.Body.Close()
		if res.StatusCode == code && strings.Contains(string(body), text) {
			return
		}
		got = fmt.Sprintf("%d %.300s", res.StatusCode, body)
	}
	t.tb.Errorf("%s gives %s, want %d with %q", path, got, code, text)
}

func TestOperatorSeesOutages(t *testing.T) {
	hold(t, func(t *trial) {
		r := t.rig
		healthy := func(s *api.StatusResponse) bool { return s.Etcd == "ok" && s.Store == "ok" && len(s.Problems) == 0 }
		t.awaitStatus("all is well", healthy)
		bystander, _ := t.prepare(r.Hosts[2], false)
		defer bystander.Prove()

		// The host's death and the store's outage overlap, to save time.
		dead, cutOff := r.Hosts[0], r.Hosts[1]
		t.inject(rig.Crash, dead, func() {
			t.injectAll(rig.NoStore, append([]*rig.Node{cutOff}, r.Janitors...), func() {
				t.awaitStatus("the store is away", func(s *api.StatusResponse) bool {
					return s.Store == "unreachable" && slices.Contains(s.Problems, "host "+cutOff.Name+": it cannot reach the store")
				})
				t.awaitPage("/healthz", http.StatusServiceUnavailable, "store: unreachable")
				t.awaitPage("/readyz", http.StatusOK, "ok")
			})
			isFenced := func(h *api.HostStatus) bool { return h.Name == dead.Name && h.State == "dead" && h.Incarnation == "" }
			t.awaitStatus("a fenced host is dead", func(s *api.StatusResponse) bool { return slices.ContainsFunc(s.Hosts, isFenced) })
			t.awaitPage("/metrics", http.StatusOK, `forkyard_hosts{state="dead"} 1`)
			if _, err := client.Call(t.tb.Context(), t.Yard, t.Yard.Yard.ForgetHost, &api.GetRequest{Id: dead.Name}); err != nil {
				t.tb.Error(err)
			}
			t.awaitStatus("it is forgotten", func(s *api.StatusResponse) bool { return len(s.Hosts) == len(r.Hosts)-1 })
		})

		t.injectAll(rig.NoEtcd, r.Gateways, func() {
			t.awaitStatus("etcd is away", func(s *api.StatusResponse) bool { return s.Etcd == "unreachable" && len(s.Problems) > 0 })
			t.awaitPage("/healthz", http.StatusServiceUnavailable, "etcd: unreachable")
		})
		t.awaitStatus("all is well again", healthy)
		r.Settle()
	})
}
