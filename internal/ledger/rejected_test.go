package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// SG-1. The entries of a later label and of a tombstone have the same names inside a group and out of it.
func TestAMemberLeavesItsGroupWithItsOwnIndexEntries(t *testing.T) {
	f := setUp(t)
	label := map[string]string{"reward": "1"}
	s := f.fork(2, Sandbox{Incarnation: f.a.ID})
	wantErr(t, "the pause", errors.Join(f.putEach(f.a, pack.UploadID{}, s, func(s *Sandbox) { s.Incarnation = "" })...), nil)
	s[0].Update(&api.UpdateRequest{Labels: label})
	wantErr(t, "the update", f.put(nil, s[0]), nil)
	s[0].Claim(f.b.ID, "")
	wantErr(t, "a resume by itself", f.put(f.b, s[0]), nil)
	if found, _, err := f.ListSandboxes(f.ctx, label, "", 10); err != nil || !slices.Equal(ids(found), ids(s[:1])) {
		t.Errorf("its label finds %v, %v", found, err)
	}

	s = f.fork(2, Sandbox{Incarnation: f.a.ID})
	s = must(f.Destroy(f.ctx, ids(s)))
	wantErr(t, "a tombstone by itself", f.put(f.a, s[0]), nil)
	if n := f.count(tombstonePrefix); n != 2 {
		t.Errorf("%d tombstones are indexed", n)
	}
}

// picky is an etcd that rejects every transaction that writes one key.
type picky struct {
	kv.Store
	key atomic.Value
	// unanswered, if set, takes the first such transaction instead.
	unanswered atomic.Pointer[func(kv.Txn)]
}

func (p *picky) writes(op kv.Op) bool {
	return op.Kind != kv.KindGet && op.Key == p.key.Load() || op.Kind == kv.KindTxn && slices.ContainsFunc(op.Txn.Then, p.writes)
}

func (p *picky) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	if !p.writes(kv.Nest(txn)) {
		return p.Store.Txn(ctx, txn)
	}
	if take := p.unanswered.Swap(nil); take != nil {
		(*take)(txn)
		return kv.Result{}, context.DeadlineExceeded
	}
	return kv.Result{}, kv.ErrRejected
}

// SG-1. Strangers share a batch, and siblings a bundle.
func TestARejectedChangeFailsAlone(t *testing.T) {
	for _, firstTry := range []string{"rejected", "lost", "applied"} {
		t.Run(firstTry, func(t *testing.T) {
			etcd := &picky{Store: kvtest.New()}
			f := setUpOn(t, etcd)
			all := slices.Concat(f.fork(3, Sandbox{Incarnation: f.a.ID}), f.fork(1, Sandbox{Incarnation: f.a.ID}), f.fork(2, Sandbox{Incarnation: f.a.ID}))
			etcd.key.Store(tombstonePrefix + all[1].ID)
			if firstTry != "rejected" {
				etcd.unanswered.Store(new(func(txn kv.Txn) {
					if firstTry == "applied" {
						must(etcd.Store.Txn(f.ctx, txn))
					}
				}))
			}
			for i, err := range f.putEach(nil, pack.UploadID{}, all, func(s *Sandbox) { s.Destroyed = true }) {
				var want error
				if i == 1 && firstTry != "applied" {
					want = ErrInvalid
				}
				wantErr(t, fmt.Sprint("change ", i), err, want)
				if got := must(f.GetSandbox(f.ctx, all[i].ID)).Destroyed; got != (want == nil) {
					t.Errorf("change %d gave %v, and was applied: %v", i, err, got)
				}
			}
		})
	}
}

// SG-1.
func TestARecordThatCannotBeChangedStopsNoOthersExpiry(t *testing.T) {
	etcd := &picky{Store: kvtest.New()}
	f := setUpOn(t, etcd)
	all := slices.Concat(f.fork(1, Sandbox{Incarnation: f.a.ID, TTL: time.Second}), f.fork(1, Sandbox{Incarnation: f.a.ID, TTL: time.Minute}))
	snap := &Snapshot{ID: "s", Root: f.image.Root, Created: time.Now(), Expires: time.Now().Add(time.Minute)}
	wantErr(t, "the snapshot", f.Commit(f.ctx, Commit{Holders: []Record{f.image}, Put: []Record{snap}}), nil)
	etcd.key.Store(all[0].key())
	wantErr(t, "expiry", errors.Join(f.Expire(f.ctx, kvtest.At(time.Now().Add(time.Hour)), allOf), f.ExpireSnapshots(f.ctx, kvtest.At(time.Now().Add(time.Hour)))), ErrInvalid)
	_, err := f.GetSnapshot(f.ctx, snap.ID)
	if wantErr(t, "the snapshot afterwards", err, ErrNotFound); !must(f.GetSandbox(f.ctx, all[1].ID)).Destroyed {
		t.Error("the other sandbox has not expired")
	}
}

// SG-4.
func TestALostReplyIsSettledWithoutEtcdsHistory(t *testing.T) {
	f := setUp(t)
	fresh, stale := f.fork(1, Sandbox{Incarnation: f.a.ID})[0], f.fork(1, Sandbox{Incarnation: f.a.ID})[0]
	wantErr(t, "another's write", f.put(nil, new(*stale)), nil)
	f.etcd.onNextWrite(func(_ context.Context, txn kv.Txn) (kv.Result, error) {
		return kv.Result{}, errors.Join(f.CompactHistory(f.ctx, must(f.etcd.Store.Txn(f.ctx, txn)).Rev), context.DeadlineExceeded)
	})
	errs := f.putEach(f.a, pack.UploadID{}, []*Sandbox{fresh, stale}, func(s *Sandbox) { s.Incarnation = "" })
	wantErr(t, "the pause that landed", errs[0], nil)
	wantErr(t, "the one that was refused", errs[1], ErrConflict)

	for range 3 {
		wantErr(t, "tidying", f.otherProcess(t).Tidy(f.ctx, kvtest.At(time.Now().Add(2*laneLifetime))), nil)
	}
	if n := f.count(refusalPrefix); n > 0 {
		t.Errorf("%d refusals outlive their lanes", n)
	}
}
