package command

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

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
	return t.Sandbox.Call(ctx, func(ctx context.Context) error {
		return t.Once(ctx, "end container "+req.Command, func(r *Run) error {
			t.mu.Lock()
			latest := latestMain(t.list)
			t.mu.Unlock()
			if latest != nil && latest.Info.Command != req.Command { // the key has been forgotten since
				return nil
			}
			defer r.Jail.KeepThawed()() // a frozen process does not die
			// Init sends it, so neither the sandbox's files nor its dropped capabilities matter.
			if err := r.Jail.Signal(t.Life, -1, unix.SIGKILL); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			for began := time.Now(); len(r.Jail.Cgroup().PIDs()) > 1 && time.Since(began) < reapPatience; {
				time.Sleep(time.Millisecond + time.Since(began)/8)
			}
			return nil
		})
	})
}
