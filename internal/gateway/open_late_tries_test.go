//go:build known

package gateway

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// deleteTwice makes a call, and delivers it again once the name has been given anew and that long has passed.
func deleteTwice(t *testing.T, key string, later time.Duration) {
	y, ctx := newYard(t), t.Context()
	y.save(&ledger.Snapshot{ID: "s"})
	for range 2 {
		must(y.Yard.NameImage(ctx, &api.NameImageRequest{Name: "image", Snapshot: "s"}))
		must(0, y.ledger.Tidy(ctx, kvtest.At(time.Now().Add(later))))
		must(y.Yard.DeleteImage(ctx, &api.GetRequest{Id: "image", Key: key}))
	}
	if _, err := y.ledger.GetImage(ctx, "image"); err != nil {
		t.Error("the late try has deleted the newer image")
	}
}

func TestATryThatAProxyHasHeldForAnHourDoesNothing(t *testing.T) {
	if knownbug.Shows(t, "CO-1", `has deleted the newer image`) {
		return
	}
	deleteTwice(t, "key", time.Hour)
}

func TestALateTryWithoutAKeyDoesNothing(t *testing.T) {
	if knownbug.Shows(t, "CO-1", `has deleted the newer image`) {
		return
	}
	deleteTwice(t, "", 0)
}
