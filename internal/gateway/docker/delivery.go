package docker

import (
	"context"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// Some clients take a cut stream for a whole one: `docker run` once it has the exit code, and docker-py under TLS.
// So they get that code only after a receipt for the stream, which is in the sandbox for any gateway to see.

// receipt leaves a note that starts no process. One with a key is found by that, and any other in the log.
func (c *container) receipt(ctx context.Context, key, text string) error {
	req := &api.ExecRequest{Target: &api.Target{Key: key}, Argv: []string{text}, User: "0", Workdir: "/", Background: true, Unlogged: key != ""}
	_, err := c.Exec(ctx, req, client.Output{})
	if kind := api.KindOf(err); kind == api.Invalid || kind == api.LimitExceeded || kind == api.NotFound { // the last if the container has been removed
		return nil
	}
	return err
}

// confirmDelivery follows the last of the main command's output.
func (c *container) confirmDelivery(ctx context.Context, s *stream, of run) error {
	if err := s.flush(); err != nil {
		return err
	}
	c.delivered.Store(int64(of.number))
	return c.receipt(ctx, "", api.DeliveredNote)
}

// awaitDelivery returns once the CLI has all the output that it has asked for. If its stream is cut, it hangs up.
func (h *Handler) awaitDelivery(ctx context.Context, c *container, of run) error {
	return poll(ctx, func() (bool, error) {
		_, err := h.runningMain(ctx, c) // the log outlasts its sandbox
		if c.delivered.Load() >= int64(of.number) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		log, err := h.log(ctx, c)
		owed := false
		for _, entry := range log.GetEntries() { // an earlier run may have had both notes
			if entry.Command == api.AttachNote || entry.Command == api.DeliveredNote {
				owed = entry.Command == api.AttachNote
			}
		}
		return !owed, err
	})
}

// isBeingRead reports whether some gateway has yet to be sent output of the main command. docker-py's `run` removes
// a container before it reads the stream of its log, and takes a cut stream for a whole one.
func (c *container) isBeingRead(ctx context.Context, main *api.LogEntry) bool {
	return c.readersOf(ctx, c.mainKey(main)).GetUnsent()
}

// checkFollowers fails if a gateway has died while it was sending a run's output. docker-py's `run` takes that stream for a whole one,
// and only its wait, which may reach another gateway, can tell it otherwise.
func (c *container) checkFollowers(ctx context.Context, of run) error {
	if c.readersOf(ctx, c.keyOf(of)).GetFollowerCut() {
		return api.Errorf(api.Interrupted, "the container's output may be cut, as a gateway that was sending it has died; "+
			"an inspection has its exit code, and its log can be read again")
	}
	return nil
}

// readersOf returns what the host says of the readers of a command that has ended, or nil.
func (c *container) readersOf(ctx context.Context, key string) (readers *api.Started) {
	ctx, cancel := context.WithTimeout(ctx, receiptPatience) // a host that is silent has no more for them either
	defer cancel()
	_, _ = c.AttachFromNow(ctx, key, client.Output{Stdout: io.Discard, Stderr: io.Discard, Started: func(started *api.Started) { readers = started }})
	return readers
}

// removeLater leaves a sandbox that is no container any more, and has only its afterlife.
func (h *Handler) removeLater(ctx context.Context, c *container) error {
	req := &api.UpdateRequest{Target: c.Target(), Ttl: durationpb.New(afterlife), RemoveLabels: []string{labelName, labelSettings}}
	_, err := client.Call(ctx, h.yard, h.yard.Yard.Update, req)
	return err
}

func isRemoved(record *api.Sandbox) bool { return record.GetLabels()[labelSettings] == "" }

// keepForReader renews the afterlife of a container that has been removed, or has removed itself, until stop is called.
func (h *Handler) keepForReader(c *container) (stop func()) {
	ctx, stop := context.WithCancel(h.life)
	go func() {
		for first := true; ; first = false {
			if c.AutoRemove || !first {
				// After a failure there is time for more tries.
				if record, _ := c.Get(ctx); record.GetTtl().AsDuration() == afterlife && (c.AutoRemove || isRemoved(record)) {
					_, _ = client.Call(ctx, h.yard, h.yard.Yard.Update, &api.UpdateRequest{Target: c.Target(), Ttl: durationpb.New(afterlife)})
				}
			}
			select {
			case <-ctx.Done():
				return
			case <-time.After(afterlife / 4):
			}
		}
	}()
	return stop
}

// receiptPatience outlasts the time that a gateway takes to find a command again after a pause.
const receiptPatience = 20 * time.Second

func (e execution) receiptKey() string { return e.key + "-delivered" }

// checkDelivery fails unless an exec's stream has been finished, or some gateway is still at it.
func (h *Handler) checkDelivery(ctx context.Context, e execution) error {
	var missed time.Time
	return poll(ctx, func() (bool, error) {
		if _, here := h.streaming.Load(e.key); here {
			return true, nil
		}
		commands, err := client.Call(ctx, h.yard, h.yard.Guest.ListCommands, e.Target())
		if err != nil || slices.ContainsFunc(commands.Commands, func(c *api.CommandInfo) bool { return c.Command == e.key && !c.Abandoned }) {
			return true, err
		}
		if _, err := e.Attach(ctx, e.receiptKey(), client.Output{}); api.KindOf(err) == api.Invalid {
			return true, nil
		} else if api.KindOf(err) != api.NotFound {
			return false, err
		}
		if missed.IsZero() {
			missed = time.Now()
		} else if time.Since(missed) > receiptPatience {
			return false, api.Errorf(api.Interrupted, "the command's output may be cut, as no gateway has passed all of it on")
		}
		return false, nil
	})
}
