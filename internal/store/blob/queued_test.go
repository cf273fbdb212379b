package blob

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
)

func answerAt(ctx context.Context, at time.Time) (struct{}, error) {
	select {
	case <-time.After(time.Until(at)):
	case <-ctx.Done():
	}
	return struct{}{}, ctx.Err()
}

// liveEndpoints returns n that answer a ping.
func liveEndpoints(n int) *endpoints {
	es := &endpoints{ping: func(context.Context, *minio.Core) bool { return true }}
	for range n {
		es.all = append(es.all, &endpoint{client: &minio.Core{}})
	}
	return es
}

// One disk of twelve is slow, and also serves the reads that their senders have given up.
func TestReadsDoNotDrownASlowDisk(t *testing.T) {
	const hosts, readers, disks, rounds = 2, 32, 12, 3
	const needed = hosts * readers * rounds
	for _, service := range []time.Duration{250 * time.Millisecond, 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			var sent, failed atomic.Int64
			began, free := time.Now(), time.Now()
			enqueue := func() time.Time {
				mu.Lock()
				defer mu.Unlock()
				sent.Add(1)
				free = time.Now().Add(max(time.Until(free), 0) + service)
				return free
			}
			var all sync.WaitGroup
			for range hosts {
				es, p := liveEndpoints(disks), newReadPace()
				for reader := range readers {
					all.Go(func() {
						for i := range disks * rounds {
							if _, err := call(t.Context(), es, p, 256<<10, func(ctx context.Context, _ *minio.Core) (struct{}, error) {
								if (reader+i)%disks == 0 {
									return answerAt(ctx, enqueue())
								}
								return answerAt(ctx, time.Now().Add(5*time.Millisecond))
							}); err != nil {
								failed.Add(1)
							}
						}
					})
				}
			}
			all.Wait()
			t.Logf("at %v each, %d reads took %d tries and %v, and %d failed", service, needed, sent.Load(), time.Since(began), failed.Load())
			if failed.Load() > 0 || sent.Load() > needed*7/2 {
				t.Error("the disk was drowned")
			}
		})
	}
}

// A read's first two tries are never answered.
func TestALostReadIsNotTakenForQueuedForLong(t *testing.T) {
	for name, test := range map[string]struct {
		endpoints         int
		answerFor, within time.Duration
	}{
		"behind a balancer":           {1, time.Hour, 3 * time.Second},
		"at silent endpoints":         {3, 0, 4 * time.Second},
		"at endpoints that go silent": {3, 10 * time.Second, 16 * time.Second},
		"at endpoints that answer":    {3, time.Hour, 35 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			es, began := liveEndpoints(test.endpoints), time.Now()
			es.ping = func(ctx context.Context, _ *minio.Core) bool {
				if time.Since(began) >= test.answerFor {
					<-ctx.Done()
				}
				return ctx.Err() == nil
			}
			var tries atomic.Int64
			_, err := call(t.Context(), es, newReadPace(), 0, func(ctx context.Context, _ *minio.Core) (struct{}, error) {
				if tries.Add(1) <= 2 {
					<-ctx.Done()
				}
				return struct{}{}, ctx.Err()
			})
			if took := time.Since(began); err != nil || took > test.within {
				t.Errorf("%s it ended after %v, with %v", name, took, err)
			}
			time.Sleep(time.Minute) // for the last ping
		})
	}
}

func TestOnlyTheStoreAnswersAPing(t *testing.T) {
	for page, want := range map[string]bool{"<Error><Code>NoSuchKey</Code></Error>": true, "<html>no backend</html>": false} {
		es := openHosts(t, gateway(t, nil, func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodGet {
				http.Error(w, page, http.StatusNotFound)
			}
			return true
		})).(*s3Store).endpoints
		if es.ping(t.Context(), es.all[0].client) != want {
			t.Errorf("%s counts as an answer: %v", page, !want)
		}
	}
}
