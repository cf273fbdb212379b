package ledger

import (
	"testing"

	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func TestACopyIsClaimedOnlyWhileItIsFresh(t *testing.T) {
	for _, siblings := range []int{1, 16} {
		f := setUpOn(t, kvtest.New())
		members, forked := f.NewMembers(), ids(f.fork(siblings, Sandbox{}))
		wantErr(t, "view", members.Refresh(f.ctx), nil)
		read := must(f.GetSandboxes(f.ctx, forked))
		later := must(f.Register(f.ctx, Member{Name: "later", Role: Host}))
		wantErr(t, "view", members.Refresh(f.ctx), nil)
		if members.CopiesFor(later.ID, read) != nil || members.CopiesFor("unknown", read) != nil {
			t.Error("a host that may have come after a restore gets records from before it")
		}
		copies := members.CopiesFor(f.a.ID, read)
		if len(copies) != 1 || len(PausedIn(copies)) != siblings {
			t.Fatalf("%d copies have %d of %d records", len(copies), len(PausedIn(copies)), siblings)
		}
		wantErr(t, "first claim", f.claim(f.a, PausedIn(copies)...), nil)
		wantErr(t, "second claim", f.claim(f.b, PausedIn(members.CopiesFor(f.b.ID, read))...), ErrConflict)
		if owned := must(f.OwnedBy(f.ctx, f.a.ID)); len(owned) != siblings {
			t.Errorf("the first host has %v", owned)
		}
	}
}
