package ledger_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func TestTwoLiveHostsCannotShareAName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		want := func(what string, got, want error) {
			t.Helper()
			if !errors.Is(got, want) {
				t.Fatalf("%s: got %v, want %v", what, got, want)
			}
		}
		ctx := t.Context()
		l, err := ledger.OpenStore(ctx, kvtest.New())
		want("opening", err, nil)
		defer l.Close()
		at := func(address string) ledger.Member {
			return ledger.Member{Name: "twin", Role: ledger.Host, Address: address}
		}

		// Two start at the same moment, and the first to register keeps the name.
		checked, err := l.CheckName(ctx, at("a:1"))
		want("a free name", err, nil)
		first, err := l.Register(ctx, at("a:1"))
		want("registering", err, nil)
		second, err := l.Register(ctx, at("b:1"))
		want("registering", err, nil)
		want("the first", l.ConfirmName(ctx, first, checked), nil)
		want("the second", l.ConfirmName(ctx, second, checked), ledger.ErrNameTaken)
		want("the second's renewal", l.Renew(ctx, second, nil), ledger.ErrDead)

		living, crash := context.WithCancel(ctx)
		go l.KeepRenewing(living, first, func() (*api.Load, func(error)) { return nil, func(error) {} })
		_, err = l.CheckName(ctx, at("b:1"))
		want("beside a live host", err, ledger.ErrNameTaken)

		crash()
		checked, err = l.CheckName(ctx, at("b:1"))
		want("after its crash", err, nil)
		successor, err := l.Register(ctx, at("b:1"))
		want("registering", err, nil)
		want("its successor", l.ConfirmName(ctx, successor, checked), nil)
	})
}
