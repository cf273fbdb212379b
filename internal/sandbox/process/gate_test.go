package process

import (
	"testing"
	"time"
)

func TestAFreezeEntersBeforeTheCallsThatWait(t *testing.T) {
	t.Parallel()
	const calls = 200
	var g gate
	g.changed.L = &g.mu
	check(t, g.enter(t.Context()))
	entered := make(chan int, calls+1)
	for tid := 1; tid <= calls; tid++ {
		go func() {
			g.enterFor(t.Context(), tid, nil)
			g.leave(func() { entered <- tid })
		}()
	}
	go func() {
		_ = g.enter(t.Context())
		g.leave(func() { entered <- 0 })
	}()
	for waiting := 0; waiting == 0; time.Sleep(time.Millisecond) {
		g.mu.Lock()
		waiting = g.waiting
		g.mu.Unlock()
	}
	g.leave(func() {})
	if first := <-entered; first != 0 {
		t.Errorf("the call of thread %d went first", first)
	}
	for range calls {
		<-entered
	}
}
