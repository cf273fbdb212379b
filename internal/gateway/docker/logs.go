package docker

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// errCaughtUp ends the reading of a command that runs on.
var errCaughtUp = errors.New("all the output so far has been read")

// countdown passes on what is written, and says when both outputs have had their due.
type countdown struct {
	io.Writer
	left, otherLeft *uint64
}

func (c countdown) Write(p []byte) (int, error) {
	n, err := c.Writer.Write(p)
	if *c.left -= min(*c.left, uint64(n)); err == nil && *c.left+*c.otherLeft == 0 {
		err = errCaughtUp
	}
	return n, err
}

// untilDone passes on what is written until its context ends.
type untilDone struct {
	ctx context.Context
	to  io.Writer
}

func (w untilDone) Write(p []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.to.Write(p)
}

// copyEarlierOutput writes what the runs before main have printed. How they ended does not matter.
func (c *container) copyEarlierOutput(ctx context.Context, main *api.LogEntry, out client.Output) error {
	for _, earlier := range c.runOf(main).earlierOutput() {
		res, cut, err := followWhole(ctx, c.Attach, c.keyOf(earlier), out)
		if cut || api.KindOf(err) == api.NotFound {
			return errOutputGone
		} else if res.Exit == nil {
			return err
		}
	}
	return nil
}

var errOutputGone = api.Errorf(api.LimitExceeded, "the beginning of the container's output is no longer kept")

// copyOutput writes what the main command has printed, or what it will print, or both. Its entry is main.
func (c *container) copyOutput(ctx context.Context, main *api.LogEntry, out client.Output, past, future bool) error {
	future = future && main.GetExit() == nil
	stdout, stderr := main.GetStdoutSize(), main.GetStderrSize()
	if main == nil || !future && (!past || stdout+stderr == 0) {
		return nil
	}
	if !future {
		out.Stdout, out.Stderr = countdown{out.Stdout, &stdout, &stderr}, countdown{out.Stderr, &stderr, &stdout}
	}
	attach := c.AttachFromNow
	if past {
		attach = c.Attach
	}
	res, cut, err := followWhole(ctx, attach, c.mainKey(main), out)
	switch {
	case cut || api.KindOf(err) == api.NotFound && main.Exit != nil:
		return errOutputGone
	case errors.Is(err, errCaughtUp):
		return nil
	}
	return c.endOf(res, err).fault
}

type attachFunc func(context.Context, string, client.Output) (*client.Result, error)

// followWhole sends nothing of an output that is known to be a part, as docker-py's streams take an error for the end.
func followWhole(ctx context.Context, attach attachFunc, key string, out client.Output) (res *client.Result, cut bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	begin := out.Started
	out.Stdout, out.Stderr, out.Leaves = untilDone{ctx, out.Stdout}, untilDone{ctx, out.Stderr}, true
	out.Started = func(started *api.Started) {
		if cut = started.Cut || started.Gone; cut {
			cancel()
		} else if begin != nil {
			begin(started)
		}
	}
	res, err = attach(ctx, key, out)
	return res, cut, err
}

// flushed sends each write at once.
type flushed struct {
	w     http.ResponseWriter
	begun bool
}

func (f *flushed) Write(p []byte) (int, error) {
	f.begun = true
	n, err := f.w.Write(p)
	return n, errors.Join(err, http.NewResponseController(f.w).Flush())
}

// byLine gives each line a frame of its own, as docker-py's callers take a frame of a log for a line.
type byLine struct{ io.Writer }

func (w byLine) Write(p []byte) (int, error) {
	for line := range bytes.Lines(p) {
		if _, err := w.Writer.Write(line); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (h *Handler) logs(w http.ResponseWriter, r *http.Request, c *container) error {
	tail := r.URL.Query().Get("tail")
	if tail != "" && tail != "all" && tail != "0" {
		return unsupported("the parameter tail")
	}
	main, err := h.liveEntry(r.Context(), c)
	if err != nil {
		return err
	}
	defer h.keepForReader(c)()
	w.Header().Set("Content-Type", "application/vnd.docker.raw-stream")
	to := &flushed{w: w}
	out := output(to, c.Tty, isOn(r, "stdout"), isOn(r, "stderr"))
	out.Stdout, out.Stderr = byLine{out.Stdout}, byLine{out.Stderr}
	if isOn(r, "follow") {
		out.Started = func(*api.Started) { _, _ = to.Write(nil) }
	}
	if tail != "0" {
		err = c.copyEarlierOutput(r.Context(), main, out)
	}
	if err == nil {
		err = c.copyOutput(r.Context(), main, out, tail != "0", isOn(r, "follow"))
	}
	if err != nil && to.begun {
		abort(w)
	}
	return err
}

func (h *Handler) attach(w http.ResponseWriter, r *http.Request, c *container) error {
	ctx := context.WithoutCancel(r.Context()) // the end of the client's input would cancel it
	main, err := h.liveEntry(r.Context(), c)
	if err != nil {
		return err
	}
	if r.ProtoMajor != 1 {
		return errNoHijack
	}
	defer h.keepForReader(c)()
	wanted := c.runOf(main)
	if main.GetExit() != nil && isCLI(r) && isOn(r, "stream") && !c.removed.Load() { // `docker start -a` attaches before it starts
		wanted, main = c.runAfter(main), nil
	}
	owed := main == nil && isCLI(r) && isOn(r, "stream") && (isOn(r, "stdout") || isOn(r, "stderr"))
	if owed {
		if err := c.receipt(ctx, "", api.AttachNote); err != nil {
			return err
		}
	}
	s := &stream{}
	open := sync.OnceValue(func() error {
		var input func([]byte, bool) error
		if isOn(r, "stdin") && c.OpenStdin {
			input = c.inputOf(ctx, c.keyOf(wanted), c.StdinOnce && !c.Tty)
		}
		if err := s.hijack(w, r, c.Tty); err != nil {
			return err
		}
		if main == nil && isOn(r, "stream") {
			if main, err = h.awaitRun(ctx, c, wanted, hasStarted); err != nil {
				return err
			}
		}
		go s.feed(input)
		return nil
	})
	// The answer promises all later output, so for a command that runs it waits until the host knows of this reader.
	past, out := isOn(r, "logs") || main == nil, output(s, c.Tty, isOn(r, "stdout"), isOn(r, "stderr"))
	out.Started = func(*api.Started) { _ = open() } // its error is kept
	if main == nil {
		err = open()
	}
	if err == nil && isOn(r, "logs") {
		err = c.copyEarlierOutput(ctx, main, out)
	}
	if err == nil {
		err = c.copyOutput(ctx, main, out, past, isOn(r, "stream"))
	}
	if err == nil {
		err = open()
	}
	if s.conn == nil {
		return err
	}
	if err == nil && owed {
		err = c.confirmDelivery(ctx, s, wanted)
	}
	s.finish(err)
	return nil
}
