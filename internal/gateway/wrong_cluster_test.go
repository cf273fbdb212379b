package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

func TestAGatewayIsNotReadyWhileEtcdHoldsAnotherCluster(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	hold := func(cluster string, ready bool) {
		t.Helper()
		must(y.etcd.Txn(ctx, kv.Txn{Then: []kv.Op{kv.Put("fy/cluster", []byte(cluster))}}))
		for began := time.Now(); (y.gateway.Ready() == nil) != ready; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				t.Fatalf("with the cluster %q, Ready gives %v", cluster, y.gateway.Ready())
			}
		}
	}
	hold("another", false)
	if _, err := y.Yard.ListSandboxes(ctx, &api.ListRequest{}); api.KindOf(err) != api.Unavailable {
		t.Errorf("a listing gives %v", err)
	}
	if status := must(y.Yard.Status(ctx, &api.StatusRequest{Partial: true})); !strings.Contains(strings.Join(status.Problems, ""), "another cluster") {
		t.Errorf("the problems are %q", status.Problems)
	}
	hold(y.ledger.ClusterID(), true)
}
