package docker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

const (
	// afterlife is how long a container that has removed itself stays, unseen, for those who still read its output and its end.
	afterlife = time.Minute
	// Containers that are to remove themselves are looked at one every sweepStep, and all again after sweepRest.
	sweepStep, sweepRest = 10 * time.Millisecond, time.Minute
	// Docker ends no command for its output.
	anyOutput = math.MaxInt64
)

// mainKey is the id of the container's main command.
func (c *container) mainKey() string { return "docker-" + c.ID }

// note runs in the background, as all our own commands do. Whoever hears of a command's end uses up the report of a fault.
func (c *container) note(ctx context.Context, text string) error {
	_, err := c.Exec(ctx, &api.ExecRequest{Script: text, Background: true}, client.Output{})
	if kind := api.KindOf(err); kind == api.Invalid || kind == api.LimitExceeded { // it is logged even so
		return nil
	}
	return err
}

// log has only what began in this container.
func (h *Handler) log(ctx context.Context, c *container) (*api.CommandLog, error) {
	log, err := client.Call(ctx, h.yard, h.yard.Yard.GetLog, &api.GetRequest{Id: c.ID})
	if err == nil {
		log.Entries = slices.DeleteFunc(log.Entries, func(entry *api.LogEntry) bool { return entry.Sandbox != c.ID })
	}
	return log, err
}

// mainEntry returns the log's entry of the main command, or nil before its start. It is the first that began in this sandbox.
// Whoever finds that it has ended ends the container.
func (h *Handler) mainEntry(ctx context.Context, c *container) (main *api.LogEntry, err error) {
	log, err := h.log(ctx, c)
	for _, entry := range log.GetEntries() {
		ran := (entry.Exit != nil || entry.Error == "") && !entry.IsNote()
		if ran && (main == nil || entry.Started.AsTime().Before(main.Started.AsTime())) {
			main = entry
		}
	}
	if main.GetExit() != nil && c.outlives(main, log.Entries) {
		main.Exit = nil
	}
	if main.GetExit() != nil && !log.Saved && !c.ended.Load() {
		err = h.endContainer(ctx, c)
	}
	return main, err
}

// liveEntry is mainEntry, but fails for a lost sandbox, whose log is that of its last save.
func (h *Handler) liveEntry(ctx context.Context, c *container) (*api.LogEntry, error) {
	if _, err := h.running(ctx, c, c.mainKey()); err != nil {
		return nil, err
	}
	return h.mainEntry(ctx, c)
}

// endContainer ends what the main command has left running.
func (h *Handler) endContainer(ctx context.Context, c *container) error {
	if err := killCommands(ctx, h.yard, c.Sandbox, func(*api.CommandInfo) bool { return true }); err != nil {
		return err
	}
	// Daemons belong to no command. An image with no shell keeps its own until it is removed.
	killAll := &api.ExecRequest{Script: "kill -9 -1", User: "0", Workdir: "/", Unlogged: true, Background: true}
	if res, err := c.Exec(ctx, killAll, client.Output{}); err == nil {
		if err := h.awaitQuietly(ctx, c, res.Command); err != nil {
			return err
		}
	}
	if c.AutoRemove {
		record, err := c.Get(ctx)
		if err == nil && record.Ttl == nil {
			_, err = client.Call(ctx, h.yard, h.yard.Yard.Update, &api.UpdateRequest{Target: c.Target(), Ttl: durationpb.New(afterlife)})
		}
		if err != nil {
			return err
		}
	}
	c.ended.Store(true)
	return nil
}

// sweep finds the containers that should have removed themselves while nobody looked.
func (h *Handler) sweep() {
	for ; h.life.Err() == nil; time.Sleep(sweepRest) {
		records, _ := h.yard.ListSandboxes(h.life, map[string]string{labelMark: "1"})
		for _, c := range h.containers(records) {
			if c.AutoRemove && c.record.Ttl == nil && c.record.State == api.Sandbox_LIVE {
				_, _ = h.mainEntry(h.life, c) // the next round tries again
				time.Sleep(sweepStep)
			} else if c.AutoRemove && c.record.Ttl == nil {
				h.carryOn(c)
			}
		}
	}
}

