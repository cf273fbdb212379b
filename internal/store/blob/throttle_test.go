package blob

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/time/rate"

	"github.com/forkyard/forkyard/internal/bubble"
)

// A limitedStore is 30 ms away, and refuses what allow does not let through.
type limitedStore struct {
	allow    func() bool
	refusals atomic.Int64
}

// read makes a host's readers read so often each, and returns how long that took.
func (s *limitedStore) read(ctx context.Context, t *testing.T, p *pace, readers, times int) time.Duration {
	es, began := &endpoints{all: []*endpoint{{}}}, time.Now()
	var all sync.WaitGroup
	for range readers {
		all.Go(func() {
			for range times {
				_, err := call(ctx, es, p, 0, func(context.Context, *minio.Core) (bool, error) {
					if time.Sleep(30 * time.Millisecond); s.allow() {
						return true, nil
					}
					s.refusals.Add(1)
					return false, minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
				})
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()
	return time.Since(began)
}

func TestHostsSlowDownToWhatTheStoreAllows(t *testing.T) {
	for _, c := range []struct{ hosts, perSecond int }{{1, 14}, {1, 300}, {20, 280}} {
		bubble.Test(t, func(t *testing.T) {
			defer time.Sleep(2 * throttleIdle)
			const readers, times = 64, 10
			store, began := &limitedStore{allow: rate.NewLimiter(rate.Limit(c.perSecond), c.perSecond/4).Allow}, time.Now()
			var hosts sync.WaitGroup
			for range c.hosts {
				hosts.Go(func() { store.read(t.Context(), t, newReadPace(), readers, times) })
			}
			hosts.Wait()
			answers := float64(c.hosts * readers * times)
			refused, used := float64(store.refusals.Load())/answers, answers/time.Since(began).Seconds()/float64(c.perSecond)
			if t.Logf("%+v: %.2f refusals for each answer, at %.2f of the store's rate", c, refused, used); refused > 0.5 || used < 0.75 {
				t.Fail()
			}
		})
	}
}

func TestAReaderThatWaitsGoesBeforeReadsAhead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		store, p := &limitedStore{allow: rate.NewLimiter(20, 5).Allow}, newReadPace()
		go store.read(Optional(t.Context()), t, p, 500, 1)
		time.Sleep(3 * time.Second)
		if took := (&limitedStore{allow: func() bool { return true }}).read(t.Context(), t, p, 1, 1); took > time.Second/2 {
			t.Errorf("it waited %v", took)
		}
	})
}

func TestTheThrottleIsLiftedSoonAfterAnOutage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * throttleIdle)
		const outage = 30 * time.Second
		began := time.Now()
		store := &limitedStore{allow: func() bool { return time.Since(began) > outage }}
		late := store.read(t.Context(), t, newReadPace(), 1000, 1) - outage
		if t.Logf("the last read came %v after its end", late); late > maxBackoff+time.Second/2 {
			t.Fail()
		}
	})
}
