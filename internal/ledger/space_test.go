package ledger

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// gauged is a store that is as full as a test says.
type gauged struct {
	kv.Store
	percent, asked atomic.Int64
}

func (g *gauged) Space(context.Context) (kv.Space, error) {
	g.asked.Add(1)
	return kv.Space{Quota: 100 << 20, Used: g.percent.Load() << 20}, nil
}

func TestEveryCommitIsHeldToEtcdsQuota(t *testing.T) {
	for _, percent := range []int64{10, 50, 90} {
		synctest.Test(t, func(t *testing.T) {
			etcd := &gauged{Store: kvtest.New()}
			f := setUpOn(t, etcd)
			s := f.fork(4, Sandbox{Incarnation: f.a.ID})
			wantErr(t, "a first try", f.Commit(f.ctx, Commit{Once: "once", Put: []Record{s[0]}}), nil)
			time.Sleep(time.Minute)
			asked := etcd.asked.Load()
			if time.Sleep(time.Minute); etcd.asked.Load() != asked {
				t.Error("an idle host keeps asking")
			}
			etcd.percent.Store(percent)
			_ = f.Space.CheckSpace()
			time.Sleep(time.Minute)

			commit := func(what string, refusedAbove int64, c Commit) {
				var want error
				if c.By = f.a; percent > refusedAbove {
					want = ErrFull
				}
				wantErr(t, what, f.Commit(f.ctx, c), want)
			}
			commit("a snapshot", 33, Commit{Holders: []Record{f.image}, Put: []Record{&Snapshot{ID: "s", Root: f.image.Root}}})
			commit("an image", 33, Commit{Holders: []Record{f.image}, Put: []Record{&Image{Name: "other", Root: f.image.Root}}})
			commit("an update", 66, Commit{Put: []Record{s[0]}})
			wantErr(t, "a second try", f.Commit(f.ctx, Commit{Once: "once", Put: []Record{s[0]}}), ErrRepeated)
			s[1].Incarnation, s[2].Failed, s[3].Destroyed = "", &api.Failure{}, true
			commit("a pause, a loss and a tombstone", 100, Commit{Put: []Record{s[1], s[2], s[3]}})
			commit("a deletion", 100, Commit{Delete: []Record{s[3]}})
			s[1].Incarnation, s[1].Epoch = f.a.ID, 2
			commit("a resume", 66, Commit{Put: []Record{s[1]}})

			etcd.percent.Store(0)
			time.Sleep(time.Minute)
			wantErr(t, "once there is room again", f.Space.CheckSpace(), nil)
			time.Sleep(time.Minute)
		})
	}
}
