package ledger

import (
	"errors"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func TestAnAbandonedForkLeavesNothingWhoeverComesFirst(t *testing.T) {
	f := setUp(t)
	f.conn.batchBytes = 4 << 10 // so that forks are pending for a while
	for i := range 40 {
		key := strconv.Itoa(i)
		var both sync.WaitGroup
		both.Go(func() {
			if _, _, err := f.Fork(f.ctx, key, f.image, like(1+i%2*60, Sandbox{})); err != nil && !errors.Is(err, errAborted) {
				t.Error(err)
			}
		})
		time.Sleep(time.Duration(i/2) * 100 * time.Microsecond)
		wantErr(t, "abandoning", f.AbandonFork(f.ctx, key), nil)
		if both.Wait(); f.count(sandboxPrefix)+f.count(pendingPrefix) > 0 {
			t.Fatalf("fork %d has left %d children", i, f.count(sandboxPrefix))
		}
	}
	wantErr(t, "tidying", f.Tidy(f.ctx, kvtest.At(time.Now())), nil)
	wantErr(t, "tidying later", f.Tidy(f.ctx, kvtest.At(time.Now().Add(2*ForkMemory))), nil)
	if left := f.count(familyPrefix); left > 0 {
		t.Errorf("%d keys are remembered for ever", left)
	}
}

func TestTheKeyOfACallIsRememberedAndThenForgotten(t *testing.T) {
	f := setUp(t)
	commit := func(name string) error {
		return f.Commit(f.ctx, Commit{Once: "once", Holders: []Record{f.image}, Put: []Record{&Image{Name: name, Root: f.image.Root}}})
	}
	wantErr(t, "the first", commit("first"), nil)
	wantErr(t, "tidying", f.Tidy(f.ctx, kvtest.At(time.Now().Add(KeyMemory/2))), nil)
	wantErr(t, "the repeat", commit("second"), ErrRepeated)
	wantErr(t, "tidying later", f.Tidy(f.ctx, kvtest.At(time.Now().Add(2*KeyMemory))), nil)
	if left := f.count(spentPrefix) + f.count(spentExpiryPrefix); left > 0 {
		t.Errorf("%d keys are remembered for ever", left)
	}
}
