package janitor

import (
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// OW-9. The restored cluster's own janitors see the claim too.
func TestAFullStoreIsTakenOverOnlyFromAClusterThatHasGone(t *testing.T) {
	for _, original := range []string{"gone", "running", "running without its etcd"} {
		t.Run(original, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, etcd, store := t.Context(), kvtest.New(), newBucket()
				t.Cleanup(func() { time.Sleep(time.Minute) })
				y := newYard(t, etcd, store)
				backup := etcd.Backup()
				y.settle()
				full, way := &brimming{bucket: store, full: true}, &link{Store: etcd}
				if original != "gone" {
					go newJanitor(t, way, full).Run(ctx)
				}
				restored := newJanitor(t, backup, full)
				go restored.Run(ctx)
				time.Sleep(20 * time.Second)
				way.cut.Store(original == "running without its etcd")
				_, err := restored.Fsck(ctx, &api.FsckRequest{TakeOver: true})
				if original == "gone" {
					check(t, err)
					must(restored.Collect(ctx, nil))
				} else if err == nil || !strings.Contains(err.Error(), "is still using the store") {
					t.Errorf("the take-over gives %v", err)
				}
			})
		})
	}
}
