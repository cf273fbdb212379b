package docker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/level"
)

// A run is one start of a container. Its main command's id says all of this, and the next run follows from the last one's entry in the log.
// So two gateways that start a container at once ask for the same command, and the host runs it once.
type run struct {
	number int
	// firstPrinted is the first earlier run that had any output, or zero. The container's log begins there.
	firstPrinted int
}

var firstRun = run{number: 1}

// keyPrefix is the id of the first run's main command, and begins those of the others.
func (c *container) keyPrefix() string { return "docker-" + c.ID }

func (c *container) keyOf(r run) string {
	if r == firstRun {
		return c.keyPrefix()
	}
	return fmt.Sprintf("%s-%d-%d", c.keyPrefix(), r.number, r.firstPrinted)
}

// mainKey is the id of the main command that has that entry, which is nil before the first start.
func (c *container) mainKey(main *api.LogEntry) string { return cmp.Or(main.GetId(), c.keyPrefix()) }

func (c *container) runOf(main *api.LogEntry) run {
	r := firstRun
	_, _ = fmt.Sscanf(strings.TrimPrefix(main.GetId(), c.keyPrefix()), "-%d-%d", &r.number, &r.firstPrinted) // the first has no such ending
	return r
}

// runAfter returns the run that a start would begin, once main has ended.
func (c *container) runAfter(main *api.LogEntry) run {
	if main == nil {
		return firstRun
	}
	r := c.runOf(main)
	if r.firstPrinted == 0 && main.StdoutSize+main.StderrSize > 0 {
		r.firstPrinted = r.number
	}
	r.number++
	return r
}

// earlierOutput returns the runs before r from the first that had output.
func (r run) earlierOutput() (runs []run) {
	if r.firstPrinted == 0 {
		return nil
	}
	runs = append(runs, run{number: r.firstPrinted})
	for number := r.firstPrinted + 1; number < r.number; number++ {
		runs = append(runs, run{number, r.firstPrinted})
	}
	return runs
}

// checkRestartable fails below level 4, where a host may be one that cannot tell a container's runs apart.
func (h *Handler) checkRestartable() error {
	if h.level() < level.Four {
		return api.Errorf(api.Invalid, "starting a container again needs `forkyard raise-level`")
	}
	return nil
}

func (h *Handler) start(w http.ResponseWriter, r *http.Request, c *container) error {
	main, err := h.mainEntry(r.Context(), c)
	if err != nil {
		return err
	} else if main != nil && main.Exit == nil {
		return reply(w, http.StatusNotModified, nil)
	}
	return done(w, h.startAfter(r.Context(), c, main))
}

// startAfter begins the run that follows last, which is nil or has ended.
func (h *Handler) startAfter(ctx context.Context, c *container, last *api.LogEntry) error {
	if last != nil {
		if c.removed.Load() {
			return noContainer(c.name())
		}
		if err := h.checkRestartable(); err != nil {
			return err
		}
		if err := h.killLeftovers(ctx, c, last); err != nil {
			return err
		}
	}
	_, err := c.Exec(ctx, &api.ExecRequest{
		Target: &api.Target{Key: c.keyOf(c.runAfter(last))}, Argv: c.argv(), Tag: labelMark, Background: true, MaxOutput: anyOutput,
		KeepStdin: c.OpenStdin, Pty: terminal(c.Tty, c.ConsoleSize), RemoveIpc: last != nil, EmptyTmpfs: last != nil,
	}, client.Output{})
	if err != nil && c.AutoRemove {
		_ = c.Destroy(h.life)
	}
	return err
}

func (h *Handler) restart(w http.ResponseWriter, r *http.Request, c *container) error {
	signal, grace, err := c.howToStop(r)
	if err = cmp.Or(err, h.checkRestartable()); err != nil {
		return err
	}
	// As in Docker, a client that gives up leaves no container stopped.
	ctx := context.WithoutCancel(r.Context())
	key, _, err := h.checkRunning(ctx, c)
	if err == nil && c.AutoRemove {
		err = c.note(ctx, api.RestartNote)
	}
	if err == nil {
		err = h.stopMain(ctx, c, key, signal, grace)
	}
	if err != nil && !errors.Is(err, errNotRunning) {
		return err
	}
	main, err := h.liveEntry(ctx, c)
	if err == nil && (main == nil || main.Exit != nil) { // or else another client has started it
		err = h.startAfter(ctx, c, main)
	}
	return done(w, err)
}
