package blob

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/time/rate"

	"github.com/forkyard/forkyard/internal/bubble"
)

// A cloud is 30 ms away, and refuses what is over the rates that its provider documents for a new bucket.
type cloud struct {
	writes, reads     *rate.Limiter
	answers, refusals atomic.Int64
}

// A cloudsHost makes requests as a host's store does, with its own throttles.
type cloudsHost struct {
	*cloud
	t     *testing.T
	store *s3Store
}

func (h cloudsHost) request(p *pace, limit *rate.Limiter, times int) {
	for range times {
		_, err := call(h.t.Context(), h.store.endpoints, p, 0, func(context.Context, *minio.Core) (bool, error) {
			time.Sleep(30 * time.Millisecond)
			if limit.Allow() {
				h.answers.Add(1)
				return true, nil
			}
			h.refusals.Add(1)
			return false, minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}
		})
		if err != nil {
			h.t.Error(err)
		}
	}
}

// A host's 750 light sandboxes pause in 24 groups, and resume in 47 batches. A batch's requests are those that scripts/slice.py
// counts on a real host, and a group's are from the code, with one endpoint. Here hosts need no time of their own, so they ask faster than any can.
var preemption = []struct {
	name                         string
	parts, atOnce, writes, reads int
}{
	{"pause", 24, 6, 4, 4},    // two packs, a witness and its deletion; the guard
	{"resume", 47, 16, 2, 10}, // a witness and its deletion; whole packs, and files
}

var wholePreemption = flag.Bool("whole-preemption", false, "simulate all of a preemption, and not an eighth; it takes two minutes")

func TestAPreemptionKeepsToACloudsLimits(t *testing.T) {
	for _, c := range []struct {
		name                 string
		hosts, writes, reads int
	}{{"S3", 400, 3500, 5500}, {"GCS", 400, 1000, 5000}, {"S3", 1000, 3500, 5500}, {"GCS", 1000, 1000, 5000}} {
		for _, phase := range preemption {
			slack := 2.0
			if !*wholePreemption { // the slowest host then counts for more
				phase.parts, slack = phase.parts/8, 5
			}
			t.Run(fmt.Sprint(c.name, " ", c.hosts, " ", phase.name), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					defer time.Sleep(time.Minute) // for the throttles to be lifted
					store := &cloud{writes: rate.NewLimiter(rate.Limit(c.writes), c.writes/4), reads: rate.NewLimiter(rate.Limit(c.reads), c.reads/4)}
					began := time.Now()
					var all sync.WaitGroup
					for range c.hosts {
						h := cloudsHost{store, t, &s3Store{endpoints: &endpoints{all: []*endpoint{{}}}, reads: newPace(time.Hour), other: newPace(time.Hour)}}
						Share(h.store, c.hosts)
						var next atomic.Int64
						for range phase.atOnce {
							all.Go(func() {
								time.Sleep(rand.N(time.Second))
								for next.Add(1) <= int64(phase.parts) {
									h.request(h.store.reads, h.reads, phase.reads)
									h.request(h.store.other, h.writes, phase.writes)
								}
							})
						}
					}
					all.Wait()
					least := float64(c.hosts*phase.parts) * max(float64(phase.writes)/float64(c.writes), float64(phase.reads)/float64(c.reads))
					took, refused := time.Since(began).Seconds(), float64(store.refusals.Load())/float64(store.answers.Load())
					if t.Logf("%.0f s, where the limits need %.0f; %.2f refusals for each answer", took, least, refused); took > slack*least+5 || refused > 0.5 {
						t.Fail()
					}
				})
			})
		}
	}
}

// slowNames is a store that never answers for the names that slow picks, and lacks all others.
type slowNames struct {
	Store
	slow func(name string) bool
}

func (s slowNames) Get(ctx context.Context, name string, _, _ int64) ([]byte, error) {
	if s.slow(name) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return nil, ErrNotFound
}

// SLOW-1. Every host probes for the same object, and all would otherwise find the store away at once.
func TestOneSlowNameIsNoOutage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		if _, err := ProbeFor(t.Context(), slowNames{slow: func(name string) bool { return name == "claim" }}, "claim"); err != nil {
			t.Errorf("a slow claim: %v", err)
		}
		if err := Probe(t.Context(), slowNames{slow: func(string) bool { return asked.Add(1) < probeNames }}); err != nil {
			t.Errorf("all names slow but the last: %v", err)
		}
		away := slowNames{slow: func(string) bool { return true }}
		began := time.Now()
		if _, err := ProbeFor(t.Context(), away, "claim"); err == nil || Probe(t.Context(), away) == nil || time.Since(began) > 2*ProbeTimeout {
			t.Errorf("an outage has given %v, and both probes have taken %v", err, time.Since(began))
		}
	})
}
