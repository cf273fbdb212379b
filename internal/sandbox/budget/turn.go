package budget

import (
	"context"
	"sync"
)

// A capture runs in a turn that its caller has taken, as the host has room for only a few. It gives that back while
// it waits for its own sandbox's programs, which must not hold up other sandboxes' saves (rule 12).
type turn struct {
	// take uses the caller's context, as the capture's own may have a limit that is meant for those programs.
	take func() (leave func(), err error)
	// waits is told each time that the turn is given back.
	waits func()

	mu    sync.Mutex
	leave func()
	over  bool
}

type turnKey struct{}

// InTurn runs a capture in a turn from take. waits may be nil.
func InTurn(ctx context.Context, take func() (leave func(), err error), waits func(), capture func(context.Context) error) error {
	t := &turn{take: take, waits: waits}
	ctx = context.WithValue(ctx, turnKey{}, t)
	if err := RetakeTurn(ctx); err != nil {
		return err
	}
	defer t.giveBack(true)
	return capture(ctx)
}

func (t *turn) giveBack(forGood bool) (had bool) {
	t.mu.Lock()
	leave := t.leave
	t.leave, t.over = nil, t.over || forGood
	t.mu.Unlock()
	if leave != nil {
		leave()
	}
	return leave != nil
}

// LeaveTurn gives back the turn of ctx's capture, if it has one.
func LeaveTurn(ctx context.Context) {
	if t, ok := ctx.Value(turnKey{}).(*turn); ok && t.giveBack(false) && t.waits != nil {
		t.waits()
	}
}

// RetakeTurn undoes LeaveTurn. A capture that its caller has left behind gets no turn.
func RetakeTurn(ctx context.Context) error {
	t, ok := ctx.Value(turnKey{}).(*turn)
	if !ok {
		return nil
	}
	t.mu.Lock()
	needed := t.leave == nil && !t.over
	t.mu.Unlock()
	if !needed {
		return nil
	}
	leave, err := t.take()
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.over {
		leave()
	} else {
		t.leave = leave
	}
	return nil
}
