package docker

import (
	"cmp"
	"context"
	"net/http"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

func (h *Handler) pause(w http.ResponseWriter, r *http.Request, c *container) error {
	ctx := r.Context()
	if _, _, err := h.checkRunning(ctx, c); err != nil {
		return err
	}
	if err := c.note(ctx, api.PauseNote); err != nil {
		return err
	}
	ctx = context.WithoutCancel(ctx)
	if err := c.PauseAndHold(ctx); err != nil {
		return err
	}
	main, err := h.mainEntry(ctx, c)
	if main.GetExit() != nil { // it has ended meanwhile
		err = cmp.Or(h.resume(ctx, c), errNotRunning)
	}
	return done(w, err)
}

func (h *Handler) unpause(w http.ResponseWriter, r *http.Request, c *container) error {
	return done(w, h.resume(r.Context(), c))
}

func (h *Handler) resume(ctx context.Context, c *container) error {
	// Not through the container's own handle, which would move on to the generation after a loss.
	if err := h.yard.Sandbox(c.ID).Resume(ctx, client.Options{Queue: queueFor}); err != nil {
		return err
	}
	return c.note(ctx, api.UnpauseNote)
}

// isPaused tells `docker pause` from a preemption, which calls wait out.
func (h *Handler) isPaused(ctx context.Context, c *container) (bool, error) {
	if record, err := c.Get(ctx); !record.GetOnHold() {
		return false, err
	}
	log, err := h.log(ctx, c)
	var latest *api.LogEntry
	for _, entry := range log.GetEntries() {
		if (entry.Command == api.PauseNote || entry.Command == api.UnpauseNote) && !entry.Started.AsTime().Before(latest.GetStarted().AsTime()) {
			latest = entry
		}
	}
	return latest.GetCommand() == api.PauseNote, err
}

// unpausing is for a call that ends a pause.
func (h *Handler) unpausing(serve containerEndpoint) endpoint { return h.ifPaused(h.resume, serve) }

// unlessPaused is for a call that needs the container to run.
func (h *Handler) unlessPaused(serve containerEndpoint) endpoint {
	return h.ifPaused(func(_ context.Context, c *container) error {
		return conflict("Container %s is paused, unpause the container first", c.ID)
	}, serve)
}

func (h *Handler) ifPaused(first func(context.Context, *container) error, serve containerEndpoint) endpoint {
	return h.on(func(w http.ResponseWriter, r *http.Request, c *container) error {
		paused, err := h.isPaused(r.Context(), c)
		if paused {
			err = first(r.Context(), c)
		}
		if err != nil {
			return err
		}
		return serve(w, r, c)
	})
}
