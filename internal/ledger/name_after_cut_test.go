package ledger_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func TestAHostThatWasCutOffDoesNotShareItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		ctx := t.Context()
		l, err := ledger.OpenStore(ctx, kvtest.New())
		must(err)
		defer l.Close()
		first, err := l.Register(ctx, ledger.Member{Name: "twin", Role: ledger.Host, Address: "a:1"})
		must(err)

		// The first does not renew for as long as the second watches it.
		newcomer := ledger.Member{Name: "twin", Role: ledger.Host, Address: "b:1"}
		checked, err := l.CheckName(ctx, newcomer)
		must(err)
		second, err := l.Register(ctx, newcomer)
		must(err)
		must(l.ConfirmName(ctx, second, checked))
		if errors.Join(l.Renew(ctx, first, nil), l.Renew(ctx, second, nil)) == nil {
			t.Error("two hosts of one name both renew")
		}
	})
}
