// Package throttle makes the rigs' disks and storage nodes slow.
package throttle

import (
	"time"

	"golang.org/x/time/rate"
)

// A Throttle serves bytes in the order in which they were booked, at a fixed rate. A nil Throttle takes no time.
type Throttle struct {
	limiter *rate.Limiter
	lifted  chan struct{}
}

// New returns a throttle that can also take burstMiB at once, or nil if mibPerSecond is zero.
func New(mibPerSecond, burstMiB float64) *Throttle {
	if mibPerSecond == 0 {
		return nil
	}
	// Any throttle can save up 20 ms of its rate, so that a late wake-up costs no speed.
	burstMiB = max(burstMiB, mibPerSecond/50)
	return &Throttle{rate.NewLimiter(rate.Limit(mibPerSecond*(1<<20)), int(burstMiB*(1<<20))+1), make(chan struct{})}
}

// Lift ends all waits, present and future. Call it at most once.
func (t *Throttle) Lift() {
	if t != nil {
		close(t.lifted)
	}
}

// A Booking is a place in a throttle's queue.
type Booking struct {
	done   time.Time
	lifted <-chan struct{}
}

// Book queues that many bytes. They take their time whether or not anybody waits for them.
func (t *Throttle) Book(bytes int64) Booking {
	if t == nil {
		return Booking{}
	}
	now := time.Now()
	b := Booking{now, t.lifted}
	for left := int(bytes); left > 0; left -= t.limiter.Burst() {
		b.done = now.Add(t.limiter.ReserveN(now, min(left, t.limiter.Burst())).DelayFrom(now))
	}
	return b
}

// Wait returns once the bytes have been served.
func (b Booking) Wait() {
	if left := time.Until(b.done); left > 0 {
		select {
		case <-time.After(left):
		case <-b.lifted:
		}
	}
}
