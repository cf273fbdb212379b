package janitor

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// runJudging runs a janitor that judges its start.
func runJudging(ctx context.Context, t *testing.T, name string, etcd kv.Store, store blob.Store) *Janitor {
	j := newJanitor(t, etcd, store)
	j.config.Self.Name = name
	j.start.judged.Store(false)
	go j.Run(ctx)
	t.Cleanup(func() { time.Sleep(time.Minute) })
	return j
}

// startJudging also gives it the time for that.
func startJudging(ctx context.Context, t *testing.T, name string, etcd kv.Store, store blob.Store) *Janitor {
	j := runJudging(ctx, t, name, etcd, store)
	time.Sleep(20 * time.Second)
	return j
}

func wantProblem(t *testing.T, j *Janitor, want error) {
	t.Helper()
	if err := j.Healthy(); err == nil || !strings.Contains(err.Error(), api.FailureOf(want).Message) {
		t.Errorf("its health is %v", err)
	}
}

// OT-1.
func TestAColdStartDeletesNothingUntilTheTakeOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		etcd, store, ctx := kvtest.New(), newBucket(), t.Context()
		y := newYard(t, etcd, store)
		needed := y.snapshot("needed", y.image, map[string][]byte{"file": noise(1, 10<<10)})
		y.settle()
		packs := store.names(pack.Prefix)

		copied := etcd.Backup()
		first, stop := context.WithCancel(ctx)
		j := startJudging(first, t, "first", copied, store)
		check(t, j.ledger.Commit(ctx, ledger.Commit{Delete: []ledger.Record{needed}}))
		// The second starts beside a running janitor, and `gc --release` is for another lock.
		j = startJudging(ctx, t, "second", copied, store)
		stop()
		check(t, j.ledger.HoldCollection(ctx, false, ""))
		must(j.Fsck(ctx, &api.FsckRequest{}))
		time.Sleep(2 * compactInterval)
		if _, err := j.Collect(ctx, nil); !errors.Is(err, errColdStart) || !slices.Equal(packs, store.names(pack.Prefix)) {
			t.Fatalf("a collection gives %v, and the packs go from %v to %v", err, packs, store.names(pack.Prefix))
		}
		wantProblem(t, j, errColdStart)

		must(j.Fsck(ctx, &api.FsckRequest{TakeOver: true}))
		if must(j.Collect(ctx, nil)).DeletedPacks == 0 {
			t.Error("nothing is collected after the take-over")
		}
		check(t, j.Healthy())
	})
}

// Two janitors judge one start, and the take-over goes to the one that finishes first.
func TestASlowerJanitorDoesNotUndoTheTakeOver(t *testing.T) {
	for _, behind := range []time.Duration{time.Millisecond, 100 * time.Millisecond, time.Second, 5 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			etcd, store, ctx := kvtest.New(), newBucket(), t.Context()
			newYard(t, etcd, store).settle()
			etcd = etcd.Backup()
			first := runJudging(ctx, t, "first", etcd, store)
			time.Sleep(behind)
			second := runJudging(ctx, t, "second", etcd, store)
			must(first.Fsck(ctx, &api.FsckRequest{TakeOver: true}))
			time.Sleep(time.Minute)
			if _, err := second.Collect(ctx, nil); err != nil {
				t.Errorf("with the second janitor %v behind: %v", behind, err)
			}
		})
	}
}

func TestJanitorsThatRestartInTurnLockNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		etcd, store, stopLast := kvtest.New(), newBucket(), func() {}
		for _, name := range []string{"a", "b", "a", "b"} {
			life, stop := context.WithCancel(t.Context())
			j := startJudging(life, t, name, etcd, store)
			stopLast()
			stopLast = stop
			must(j.Collect(life, nil))
			check(t, j.Healthy())
		}
		stopLast()
	})
}

// OT-1. The real janitor raises no mark in that time, as its etcd is silent or its own last mark is too recent.
func TestAFreshCopyOfARunningClusterPutsNoMark(t *testing.T) {
	for _, outage := range []time.Duration{0, time.Minute} {
		bubble.Test(t, func(t *testing.T) {
			etcd, store, ctx := kvtest.New(), newBucket(), t.Context()
			from := time.Now().Add(20 * time.Second)
			original := startJudging(ctx, t, "real", away{etcd, from, from.Add(outage)}, store)
			drill := startJudging(ctx, t, "drill", etcd.Backup(), store)
			if _, err := drill.Fsck(ctx, &api.FsckRequest{TakeOver: true}); err == nil {
				t.Error("the copy has taken the store over")
			}
			// A host that starts in the copy asks for a mark.
			asking, cancel := context.WithTimeout(ctx, 2*time.Minute)
			defer cancel()
			if drill.ledger.Guard.ProveStore(asking, store) == nil {
				t.Error("the copy may save")
			}
			time.Sleep(2 * time.Minute)
			must(original.Collect(ctx, nil))
			if era := must(original.ledger.Guard.GetStoreMark(ctx)).Era(); era != 0 {
				t.Error("the real cluster has declared a restore")
			}
		})
	}
}
