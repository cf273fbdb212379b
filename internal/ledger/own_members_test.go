package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// A restore test is repeated with a newer backup, while its gateway or janitor keeps running.
func TestANewerBackupsHostsAreNotTakenToRenewHere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, memory := t.Context(), kvtest.New()
		original := must(OpenStore(ctx, memory))
		defer original.Close()
		host := must(original.Register(ctx, Member{Name: "real", Role: Host}))
		etcd := kvtest.NewSwappable(memory.Backup())
		drill := must(OpenStore(ctx, etcd))
		defer drill.Close()
		members := drill.NewMembers()
		want := func(renews bool) {
			t.Helper()
			wantErr(t, "refresh", members.Refresh(ctx), nil)
			for _, s := range members.List() {
				if s.RenewsHere != renews {
					t.Errorf("RenewsHere of %s is %v", s.Name, s.RenewsHere)
				}
			}
		}
		for range 3 {
			want(false)
			want(false)
			time.Sleep(ShortTerm)
			wantErr(t, "renewal", original.Renew(ctx, host, nil), nil)
			etcd.Store(memory.Backup())
		}
		want(false)
		// However slow etcd is, a member that does renew here is found.
		time.Sleep(ShortTerm)
		wantErr(t, "renewal", drill.Renew(ctx, host, nil), nil)
		want(true)
	})
}
