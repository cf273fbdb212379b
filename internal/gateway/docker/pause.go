package docker

import (
	"context"
	"net/http"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

func pause(w http.ResponseWriter, r *http.Request, c *container) error {
	if err := c.note(r.Context(), pauseNote); err != nil {
		return err
	}
	return done(w, c.PauseAndHold(r.Context()))
}

func (h *Handler) unpause(w http.ResponseWriter, r *http.Request, c *container) error {
	return done(w, h.resume(r.Context(), c))
}

func (h *Handler) resume(ctx context.Context, c *container) error {
	// Not through the container's own handle, which would move on to the generation after a loss.
	if err := h.yard.Sandbox(c.ID).Resume(ctx, client.Options{Queue: queueFor}); err != nil {
		return err
	}
	return c.note(ctx, unpauseNote)
}

// isPaused tells `docker pause` from a preemption, which calls wait out.
func (h *Handler) isPaused(ctx context.Context, c *container) (bool, error) {
	if record, err := c.Get(ctx); !record.GetOnHold() {
		return false, err
	}
	log, err := h.log(ctx, c)
	var latest *api.LogEntry
	for _, entry := range log.GetEntries() {
		if (entry.Command == pauseNote || entry.Command == unpauseNote) && !entry.Started.AsTime().Before(latest.GetStarted().AsTime()) {
			latest = entry
		}
	}
	return latest.GetCommand() == pauseNote, err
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
