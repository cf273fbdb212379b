package blob

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
)

// One slow disk lies behind every endpoint, and finishes the writes that their senders have given up.
func TestASlowDiskIsNotSentMuchTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writers, each, service = 24, 5, 500 * time.Millisecond
		es, p := &endpoints{all: []*endpoint{{}, {}, {}}}, newPace(200*time.Millisecond)
		disk := make(chan struct{}, 1)
		var sent atomic.Int64
		var all sync.WaitGroup
		put := func(ctx context.Context, _ *minio.Core) (struct{}, error) {
			sent.Add(1)
			done := make(chan struct{})
			all.Go(func() {
				disk <- struct{}{}
				time.Sleep(service)
				<-disk
				close(done)
			})
			select {
			case <-done:
				return struct{}{}, nil
			case <-ctx.Done():
				return struct{}{}, ctx.Err()
			}
		}
		for range writers {
			all.Go(func() {
				for range each {
					if _, err := call(t.Context(), es, p, 4<<20, put); err != nil {
						t.Error(err)
					}
				}
			})
		}
		all.Wait()
		if t.Logf("%d tries for %d packs", sent.Load(), writers*each); sent.Load() > writers*each*5/4 {
			t.Error("over a quarter more than were needed")
		}
	})
}
