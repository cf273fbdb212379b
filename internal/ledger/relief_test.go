package ledger

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// silting is an etcd of 1 MiB whose records take a third, and whose history is all that is written between compactions.
type silting struct {
	kv.Store
	history, most atomic.Int64
}

const siltingQuota = 1 << 20

func putBytes(ops []kv.Op) (bytes int64) {
	for _, op := range ops {
		if op.Kind == kv.KindTxn {
			bytes += putBytes(op.Txn.Then)
		} else if op.Kind != kv.KindGet {
			bytes += int64(len(op.Key) + len(op.Value))
		}
	}
	return bytes
}

func (s *silting) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	time.Sleep(5 * time.Millisecond)
	s.most.Store(max(s.most.Load(), s.history.Add(putBytes(txn.Then))))
	return s.Store.Txn(ctx, txn)
}

func (s *silting) Compact(context.Context, int64) error {
	s.history.Store(0)
	return nil
}

func (s *silting) Space(context.Context) (kv.Space, error) {
	return kv.Space{Quota: siltingQuota, Used: siltingQuota/3 + s.history.Load()}, nil
}

// swappedSpace lets a test fill a store before it is measured.
type swappedSpace struct {
	kv.Store
	now atomic.Pointer[silting]
}

func (s *swappedSpace) current() kv.Store {
	if now := s.now.Load(); now != nil {
		return now
	}
	return s.Store
}

func (s *swappedSpace) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	return s.current().Txn(ctx, txn)
}
func (s *swappedSpace) Compact(ctx context.Context, rev int64) error {
	return s.current().Compact(ctx, rev)
}
func (s *swappedSpace) Space(ctx context.Context) (kv.Space, error) { return s.current().Space(ctx) }

// silted returns a cluster with paused siblings, whose etcd is from now on a silting one.
func silted(t *testing.T, groups int) (*fixture, *silting, []*Sandbox) {
	store := &swappedSpace{Store: kvtest.New()}
	f := setUpOn(t, store)
	var all []*Sandbox
	for range groups {
		var commits []Commit
		upload := must(f.Uploads.OpenUpload(f.ctx, f.a))
		for _, s := range must(f.GetSandboxes(f.ctx, ids(f.fork(GroupSize, Sandbox{Incarnation: f.a.ID})))) {
			s.Incarnation, s.Root, s.Saved = "", rootIn(upload), &api.Saved{Digest: DeriveID(s.ID) + DeriveID(s.ID, "more")}
			commits, all = append(commits, Commit{By: f.a, Upload: upload, Put: []Record{s}}), append(all, s)
		}
		wantErr(t, "pausing", unlessConflict(f.CommitEach(f.ctx, commits)), nil)
	}
	time.Sleep(time.Minute)
	store.now.Store(&silting{Store: store.Store})
	t.Cleanup(func() { f.Close(); time.Sleep(time.Minute) })
	return f, store.now.Load(), all
}

// OPR-4: each wrote its whole group again, and nothing counted that.
func TestDestroyingSiblingsOneByOneFitsEtcdsQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, etcd, all := silted(t, 40)
		ctx, stop := context.WithCancel(f.ctx)
		defer stop()
		go func() {
			for relieve := f.Space.Reliever(); sleep(ctx, time.Second) == nil; {
				_ = relieve(ctx)
			}
		}()
		for _, s := range all {
			must(f.Destroy(f.ctx, []string{s.ID}))
		}
		if most := siltingQuota/3 + etcd.most.Load(); most > siltingQuota || most < siltingQuota/4*3 {
			t.Errorf("etcd has held %d%% of its quota", 100*most/siltingQuota)
		}
	})
}

// OPR-6: it wrote every record again, on top of the history in the backup.
func TestARestoreFitsEtcdsQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, etcd, _ := silted(t, 40)
		etcd.history.Store(siltingQuota/3*2 - 16<<10)
		wantErr(t, "the restore", f.Guard.DeclareRestore(f.ctx, ""), nil)
		if most := siltingQuota/3 + etcd.most.Load(); most > siltingQuota {
			t.Errorf("etcd has held %d%% of its quota", 100*most/siltingQuota)
		}
	})
}

// OPR-2, OPR-3: what a commit may use follows from what it does to the records' size, and from what refusing it would lose.
func TestGrowthIsRefusedAsNewRecordsAreAndASalvageNever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := &gauged{Store: kvtest.New()}
		f := setUpOn(t, etcd)
		s := f.fork(2, Sandbox{Incarnation: f.a.ID})
		s[1].Failed = &api.Failure{Salvage: &api.Salvage{By: string(f.a.ID)}}
		wantErr(t, "a loss", f.put(f.a, s[1]), nil)
		fill := func(percent int64) {
			etcd.percent.Store(percent)
			_ = f.Space.CheckSpace()
			time.Sleep(time.Minute)
		}
		fill(40)
		wantErr(t, "a periodic save", f.Space.CheckPeriodicSave(), nil)
		s[0].Spec = &api.Spec{Workdir: "/short"}
		wantErr(t, "a small update", f.put(f.a, s[0]), nil)
		s[0].Spec = &api.Spec{Workdir: strings.Repeat("/long", 1000)}
		wantErr(t, "a large one", f.put(f.a, s[0]), ErrFull)
		fill(90)
		s[1].NoteSalvage(&api.Salvage{}, snapshot.Root{})
		wantErr(t, "the end of a salvage", f.put(f.a, s[1]), nil)
		fill(0)
	})
}

// OPR-1: it restored with no new era, so old handles went on from older state.
func TestABackupFromBeforeATakeOverShowsItsRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := setUpOn(t, kvtest.New())
		store, _ := f.copies(t)
		wantErr(t, "the first restore", f.Guard.DeclareRestore(f.ctx, ""), nil)
		backedUp := must(f.Guard.GetStoreMark(f.ctx))
		f.putMarks(t, store, backedUp.BackupMarks()...)
		if now := must(f.otherProcess(t).Guard.CheckMarks(f.ctx, store)); now.Era() <= backedUp.Era()+1 {
			t.Errorf("the era was %d, and is %d", backedUp.Era(), now.Era())
		}
	})
}
