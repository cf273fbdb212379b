package gateway

import (
	"sync"
	"time"
)

// heartbeat is well within the silence after which a client tries another gateway.
const heartbeat = 10 * time.Second

// A liveStream sends an empty message now and then. A client can thus tell a long
// wait from a gateway that hangs, and does not repeat its call: that would resume
// a sandbox that was paused under a command.
type liveStream[T any] struct {
	mu    sync.Mutex
	out   func(*T) error
	timer *time.Timer // nil once closed
}

func keepAlive[T any](out func(*T) error, empty *T) *liveStream[T] {
	s := &liveStream[T]{out: out}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer = time.AfterFunc(heartbeat, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.timer != nil && out(empty) == nil {
			s.timer.Reset(heartbeat)
		}
	})
	return s
}

func (s *liveStream[T]) send(message *T) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.out(message)
}

// close must be called before the handler returns.
func (s *liveStream[T]) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer.Stop()
	s.timer = nil
}
