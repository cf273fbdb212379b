package host

import (
	"context"
	"slices"
	"sync"
	"time"
)

// familyTurn is how long after a family's turn has begun that its latecomers may still join it.
const familyTurn = 2 * time.Second

// seats is a semaphore that serves families in the order of their arrival, and
// all of a family together. Siblings read the same pages, so the longer the queue,
// the more commands each load of those pages serves.
type seats struct {
	mu       sync.Mutex
	free     int
	arrivals uint64
	turns    map[string]*turn // the one that each family's newcomers join
	waiting  []*waiter        // by turn, then by arrival
}

type turn struct {
	family  string
	number  uint64
	began   time.Time // zero until one of them is seated
	members int       // waiting or seated
}

type waiter struct {
	turn   *turn
	seated chan struct{}
}

func newSeats(n int) *seats { return &seats{free: n, turns: map[string]*turn{}} }

// take waits for a seat.
func (s *seats) take(ctx context.Context, family string) (leave func(), err error) {
	s.mu.Lock()
	t := s.turns[family]
	if t == nil || !t.began.IsZero() && time.Since(t.began) > familyTurn {
		s.arrivals++
		t = &turn{family: family, number: s.arrivals}
		s.turns[family] = t
	}
	t.members++
	w := &waiter{t, make(chan struct{})}
	at, _ := slices.BinarySearchFunc(s.waiting, t, func(other *waiter, t *turn) int {
		if other.turn.number > t.number {
			return 1
		}
		return -1
	})
	s.waiting = slices.Insert(s.waiting, at, w)
	s.seatLocked()
	s.mu.Unlock()

	select {
	case <-w.seated:
		return func() { s.leave(w) }, nil
	case <-ctx.Done():
		s.leave(w)
		return nil, ctx.Err()
	}
}

func (s *seats) leave(w *waiter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-w.seated:
		s.free++
	default:
		s.waiting = slices.DeleteFunc(s.waiting, func(other *waiter) bool { return other == w })
	}
	if w.turn.members--; w.turn.members == 0 && s.turns[w.turn.family] == w.turn {
		delete(s.turns, w.turn.family)
	}
	s.seatLocked()
}

func (s *seats) seatLocked() {
	for ; s.free > 0 && len(s.waiting) > 0; s.waiting = s.waiting[1:] {
		w := s.waiting[0]
		if s.free--; w.turn.began.IsZero() {
			w.turn.began = time.Now()
		}
		close(w.seated)
	}
}
