package sandbox

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// fillTo lowers a host's capacity until its sandboxes use that share of it.
func (y *yard) fillTo(t *testing.T, share float64) {
	used, err := y.cfg.Ceiling.Memory()
	check(t, err)
	y.LimitMemory(uint64(float64(used.Private) / share))
}

func holdShared(mib int) string {
	return fmt.Sprintf("import os\nlarge = os.memfd_create('large')\nfor _ in range(%d): os.write(large, b'x' * (1 << 20))", mib)
}

func TestRoomForTrials(t *testing.T) {
	y := newYard(t)
	t.Run("IsKeptOnAFullHost", func(t *testing.T) {
		y := y.another(t, 1<<30, Config{})
		y.create(t, nil).serve(holdShared(400))
		var boxes []box
		for range 4 {
			b := y.create(t, nil)
			b.serve("")
			boxes = append(boxes, b)
		}
		y.fillTo(t, releaseBelow)
		var all sync.WaitGroup
		for _, b := range boxes {
			all.Go(func() {
				c, err := b.Snapshot(t.Context())
				for api.KindOf(err) == api.Refused { // the others' trials were slow
					c, err = b.Snapshot(t.Context())
				}
				if err != nil {
					t.Error(err)
					return
				}
				defer c.Release()
				if c.Trial != Restored {
					t.Errorf("its trial ended as %s", c.Trial)
				}
			})
		}
		all.Wait()
	})
	// Meanwhile a rollback holds one of the slots that starts need.
	t.Run("IsNotQueuedForByARollback", func(t *testing.T) {
		y := y.another(t, 1<<30, Config{})
		b := y.create(t, nil)
		c, err := b.Snapshot(t.Context())
		check(t, err)
		defer c.Release()
		y.trialBytes.Add(1 << 30)
		ctx, cancel := context.WithTimeout(t.Context(), snapshotQueue/2)
		defer cancel()
		wantKind(t, y.TryRollback(ctx, c.Root, nil), api.Refused) // RK-1
		y.trialBytes.Add(-1 << 30)
		check(t, y.TryRollback(t.Context(), c.Root, nil))
	})
	t.Run("ThatNeighboursHaveIsWaitedFor", func(t *testing.T) {
		y := y.another(t, 1<<30, Config{})
		neighbour, b := y.create(t, nil), y.create(t, nil)
		neighbour.serve(holdShared(300))
		b.serve(holdShared(64))
		y.fillTo(t, 0.8)
		_, err := b.Snapshot(t.Context())
		wantKind(t, err, api.Refused)
		_, err = b.Stop(t.Context())
		wantKind(t, err, api.Refused)
		equal(t, b.Parked(), false)

		// A pause that is alone has no later chance.
		alone, done, err := y.Alone(t.Context())
		check(t, err)
		c, err := b.Stop(alone)
		done()
		check(t, err)
		c.Release()
		equal(t, c.Trial, NoRoom)
		b.Continue()
		equal(t, b.ask("os.fstat(large).st_size >> 20"), "64")

		neighbour.Destroy()
		eventually(t, "the neighbour has been freed", func() bool { return len(y.list()) == 1 })
		wantTrial(t, b.Snapshot, Restored)
	})
}
