package ledger

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/level"
)

// test/upgrade has the same with real roles.
func TestAnOlderClusterIsRaisedOnceItsMembersHaveStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, etcd := t.Context(), kvtest.New()
		// As a cluster of level 1 is, with one of its hosts at work.
		renewal := kv.Put(beatPrefix+"old", nil)
		laid := must(etcd.Txn(ctx, kv.Txn{Then: []kv.Op{
			kv.Put(clusterKey, []byte("id")), kv.Put(lanePrefix+"old", mustMarshal(new(recordpb.Lane))), kv.Put(gatewayPrefix+"door", []byte("v0")),
			kv.Put(memberPrefix+"old", mustMarshal(&recordpb.Member{Name: "elder", Role: string(Host)})), renewal, kv.Put(rosterKey, nil),
		}}))
		laneIsOpen := func() bool {
			return must(etcd.Txn(ctx, kv.Txn{If: []kv.Cmp{kv.Unchanged(lanePrefix+"old", laid.Rev)}})).Succeeded
		}
		time.AfterFunc(DefaultTerm, func() { must(etcd.Txn(ctx, kv.Txn{Then: []kv.Op{renewal}})) })
		_, err := OpenStore(ctx, etcd)
		if older, ok := errors.AsType[*OlderRolesError](err); !ok || fmt.Sprint(older.Roles) != "[host elder gateway door]" || !laneIsOpen() {
			t.Fatalf("beside a host that renews, it gives %v", err)
		}

		var roles sync.WaitGroup
		for range 20 {
			roles.Go(func() {
				l := must(OpenStore(ctx, etcd))
				defer l.Close()
				if l.ClusterID() != "id" || l.Level() != level.Oldest {
					t.Errorf("a role finds the cluster %q, at level %d", l.ClusterID(), l.Level())
				}
				if old := must(l.GetMember(ctx, "old")); old.State != Dead || laneIsOpen() {
					t.Errorf("the old host is %v, or a transaction on its lane would still land", old.State)
				}
			})
		}
		roles.Wait()
	})
}

func TestABuildBelowTheClustersLevelDoesNothing(t *testing.T) {
	ctx, etcd := t.Context(), kvtest.New()
	running := must(OpenStore(ctx, etcd))
	must(etcd.Txn(ctx, kv.Txn{Then: []kv.Op{kv.Put(clusterKey, fmt.Append(nil, running.ClusterID(), barSeparator, level.Top+1))}}))
	_, registering := running.Register(ctx, Member{Name: "a", Role: Janitor})
	_, reading := running.ReadRoots(ctx, 0, nil)
	_, marking := running.GetStoreMark(ctx)
	_, opening := OpenStore(ctx, etcd)
	for _, err := range []error{registering, reading, marking, opening} {
		if !errors.Is(err, ErrTooOld) {
			t.Errorf("it gives %v", err)
		}
	}
}
