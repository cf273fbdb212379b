package sandbox

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// yieldPatience is the longest that calls wait for a background task that they have called off.
const yieldPatience = time.Second

// A backgroundTask is work that nobody has asked for, and that gives way to a call.
type backgroundTask struct {
	cancel func()
	called atomic.Bool
	// gone is closed by release, when calls need wait no longer.
	gone    chan struct{}
	release func()
}

// untilCalled is bind for a background task. finish ends it, and reports whether a call came.
func (s *Sandbox) untilCalled(ctx context.Context) (_ context.Context, finish func() (called bool)) {
	c := &backgroundTask{gone: make(chan struct{})}
	c.release = sync.OnceFunc(func() { close(c.gone) })
	ctx, c.cancel = s.bind(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.background = append(s.background, c); s.attendedLocked() {
		c.yield()
	}
	return ctx, func() bool {
		s.mu.Lock()
		s.background = slices.DeleteFunc(s.background, func(other *backgroundTask) bool { return other == c })
		s.mu.Unlock()
		c.cancel()
		c.release()
		return c.called.Load()
	}
}

func (c *backgroundTask) yield() {
	if !c.called.Swap(true) {
		c.cancel()
		time.AfterFunc(yieldPatience, c.release)
	}
}

// callOff ends background tasks, and waits a while for them to let go of what they hold.
func callOff(background []*backgroundTask) {
	for _, c := range background {
		c.yield()
	}
	for _, c := range background {
		<-c.gone
	}
}
