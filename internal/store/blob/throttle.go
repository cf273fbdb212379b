package blob

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
)

// A cloud's store refuses requests beyond a rate that all hosts share. If each call backed off alone, most requests would be refused.
// So from the first refusal on, all tries of one kind take turns, at a rate that falls with refusals and rises with answers.
const (
	// These are in tries a second. Above mostRate the throttle is lifted.
	leastRate, firstRate, mostRate = 10, 200, 2000
	// All hosts together go as low as leastOfAll, which is under any cloud's limit, and begin at no more than firstOfAll.
	leastOfAll, firstOfAll = 600, 4000
	rateCut                = 0.7
	// The nth round trip in a row without a refusal raises the rate by n times this, so that it is soon back after an outage.
	rateGrowth = 0.01
	// Each also adds a step. That is most to the slowest hosts, which would otherwise stay slow, and finish last.
	rateStep, stepOfAll = 0.2, 45
	// throttleIdle is how long a throttle stays without being used.
	throttleIdle = 5 * time.Second
)

// A throttle's zero value holds nothing back.
type throttle struct {
	mu       sync.Mutex
	queue    *turnQueue // nil while it is lifted
	rate     float64
	streak   int
	cutAt    time.Time
	raisedAt time.Time
	// hosts is how many share the store, if that is known.
	hosts int
}

// Share tells a store how many hosts use it at once.
func Share(store Store, hosts int) {
	if s, _ := bucketOf(store); s != nil {
		for _, p := range []*pace{s.reads, s.other} {
			p.throttle.share(hosts)
		}
	}
}

func (t *throttle) share(hosts int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hosts = hosts
}

func (t *throttle) shareLocked(ofOne, ofAll float64) float64 {
	return min(ofOne, ofAll/float64(max(t.hosts, 1)))
}

// A try that receives from urgent or from other has its turn.
type turnQueue struct{ urgent, other, lifted chan struct{} }

func isThrottled(err error) bool {
	reply := minio.ToErrorResponse(err)
	return reply.StatusCode == http.StatusTooManyRequests || strings.HasPrefix(reply.Code, "SlowDown")
}

func (t *throttle) current() *turnQueue {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.queue
}

// await returns when it is a try's turn, or ctx has ended.
func (q *turnQueue) await(ctx context.Context, urgent bool) {
	turns := q.other
	if urgent {
		turns = q.urgent
	}
	select {
	case <-turns:
	case <-q.lifted:
	case <-ctx.Done():
	}
}

// note takes the outcome of a try that began then.
func (t *throttle) note(began time.Time, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch throttled := isThrottled(err); {
	case throttled && t.queue == nil:
		t.queue = &turnQueue{make(chan struct{}), make(chan struct{}), make(chan struct{})}
		t.rate, t.streak, t.cutAt = t.shareLocked(firstRate, firstOfAll), 0, time.Now()
		go t.giveTurns(t.queue)
	case t.queue == nil || !began.After(t.cutAt): // it says nothing of the present rate
	case throttled:
		t.rate, t.streak, t.cutAt = max(t.rate*rateCut, t.shareLocked(leastRate, leastOfAll)), 0, time.Now()
	case (err == nil || isFinal(err)) && began.After(t.raisedAt):
		t.streak, t.raisedAt = t.streak+1, time.Now()
		t.rate += t.rate*rateGrowth*float64(t.streak) + t.shareLocked(rateStep, stepOfAll)
	}
}

func (t *throttle) giveTurns(q *turnQueue) {
	defer close(q.lifted)
	for turn := 0; ; turn++ {
		first, idle := q.urgent, false
		if turn%8 == 7 { // or a call would time out behind a steady stream of urgent ones
			first = q.other
		}
		select {
		case first <- struct{}{}:
		default:
			select {
			case q.urgent <- struct{}{}:
			case q.other <- struct{}{}:
			case <-time.After(throttleIdle):
				idle = true
			}
		}
		t.mu.Lock()
		rate := t.rate
		if idle || rate > mostRate {
			t.queue = nil
			t.mu.Unlock()
			return
		}
		t.mu.Unlock()
		time.Sleep(time.Duration(float64(time.Second) / rate))
	}
}