func (h *Handler) start(w http.ResponseWriter, r *http.Request, c *container) error {
	switch main, err := h.mainEntry(r.Context(), c); {
	case err != nil:
		return err
	case main.GetExit() != nil:
		return unsupported("starting a container again")
	case main != nil:
		return reply(w, http.StatusNotModified, nil)
	}
	_, err := c.Exec(r.Context(), &api.ExecRequest{
		Target: &api.Target{Key: c.mainKey()}, Argv: c.argv(), Tag: labelMark, Background: true, MaxOutput: anyOutput,
		KeepStdin: c.OpenStdin, Pty: terminal(c.Tty, c.ConsoleSize),
	}, client.Output{})
	if err != nil && c.AutoRemove {
		_ = c.Destroy(h.life)
	}
	return done(w, err)
}

// An end is how a command has ended: with an exit code, or with a fault that must not be taken for one.
type end struct {
	code  int32
	fault error
}

// cannotRun returns the code for a command that could not be run, which Docker reports as a shell does.
func cannotRun(why string) int32 {
	if strings.HasSuffix(why, unix.ENOENT.Error()) {
		return 127
	}
	return 126
}

func (c *container) endOf(res *client.Result, err error) end {
	if api.KindOf(err) == api.Invalid {
		return end{code: cannotRun(api.FailureOf(err).Message)}
	}
	if res.Exit != nil && (err == nil || api.KindOf(err) == api.OutOfMemory && c.Memory > 0) {
		if err := c.checkDefaultLimits(res.Exit); err != nil {
			return end{fault: err}
		}
		return end{code: res.Exit.Code}
	}
	return end{fault: err}
}

// checkDefaultLimits fails if a command has met a limit that Docker does not have. No container can set its disk, so that
// limit counts as set with its memory. Otherwise an agent could always escape its score.
func (c *container) checkDefaultLimits(exit *api.Exit) error {
	switch {
	case exit.OomKills > 0 && c.Memory <= 0:
		return api.Errorf(api.OutOfMemory, "a process was killed at the default limit of memory; give the container --memory")
	case strings.Contains(exit.Hint, "processes and threads") && c.PidsLimit <= 0 && c.record.Spec.GetLimits().GetProcesses() >= api.DefaultProcesses:
		return api.Errorf(api.LimitExceeded, "a fork was refused at the default limit of processes; give the container --pids-limit")
	case strings.Contains(exit.Hint, "disk is full") && c.Memory <= 0:
		return api.Errorf(api.LimitExceeded, "the container has filled its disk, whose default limit counts as its own only with --memory")
	}
	return nil
}

// await returns once a command has ended.
func (c *container) await(ctx context.Context, command string) end {
	return c.endOf(c.AttachFromNow(ctx, command, client.Output{Stdout: io.Discard, Stderr: io.Discard, Leaves: true}))
}

// awaitQuietly is await for a command whose end no client will hear of.
func (h *Handler) awaitQuietly(ctx context.Context, c *container, command string) error {
	return poll(ctx, func() (bool, error) {
		running, err := h.running(ctx, c, command)
		return running == nil, err
	})
}

// awaitStart returns the entry of the main command, once there is one.
func (h *Handler) awaitStart(ctx context.Context, c *container) (main *api.LogEntry, err error) {
	err = poll(ctx, func() (bool, error) {
		main, err = h.liveEntry(ctx, c)
		return main != nil, err
	})
	return main, err
}

func (h *Handler) awaitEnd(ctx context.Context, c *container) end {
	main, err := h.awaitStart(ctx, c)
	if err == nil && main.Exit == nil {
		c.await(ctx, c.mainKey())
		err = poll(ctx, func() (bool, error) {
			main, err = h.liveEntry(ctx, c)
			return main.GetExit() != nil, err
		})
	}
	if err != nil {
		return end{fault: err}
	}
	return c.loggedEnd(main)
}

// loggedEnd reads the log, which keeps an end for longer than a command's result is kept.
func (c *container) loggedEnd(entry *api.LogEntry) end {
	var err error
	if entry.Error != "" && entry.Exit.OomKills == 0 {
		err = api.Errorf(api.LimitExceeded, "%s", entry.Error)
	}
	return c.endOf(&client.Result{Exit: entry.Exit}, api.Verdict(entry.Exit, api.FailureOf(err)))
}

