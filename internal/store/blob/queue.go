package blob

import (
	"slices"
	"sync"
	"time"
)

// A queue tells a request that waits its turn at an endpoint from one that has been lost or passed over. Its turn is
// coming for as long as others that have waited at least half as long get answers. The zero value has heard none.
type queue struct {
	mu sync.Mutex
	// answers is in order of time. Each speaks for older requests than all that follow it.
	answers []answer
}

type answer struct {
	at time.Time
	// It speaks for the requests that were sent since then.
	since time.Time
}

// noteAnswer is for a reply, or some bytes of one, to a request that was sent then.
func (q *queue) noteAnswer(sent time.Time) {
	waited := time.Since(sent)
	if waited < tryTimeout/4 { // it speaks for none that is near a limit
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	latest := answer{time.Now(), sent.Add(-waited)}
	q.answers = slices.DeleteFunc(q.answers, func(a answer) bool { return !a.since.Before(latest.since) || latest.at.Sub(a.at) > CallTimeout })
	q.answers = append(q.answers, latest)
}

// silence returns for how long the queue has stood still for a request that was sent then.
func (q *queue) silence(sent time.Time) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, a := range slices.Backward(q.answers) {
		if !a.since.After(sent) {
			return min(time.Since(a.at), time.Since(sent))
		}
	}
	return time.Since(sent)
}
