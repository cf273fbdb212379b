package command

import (
	"cmp"
	"context"
	"slices"

	"github.com/forkyard/forkyard/api"
)

// latestMain returns the main command of a container's latest start, or nil.
func latestMain(commands []*command) *command {
	for _, c := range slices.Backward(commands) {
		if c.isMain() {
			return c
		}
	}
	return nil
}

// endContainer kills every process, and waits for them to go, so that the container's next start finds their ports and locks free.
//
// Any gateway may ask for this at any time after the main command has ended. A gateway asks before each new start too, and all those
// calls share one key. So none of them can still be at work, or begin, once the next main command has started.
func (t *Table) endContainer(ctx context.Context, req *api.SignalRequest) error {
	in, err := t.Containers.placeOf(req.Target)
	if err != nil {
		return err
	}
	return t.Sandbox.Call(ctx, func(ctx context.Context) error {
		return t.Once(ctx, "end container "+cmp.Or(req.Command, req.Target.GetKey()), func(r *Run) error {
			t.mu.Lock()
			latest := latestMain(t.list)
			t.mu.Unlock()
			if latest != nil && latest.Info.Command != req.Command { // the key has been forgotten since
				return nil
			}
			return t.Containers.stop(r, in)
		})
	})
}
