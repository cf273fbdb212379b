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
		time.AfterFunc(ShortTerm, func() { must(etcd.Txn(ctx, kv.Txn{Then: []kv.Op{renewal}})) })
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

func TestRaisingTheLevelClosesOnlyOlderLanesAndMembers(t *testing.T) {
	ctx, etcd := t.Context(), kvtest.New()
	// As a cluster of the last release is, with one of its hosts at work, and a gateway that an earlier raise has shut out.
	oldest := uint32(level.Oldest)
	laid := must(etcd.Txn(ctx, kv.Txn{Then: append(bar("id", level.Oldest), putLevel(level.Oldest),
		kv.Put(lanePrefix+"old", mustMarshal(&recordpb.Lane{Level: oldest})), kv.Put(gatewayPrefix+"gone", []byte("v0/level-2")),
		kv.Put(memberPrefix+"old", mustMarshal(&recordpb.Member{Name: "elder", Role: string(Host), Level: oldest})), kv.Put(beatPrefix+"old", mustMarshal(new(recordpb.Lane))),
	)}))
	gateway, host := must(OpenStore(ctx, etcd)), must(OpenStore(ctx, etcd))
	self := must(host.Register(ctx, Member{Name: "new", Role: Host}))
	if older, ok := errors.AsType[*OlderRolesError](gateway.RaiseLevel(ctx, false)); !ok || fmt.Sprint(older.Roles) != "[host elder]" || gateway.Level() != level.Oldest {
		t.Fatalf("it gives %v, at level %d", older, gateway.Level())
	}
	lane := host.conn.lanes.idle[0].key
	for range 2 {
		if err := gateway.RaiseLevel(ctx, true); err != nil {
			t.Fatal(err)
		}
	}
	if late := must(etcd.Txn(ctx, kv.Txn{If: []kv.Cmp{kv.Unchanged(lanePrefix+"old", laid.Rev)}})); late.Succeeded {
		t.Error("a transaction on the old lane would still land")
	}
	if old := must(gateway.GetMember(ctx, "old")); old.State != Dead {
		t.Errorf("the old host is %v", old.State)
	}
	must(host.Uploads.OpenUpload(ctx, self))
	if err := host.Renew(ctx, self, nil); err != nil || host.Level() != level.Top || host.conn.lanes.idle[0].key != lane {
		t.Errorf("the new host is at level %d, or has lost its lane: %v", host.Level(), err)
	}
	if later := must(OpenStore(ctx, etcd)); later.ClusterID() != "id" || later.Level() != level.Top {
		t.Errorf("a later role finds the cluster %q, at level %d", later.ClusterID(), later.Level())
	}
}

func TestABuildBelowTheClustersLevelDoesNothing(t *testing.T) {
	ctx, etcd := t.Context(), kvtest.New()
	running := must(OpenStore(ctx, etcd))
	must(etcd.Txn(ctx, kv.Txn{Then: []kv.Op{kv.Put(clusterKey, fmt.Append(nil, running.ClusterID(), barSeparator, level.Top+1))}}))
	_, registering := running.Register(ctx, Member{Name: "a", Role: Janitor})
	_, reading := running.ReadRoots(ctx, 0, nil)
	_, marking := running.Guard.GetStoreMark(ctx)
	_, opening := OpenStore(ctx, etcd)
	for _, err := range []error{registering, reading, marking, opening} {
		if !errors.Is(err, ErrTooOld) {
			t.Errorf("it gives %v", err)
		}
	}
}
