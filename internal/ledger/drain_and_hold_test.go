package ledger

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// filling is a store that counts all that was ever put, as etcd does until its history is compacted.
type filling struct {
	kv.Store
	used atomic.Int64
}

const fillingQuota = 16 << 20

func (f *filling) Space(context.Context) (kv.Space, error) {
	return kv.Space{Quota: fillingQuota, Used: f.used.Load()}, nil
}

func (f *filling) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	for _, op := range txn.Then {
		for i := 0; op.Txn != nil && i < len(op.Txn.Then); i++ {
			f.used.Add(int64(len(op.Txn.Then[i].Value)))
		}
	}
	return f.Store.Txn(ctx, txn)
}

// RK-4.
func TestADrainAndAHoldFitEtcdsQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := &filling{Store: kvtest.New()}
		f := setUpOn(t, etcd)
		var all []*Sandbox
		for ; ; time.Sleep(2 * time.Second) {
			children, _, err := f.Fork(f.ctx, randomName(), f.image, like(1, Sandbox{Incarnation: f.a.ID, Spec: &api.Spec{Workdir: strings.Repeat("x", 30000)}}))
			if errors.Is(err, ErrFull) {
				break
			}
			all = append(all, must(children, err)...)
		}
		for _, step := range []func(*Sandbox){(*Sandbox).RestartTTL, func(s *Sandbox) { s.Pause("", true, false) }, func(s *Sandbox) { s.Pause("", false, true) }} {
			f.putEach(f.a, pack.UploadID{}, must(f.GetSandboxes(f.ctx, ids(all))), step)
			time.Sleep(2 * time.Second)
		}
		if used := etcd.used.Load(); used > fillingQuota {
			t.Errorf("etcd is past its quota, with %d MiB", used>>20)
		}
	})
}
