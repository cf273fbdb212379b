package blob

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
)

type endpoint struct {
	client *minio.Core
	queue  queue
	// slow says that its last answer in a cross-check was late, and checks counts those that are under way.
	slow   atomic.Bool
	checks atomic.Int32
	// These are guarded by endpoints.mu.
	resting  time.Time // until when; zero for an endpoint in good standing
	answered time.Time
	// repeated is when the latest repeat was sent, unless that has ended. repeatWon is when one was last its call's answer.
	repeated, repeatWon time.Time
}

type endpoints struct {
	mu  sync.Mutex
	all []*endpoint
}

// pick returns an endpoint at random from those that are not ruled out, avoiding last and those at rest if it can.
// One whose rest is over gets a single request, and rests on unless it answers.
func (es *endpoints) pick(last *endpoint, ruledOut map[*endpoint]bool) *endpoint {
	es.mu.Lock()
	defer es.mu.Unlock()
	now, fallback := time.Now(), last
	for _, i := range rand.Perm(len(es.all)) {
		switch e := es.all[i]; {
		case e == last || ruledOut[e]:
		case e.resting.IsZero():
			return e
		case e.resting.Before(now):
			e.resting = now.Add(endpointRest)
			return e
		default:
			fallback = e
		}
	}
	return fallback
}

func (es *endpoints) judge(e *endpoint, answered bool) {
	es.mu.Lock()
	defer es.mu.Unlock()
	if e.resting = (time.Time{}); !answered {
		e.resting = time.Now().Add(endpointRest)
	} else {
		e.answered = time.Now()
	}
}

func (es *endpoints) mute(e *endpoint) bool {
	es.mu.Lock()
	defer es.mu.Unlock()
	return time.Since(e.answered) >= muteAfter
}

// search returns the endpoint that was tried longest ago, of those that have not refused. One that is not mute comes first.
func (es *endpoints) search(tried map[*endpoint]time.Time, refused map[*endpoint]bool) *endpoint {
	left := slices.DeleteFunc(slices.Clone(es.all), func(e *endpoint) bool { return refused[e] })
	if heard := slices.DeleteFunc(slices.Clone(left), es.mute); len(heard) > 0 {
		left = heard
	}
	return slices.MinFunc(left, func(a, b *endpoint) int { return tried[a].Compare(tried[b]) })
}

// silence returns for how long no endpoint's queue has moved for a call that began then.
func (es *endpoints) silence(began time.Time) time.Duration {
	least := time.Since(began)
	for _, e := range es.all {
		least = min(least, e.queue.silence(began))
	}
	return least
}

// beginRepeat reports whether a call whose tries have been silent may send e another now. All such calls together
// send one in each searchTimeout, until one wins, and so shows that tries have been lost.
func (es *endpoints) beginRepeat(e *endpoint, now time.Time) bool {
	es.mu.Lock()
	defer es.mu.Unlock()
	if now.Sub(e.repeated) < searchTimeout && now.Sub(e.repeatWon) > searchTimeout {
		return false
	}
	e.repeated = now
	return true
}

// endRepeat is for one that began then.
func (es *endpoints) endRepeat(e *endpoint, began time.Time, won bool) {
	es.mu.Lock()
	defer es.mu.Unlock()
	if e.repeated.Equal(began) {
		e.repeated = time.Time{}
	}
	if won {
		e.repeatWon = time.Now()
	}
}
