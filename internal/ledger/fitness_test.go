package ledger

import (
	"context"
	"errors"
	"testing"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// lateDenial is an etcd that denies every transaction, but is too late with the first.
type lateDenial struct {
	kv.Store
	asked bool
}

func (d *lateDenial) Txn(context.Context, kv.Txn) (kv.Result, error) {
	if !d.asked {
		d.asked = true
		return kv.Result{}, context.DeadlineExceeded
	}
	return kv.Result{}, kv.ErrDenied
}

func TestACheckOfRightsThatTimesOutHasNotPassed(t *testing.T) {
	if err := checkFitness(t.Context(), &lateDenial{Store: kvtest.New()}); !errors.Is(err, ErrDenied) {
		t.Fatalf("got %v, want a denial", err)
	}
}
