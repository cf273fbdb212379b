package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// ErrDenied says that etcd's user lacks a right, or that its login is wrong.
var ErrDenied = kv.ErrDenied

const (
	// keySpace starts every key.
	keySpace = "fy/"
	// oldestMinor is of the oldest etcd 3 on which a cluster has been run.
	oldestMinor  = 4
	advisedQuota = 8 << 30
)

// checkFitness waits until etcd answers, and fails if a cluster cannot run on it.
func checkFitness(ctx context.Context, store kv.Store) error {
	for try := 0; ; try++ {
		space, err := inspect(ctx, store, tryTimeout(try))
		if errors.Is(err, ErrDenied) || errors.Is(err, kv.ErrRejected) {
			return err
		} else if err == nil {
			return judge(space)
		} else if sleep(ctx, 5*time.Millisecond<<min(try, 6)) != nil {
			return fmt.Errorf("%w: %w", ErrUnavailable, errors.Join(ctx.Err(), err))
		}
	}
}

func inspect(ctx context.Context, store kv.Store, timeout time.Duration) (kv.Space, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	const remedy = "check --etcd-user and --etcd-password-file, or the name in --etcd-cert, and give that user"
	space, err := store.Space(ctx)
	if errors.Is(err, ErrDenied) {
		return space, fmt.Errorf("reading etcd's size: %w; %s the role root", err, remedy)
	} else if err != nil {
		return space, err
	}
	// etcd also checks the rights for a branch that is not taken.
	_, err = store.Txn(ctx, kv.Txn{Else: []kv.Op{kv.Prefix(keySpace).Count(), kv.Delete(keySpace)}})
	if errors.Is(err, ErrDenied) {
		return space, fmt.Errorf("%w; %s readwrite on the prefix %s", err, remedy, keySpace)
	}
	return space, err
}

func judge(space kv.Space) error {
	var minor int
	if _, err := fmt.Sscanf(space.Version, "3.%d", &minor); err == nil && minor < oldestMinor {
		return fmt.Errorf("etcd %s is too old: upgrade it to 3.%d or later", space.Version, oldestMinor)
	}
	if space.Spent {
		slog.Error("no host or janitor can join the cluster", "err", errNoSpace)
	}
	if space.Quota > 0 && space.Quota < advisedQuota {
		slog.Warn("new sandboxes are refused above a third of etcd's quota; for a large cluster raise its --quota-backend-bytes",
			"quota_mib", space.Quota>>20, "advised_mib", advisedQuota>>20)
	}
	return nil
}

// CheckEtcdFiles fails if a member's file is near the quota though much of it is free. The quota counts the file, which
// shrinks only in a defragmentation, and one member that reaches it stops all writes. Our own limits count the pages in use.
func (l *Ledger) CheckEtcdFiles(ctx context.Context) error {
	members, ok := l.conn.store.(kv.Cluster)
	if !ok {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, longestTry)
	defer cancel()
	spaces := members.EachSpace(ctx)
	for _, address := range slices.Sorted(maps.Keys(spaces)) {
		space := spaces[address]
		quota := cmp.Or(max(space.Quota, 0), stockQuota)
		if space.File > quota/6*5 && space.Used < quota/3*2 {
			return fmt.Errorf("the file of etcd's member %s takes %d MiB of its quota of %d MiB, though only %d are in use, and at the quota etcd refuses all writes; "+
				"run `etcdctl defrag` on one member at a time", address, space.File>>20, quota>>20, space.Used>>20)
		}
	}
	return nil
}