func (h *Handler) wait(w http.ResponseWriter, r *http.Request, c *container) error {
	ctx, condition := r.Context(), r.URL.Query().Get("condition")
	plain := condition == "" || condition == "not-running"
	if plain {
		now, err := h.state(ctx, c)
		if err != nil || !now.running() || isDockerPy(r) {
			if err == nil && now.status != created {
				now.end = h.awaitEnd(ctx, c)
			}
			if err = cmp.Or(err, now.fault); err != nil {
				return err
			}
			return reply(w, http.StatusOK, object{"StatusCode": now.code})
		}
	}
	// The CLI starts the container, or attaches to it, once it has these headers.
	_ = reply(w, http.StatusOK, nil)
	_ = http.NewResponseController(w).Flush()
	ended := h.awaitEnd(ctx, c)
	if ended.fault == nil && !plain && isCLI(r) {
		ended.fault = h.awaitDelivery(ctx, c)
	}
	if ended.fault == nil {
		_ = json.NewEncoder(w).Encode(object{"StatusCode": ended.code})
		return nil
	}
	// `docker run` shows an Error, and `docker wait` only what is no JSON. docker-py would return either, so the answer is left unfinished.
	if message := statusOf(ended.fault).message; plain {
		_, _ = io.WriteString(w, "Error: "+message)
	} else {
		_ = json.NewEncoder(w).Encode(object{"StatusCode": -1, "Error": object{"Message": message}})
	}
	abort(w)
	return nil
}

func (h *Handler) kill(w http.ResponseWriter, r *http.Request, c *container) error {
	signal, err := parseSignal(cmp.Or(r.URL.Query().Get("signal"), "KILL"))
	if err == nil {
		_, err = h.checkRunning(r.Context(), c)
	}
	if err != nil {
		return err
	}
	return done(w, h.signalMain(r.Context(), c, signal))
}

func (h *Handler) signalMain(ctx context.Context, c *container, signal int32) error {
	if err := c.note(ctx, api.SignalNote); err != nil {
		return err
	}
	// One that an exec has ended may be forgotten by now.
	if err := c.SignalAlone(ctx, c.mainKey(), signal); api.KindOf(err) != api.NotFound && (err != nil || signal != int32(unix.SIGKILL)) {
		return err
	}
	if err := h.awaitQuietly(ctx, c, c.mainKey()); err != nil {
		return err
	}
	return h.endContainer(ctx, c)
}

func (h *Handler) stop(w http.ResponseWriter, r *http.Request, c *container) error {
	ctx, seconds := r.Context(), *cmp.Or(c.StopTimeout, new(10))
	signal, err := parseSignal(cmp.Or(r.URL.Query().Get("signal"), c.StopSignal, "TERM"))
	if err != nil {
		return err
	}
	if t := r.URL.Query().Get("t"); t != "" {
		if seconds, err = strconv.Atoi(t); err != nil {
			return api.Errorf(api.Invalid, "t must be a number of seconds")
		}
	}
	switch _, err := h.checkRunning(ctx, c); {
	case api.KindOf(err) == api.SandboxLost && c.AutoRemove:
		return done(w, c.Destroy(ctx))
	case api.KindOf(err) == api.SandboxLost || errors.Is(err, errNotRunning):
		return reply(w, http.StatusNotModified, nil)
	case err != nil:
		return err
	}
	if err := h.signalMain(ctx, c, signal); err != nil {
		return err
	}
	if seconds < 0 {
		seconds = math.MaxInt32
	}
	if err := h.awaitFor(ctx, c, time.Duration(seconds)*time.Second); err != nil {
		return err
	}
	return done(w, h.signalMain(ctx, c, int32(unix.SIGKILL)))
}

// awaitFor returns once the main command has ended, or has had that much time. What it loses, as in a preemption, does not count.
func (h *Handler) awaitFor(ctx context.Context, c *container, grace time.Duration) error {
	var began time.Time
	var before, lost time.Duration
	return poll(ctx, func() (bool, error) {
		if running, err := h.running(ctx, c, c.mainKey()); running == nil || grace == 0 {
			return true, err
		}
		if !began.IsZero() && time.Since(began)-lost < grace {
			return false, nil
		}
		asked := time.Now()
		total, err := c.lostByMain(ctx)
		if began.IsZero() {
			began, before = time.Now(), total
		}
		lost = total - before
		return asked.Sub(began)-lost >= grace, err
	})
}

// lostByMain returns the time that the main command has lost through no fault of its own.
func (c *container) lostByMain(ctx context.Context) (lost time.Duration, err error) {
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	res, err := c.AttachFromNow(asking, c.mainKey(), client.Output{Stdout: io.Discard, Stderr: io.Discard, Leaves: true, Started: func(started *api.Started) {
		lost = started.Stalled.Total() - time.Duration(started.Stalled.GetOwnUs())*time.Microsecond
		cancel()
	}})
	if res.Command != "" {
		err = nil
	}
	return lost, err
}

func resize(w http.ResponseWriter, r *http.Request, c *container) error {
	return resizeExec(w, r, execution{container: c, key: c.mainKey()})
}
