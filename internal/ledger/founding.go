package ledger

import (
	"context"
	"errors"
	"fmt"
	"regexp"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// To a role that starts on it, an etcd that has lost its data is a new one. Only the store can show otherwise. So the cluster that
// a role starts there is provisional, and serves nothing, until a janitor founds it.

// objectsSearched bounds the look for another cluster in a bucket that has other uses too.
const objectsSearched = 100_000

var clustersObject = regexp.MustCompile(fmt.Sprintf(`^([%s]{%d})/(mark|packs)/`, alphabet, nameLen))

// Provisional reports whether no janitor had founded the cluster when its mark was last read.
func (l *Ledger) Provisional() bool { return l.conn.provisional.Load() }

// Found makes a provisional cluster real. Unless isNew, it fails if the whole store, which it is given, holds another.
func (l *Ledger) Found(ctx context.Context, store blob.Store, isNew bool) error {
	if !l.Provisional() {
		return nil
	}
	if !isNew {
		if err := l.refuseOtherClusters(ctx, store); err != nil {
			return err
		}
	}
	ch := new(change)
	ch.delete(provisionalKey)
	_, err := l.conn.apply(ctx, ch)
	return err
}

func (l *Ledger) refuseOtherClusters(ctx context.Context, store blob.Store) error {
	left, enough := objectsSearched, errors.New("enough")
	err := store.List(ctx, "", func(info blob.Info) error {
		if found := clustersObject.FindStringSubmatch(info.Name); found != nil && found[1] != l.conn.cluster {
			return fmt.Errorf("etcd holds no cluster, and the store holds the cluster %s: check --etcd, and that most of its members are up, or restore etcd from its backup; "+
				"to start another cluster in this store, give --new-cluster", found[1])
		}
		if left--; left == 0 {
			return enough
		}
		return nil
	})
	if errors.Is(err, enough) {
		return nil
	}
	return err
}

// AwaitFounded returns once the cluster is not provisional. It fails with ErrWrongCluster if etcd is restored instead,
// or if most of its members turn out to hold another cluster.
func (l *Ledger) AwaitFounded(ctx context.Context) error {
	const looksAtEach = 40
	for look := 1; l.Provisional() && sleep(ctx, RenewInterval/20) == nil; look++ {
		if members, ok := l.conn.store.(kv.Cluster); ok && look%looksAtEach == 0 {
			members.MoveOn()
		}
		if _, err := l.Guard.GetStoreMark(ctx); errors.Is(err, ErrWrongCluster) {
			return err
		}
	}
	return nil
}

// seekCluster leaves the store at a member that has a cluster, if any that answers does.
func (l *Ledger) seekCluster(ctx context.Context, store kv.Cluster, members int) error {
	for range members {
		res, err := l.conn.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Exists(clusterKey), kv.Absent(provisionalKey)}, Then: []kv.Op{kv.Get(clusterKey)}})
		if err != nil || res.Succeeded {
			return err
		}
		store.MoveOn()
	}
	return nil
}
