package command

import (
	"context"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
)

// A call may wait for long with a file or input in hand: for its turn, a wake, or the end of a hold.
// The gateway has those bytes too. So beyond a bound they are dropped here, and asked for again when the wait is over.

const (
	// smallBody is about what any call costs.
	smallBody = 64 << 10
	// bodyGrace is for how long a body is kept beyond the bound. A fast network brings hundreds of MiB in that time, so once
	// such bodies come to a sandbox's share, the next have only shortGrace, which is enough for a call that does not wait.
	bodyGrace  = 100 * time.Millisecond
	shortGrace = time.Millisecond
	// One sandbox's calls have at most one part in bodyShare of the bound.
	bodyShare = 4
)

// AwaitWith runs wait for a call that carries *body, and then waits until the sandbox could take a large one.
// If it has had to drop the body it returns api.Moved, at which a gateway sends the call again.
func (t *Table) AwaitWith(ctx context.Context, body *[]byte, wait func() error) error {
	size := int64(len(*body))
	if size <= smallBody {
		return wait()
	}
	count := func(bytes int64) (fits bool) {
		all, own := t.host.waitingBodies.Add(bytes), t.waitingBodies.Add(bytes)
		return all <= t.host.streamMemory && own <= t.host.streamMemory/bodyShare
	}
	var settled sync.Once
	if count(size) {
		defer count(-size)
	} else {
		count(-size)
		grace := bodyGrace
		if t.host.excessBodies.Add(size)-size >= t.host.streamMemory/bodyShare {
			grace = shortGrace
		}
		uncount := sync.OnceFunc(func() { t.host.excessBodies.Add(-size) })
		defer uncount()
		defer time.AfterFunc(grace, func() {
			settled.Do(func() { *body = nil })
			uncount()
		}).Stop()
	}
	err := wait()
	if err == nil {
		err = t.Sandbox.Wake(ctx)
	}
	if settled.Do(func() {}); err == nil && *body == nil {
		return api.Errorf(api.Moved, "the call must be sent again, as its host could not keep it while it waited")
	}
	return err
}
