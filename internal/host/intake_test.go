package host

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/api"
)

func TestAHostTakesInOnlyTheBatchesThatKeepItBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in, ctx := newIntake(10), t.Context()
		own, others := &api.HostBatch{MayLeave: true}, &api.HostBatch{MayLeave: true, UnlessBehind: true}
		var leaves []func()
		for leave := in.enter(ctx, others, 1); leave != nil; leave = in.enter(ctx, others, 1) {
			leaves = append(leaves, leave)
		}
		if len(leaves) != spareBatches*10+1 {
			t.Errorf("it took over %d sandboxes", len(leaves))
		}
		for _, leave := range leaves {
			leave()
		}

		leaves = nil
		for range intakeBatches {
			leaves = append(leaves, in.enter(ctx, own, 16))
		}
		began := time.Now()
		if in.enter(ctx, own, 16) != nil || time.Since(began) != intakePatience {
			t.Errorf("a batch too many did not go back, or did so after %v", time.Since(began))
		}
		if in.enter(ctx, &api.HostBatch{}, 16) == nil {
			t.Error("a batch went back that no other host may take")
		}
		time.AfterFunc(time.Second, leaves[0])
		if in.enter(ctx, own, 16) == nil {
			t.Error("a batch did not take the place of one that had started")
		}
	})
}
