package blob

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/forkyard/forkyard/internal/bubble"
)

// A busyDisk serves requests in order, and also those that were given up.
type busyDisk struct {
	mu     sync.Mutex
	freeAt time.Time
}

func (d *busyDisk) serve(ctx context.Context, work time.Duration) (bool, error) {
	d.mu.Lock()
	wait := max(time.Until(d.freeAt), 0) + work
	d.freeAt = time.Now().Add(wait)
	d.mu.Unlock()
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return true, ctx.Err()
}

// LD-1: two hosts keep 64 s of work in one disk's queue.
func TestABusyStoreIsWaitedForAndNotAskedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		endpoints int
		newPace   func() *pace
		backlog   time.Duration // of other hosts' work
	}{
		"reads":                    {1, newReadPace, 0},
		"reads behind others' own": {3, newReadPace, 40 * time.Second},
		"writes":                   {1, func() *pace { return newPace(200 * time.Millisecond) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				const hosts, slots, each = 2, 32, 8
				disk := &busyDisk{freeAt: time.Now().Add(test.backlog)}
				var sent atomic.Int64
				knock := func(ctx context.Context, _ *minio.Core) { disk.serve(ctx, 10*time.Millisecond) }
				try := func(ctx context.Context, _ *minio.Core) (bool, error) {
					sent.Add(1)
					return disk.serve(ctx, time.Second)
				}
				var all sync.WaitGroup
				for range hosts {
					es, p := &endpoints{all: []*endpoint{{}, {}, {}}[:test.endpoints]}, test.newPace()
					for range slots {
						all.Go(func() {
							for range each {
								if _, err := callKnocking(t.Context(), es, p, 1<<20, knock, try); err != nil {
									t.Error(err)
									return
								}
							}
						})
					}
				}
				all.Wait()
				if t.Logf("%d tries for %d calls", sent.Load(), hosts*slots*each); sent.Load() > hosts*slots*each*5/4 {
					t.Error("over a quarter more than were needed")
				}
			})
		})
	}
}

// LD-1, J-3: the queue is longer than any limit on silence, and moves. One request is never answered.
func TestOnlySilenceEndsACall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		es, p, disk := &endpoints{all: []*endpoint{{}}}, newReadPace(), new(busyDisk)
		try := func(ctx context.Context, _ *minio.Core) (bool, error) { return disk.serve(ctx, 8*time.Second) }
		var all sync.WaitGroup
		for i := range 32 {
			ctx := t.Context()
			if time.Sleep(time.Microsecond); i == 31 {
				ctx = asProbe(ctx)
			}
			all.Go(func() {
				if _, err := call(ctx, es, p, 1, try); err != nil {
					t.Errorf("call %d: %v", i, err)
				}
			})
		}
		all.Wait()

		others, stop := context.WithCancel(t.Context())
		all.Go(func() {
			for others.Err() == nil {
				call(others, es, p, 1, func(ctx context.Context, _ *minio.Core) (bool, error) { return new(busyDisk).serve(ctx, 3*time.Second) })
			}
		})
		for ctx, limit := range map[context.Context]time.Duration{t.Context(): CallTimeout, asProbe(t.Context()): ProbeTimeout} {
			began := time.Now()
			_, err := call(ctx, es, p, 1, func(ctx context.Context, _ *minio.Core) (bool, error) { return new(busyDisk).serve(ctx, time.Hour) })
			if took := time.Since(began); !errors.Is(err, context.DeadlineExceeded) || took < limit || took > limit+6*time.Second {
				t.Errorf("a call that was passed over ended after %v, with %v", took, err)
			}
		}
		stop()
		all.Wait()
	})
}
