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
	"github.com/forkyard/forkyard/internal/level"
)

const (
	// afterlife is how long a container that has removed itself stays, unseen, for those who still read its output and its end.
	afterlife = time.Minute
	// Containers that are to remove themselves are looked at one every sweepStep, and all again after sweepRest.
	sweepStep, sweepRest = 10 * time.Millisecond, time.Minute
	// Docker ends no command for its output.
	anyOutput = math.MaxInt64
)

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

// mainEntry returns the log's entry of the latest main command, or nil before the first start. Whoever finds that it has ended ends the container.
func (h *Handler) mainEntry(ctx context.Context, c *container) (*api.LogEntry, error) {
	log, err := h.log(ctx, c)
	main := c.latestMain(log.GetEntries())
	if main.GetExit() == nil {
		return main, err
	}
	since := slices.DeleteFunc(log.Entries, func(entry *api.LogEntry) bool {
		return entry == main || entry.Started.AsTime().Before(main.Started.AsTime())
	})
	killed := c.mayHaveBeenKilledByExec(main, since)
	if killed && c.idles() {
		main.Exit = nil
		return main, nil
	} else if killed {
		main.Exit.Stalled = &api.Stalled{Interrupted: true, Reason: killedByExec}
	}
	number := int64(c.runOf(main).number)
	if log.Saved || c.ended.Load() >= number {
		return main, nil
	}
	if !killed { // the exec that has killed it would have run on under Docker, and its result may be scored
		err = h.killLeftovers(ctx, c, main)
	}
	if err == nil && c.AutoRemove && !hasNote(since, api.RestartNote) {
		err = h.removeItself(ctx, c)
	}
	if err == nil {
		c.ended.Store(number)
	}
	return main, err
}

// latestMain relies on the first run's main command being the first that began in this sandbox. The later ones have ids.
func (c *container) latestMain(log []*api.LogEntry) (main *api.LogEntry) {
	for _, entry := range log {
		if entry.Exit == nil && entry.Error != "" || entry.IsNote() { // it has not run
			continue
		}
		later := cmp.Compare(c.runOf(entry).number, c.runOf(main).number)
		if main == nil || later > 0 || later == 0 && entry.Started.AsTime().Before(main.Started.AsTime()) {
			main = entry
		}
	}
	return main
}

func hasNote(log []*api.LogEntry, note string) bool {
	return slices.ContainsFunc(log, func(entry *api.LogEntry) bool { return entry.Command == note })
}

// runningMain returns the id of the main command, or "" if none is running. It fails for a lost sandbox.
func (h *Handler) runningMain(ctx context.Context, c *container) (string, error) {
	command, err := h.findRunning(ctx, c, func(id string) bool { return strings.HasPrefix(id, c.keyPrefix()) })
	return command.GetCommand(), err
}

// liveEntry is mainEntry, but fails for a lost sandbox, whose log is that of its last save.
func (h *Handler) liveEntry(ctx context.Context, c *container) (*api.LogEntry, error) {
	if _, err := h.runningMain(ctx, c); err != nil {
		return nil, err
	}
	return h.mainEntry(ctx, c)
}

// killLeftovers ends what a main command has left running.
func (h *Handler) killLeftovers(ctx context.Context, c *container, main *api.LogEntry) error {
	if h.level() >= level.Four {
		req := &api.SignalRequest{Target: c.Target(), Command: c.mainKey(main), Signal: int32(unix.SIGKILL), EndsContainer: true}
		_, err := client.Call(ctx, h.yard, h.yard.Guest.Signal, req)
		return err
	}
	if err := killCommands(ctx, h.yard, c.Sandbox, func(*api.CommandInfo) bool { return true }); err != nil {
		return err
	}
	// Daemons belong to no command. An image with no shell keeps its own until it is removed.
	killAll := &api.ExecRequest{Script: "kill -9 -1", User: "0", Workdir: "/", Unlogged: true, Background: true}
	if res, err := c.Exec(ctx, killAll, client.Output{}); err == nil {
		return h.awaitQuietly(ctx, c, res.Command)
	}
	return nil
}

// removeItself leaves the sandbox only its afterlife.
func (h *Handler) removeItself(ctx context.Context, c *container) error {
	record, err := c.Get(ctx)
	if err == nil && record.Ttl == nil {
		_, err = client.Call(ctx, h.yard, h.yard.Yard.Update, &api.UpdateRequest{Target: c.Target(), Ttl: durationpb.New(afterlife)})
	}
	if err == nil {
		c.removed.Store(true)
	}
	return err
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

// defaultLimits says which of a container's limits Docker does not have. Few containers set their disk, so that
// limit also counts as set with their memory. Otherwise an agent could always escape its score.
func (s settings) defaultLimits(record *api.Sandbox) *api.PortChecks {
	return &api.PortChecks{
		Memory: s.Memory <= 0, Disk: s.Memory <= 0 && !s.OwnDisk,
		Processes: s.PidsLimit <= 0 && record.Spec.GetLimits().GetProcesses() >= api.DefaultProcesses,
	}
}

// checkDefaultLimits fails if a command has met one of those.
func (c *container) checkDefaultLimits(exit *api.Exit) error {
	switch defaults := c.defaultLimits(c.record); {
	case exit.OomKills > 0 && defaults.Memory:
		return api.Errorf(api.OutOfMemory, "a process was killed at the default limit of memory; give the container --memory")
	case strings.Contains(exit.Hint, "processes and threads") && defaults.Processes:
		return api.Errorf(api.LimitExceeded, "a fork was refused at the default limit of processes; give the container --pids-limit")
	case strings.Contains(exit.Hint, "full, at its limit") && defaults.Disk:
		return api.Errorf(api.LimitExceeded, "the container has filled its disk, whose default limit counts as its own only with --memory or --storage-opt")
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

// awaitRun returns the entry of a run's main command, once there is one for which ready is true.
func (h *Handler) awaitRun(ctx context.Context, c *container, wanted run, ready func(*api.LogEntry) bool) (main *api.LogEntry, err error) {
	err = poll(ctx, func() (bool, error) {
		main, err = h.liveEntry(ctx, c)
		if err == nil && c.runOf(main).number > wanted.number {
			main, err = h.earlierEntry(ctx, c, wanted)
		}
		return main != nil && c.runOf(main) == wanted && ready(main), err
	})
	return main, err
}

// earlierEntry is for a run that another has followed.
func (h *Handler) earlierEntry(ctx context.Context, c *container, wanted run) (*api.LogEntry, error) {
	log, err := h.log(ctx, c)
	for _, entry := range log.GetEntries() {
		if entry.Tag == labelMark && c.runOf(entry) == wanted {
			return entry, nil
		}
	}
	return nil, cmp.Or(err, api.Errorf(api.Interrupted, "the container has been started again, and how it had ended is no longer kept"))
}

func hasStarted(*api.LogEntry) bool    { return true }
func hasEnded(main *api.LogEntry) bool { return main.Exit != nil }

func (h *Handler) awaitEnd(ctx context.Context, c *container, wanted run) end {
	main, err := h.awaitRun(ctx, c, wanted, hasStarted)
	if err == nil && main.Exit == nil {
		c.await(ctx, c.keyOf(wanted))
		main, err = h.awaitRun(ctx, c, wanted, hasEnded)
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
	now, err := h.state(ctx, c)
	if err != nil {
		return err
	}
	if plain && (!now.running() || isDockerPy(r)) {
		if now.status != created {
			now.end = h.awaitEnd(ctx, c, c.runOf(now.main))
		}
		if now.status != created && now.fault == nil && isDockerPy(r) {
			now.fault = c.checkFollowers(ctx, c.runOf(now.main))
		}
		if now.fault != nil {
			return now.fault
		}
		return reply(w, http.StatusOK, object{"StatusCode": now.code})
	}
	wanted := c.runOf(now.main)
	if condition == "next-exit" && now.main.GetExit() != nil && !c.removed.Load() {
		wanted = c.runAfter(now.main)
	}
	// The CLI starts the container, or attaches to it, once it has these headers.
	_ = reply(w, http.StatusOK, nil)
	_ = http.NewResponseController(w).Flush()
	ended := h.awaitEnd(ctx, c, wanted)
	if ended.fault == nil && !plain && isCLI(r) {
		ended.fault = h.awaitDelivery(ctx, c, wanted)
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
	if err != nil {
		return err
	}
	key, _, err := h.checkRunning(r.Context(), c)
	if err != nil {
		return err
	}
	return done(w, h.signalMain(r.Context(), c, key, signal))
}

func (h *Handler) signalMain(ctx context.Context, c *container, key string, signal int32) error {
	if err := c.note(ctx, api.SignalNote); err != nil {
		return err
	}
	// One that an exec has ended may be forgotten by now.
	if err := c.SignalAlone(ctx, key, signal); api.KindOf(err) != api.NotFound && (err != nil || signal != int32(unix.SIGKILL)) {
		return err
	}
	if err := h.awaitQuietly(ctx, c, key); err != nil {
		return err
	}
	_, err := h.mainEntry(ctx, c) // which ends the container
	return err
}

// howToStop reads the parameters of a stop or a restart.
func (c *container) howToStop(r *http.Request) (signal int32, grace time.Duration, err error) {
	seconds := *cmp.Or(c.StopTimeout, new(10))
	if t := r.URL.Query().Get("t"); t != "" {
		if seconds, err = strconv.Atoi(t); err != nil {
			return 0, 0, api.Errorf(api.Invalid, "t must be a number of seconds")
		}
	}
	if seconds < 0 {
		seconds = math.MaxInt32
	}
	signal, err = parseSignal(cmp.Or(r.URL.Query().Get("signal"), c.StopSignal, "TERM"))
	return signal, time.Duration(seconds) * time.Second, err
}

func (h *Handler) stop(w http.ResponseWriter, r *http.Request, c *container) error {
	ctx := r.Context()
	signal, grace, err := c.howToStop(r)
	if err != nil {
		return err
	}
	key, _, err := h.checkRunning(ctx, c)
	switch {
	case api.KindOf(err) == api.SandboxLost && c.AutoRemove:
		return done(w, c.Destroy(ctx))
	case api.KindOf(err) == api.SandboxLost || errors.Is(err, errNotRunning):
		return reply(w, http.StatusNotModified, nil)
	case err != nil:
		return err
	}
	return done(w, h.stopMain(ctx, c, key, signal, grace))
}

func (h *Handler) stopMain(ctx context.Context, c *container, key string, signal int32, grace time.Duration) error {
	if err := h.signalMain(ctx, c, key, signal); err != nil {
		return err
	}
	if err := h.awaitFor(ctx, c, key, grace); err != nil {
		return err
	}
	return h.signalMain(ctx, c, key, int32(unix.SIGKILL))
}

// awaitFor returns once the main command has ended, or has had that much time. What it loses, as in a preemption, does not count.
func (h *Handler) awaitFor(ctx context.Context, c *container, key string, grace time.Duration) error {
	var began time.Time
	var before, lost time.Duration
	return poll(ctx, func() (bool, error) {
		if running, err := h.running(ctx, c, key); running == nil || grace == 0 {
			return true, err
		}
		if !began.IsZero() && time.Since(began)-lost < grace {
			return false, nil
		}
		asked := time.Now()
		total, err := c.lostByMain(ctx, key)
		if began.IsZero() {
			began, before = time.Now(), total
		}
		lost = total - before
		return asked.Sub(began)-lost >= grace, err
	})
}

// lostByMain returns the time that the main command has lost through no fault of its own.
func (c *container) lostByMain(ctx context.Context, key string) (lost time.Duration, err error) {
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	res, err := c.AttachFromNow(asking, key, client.Output{Stdout: io.Discard, Stderr: io.Discard, Leaves: true, Started: func(started *api.Started) {
		lost = started.Stalled.Total() - time.Duration(started.Stalled.GetOwnUs())*time.Microsecond
		cancel()
	}})
	if res.Command != "" {
		err = nil
	}
	return lost, err
}

func (h *Handler) resize(w http.ResponseWriter, r *http.Request, c *container) error {
	key, err := h.runningMain(r.Context(), c)
	if err != nil {
		return err
	}
	return resizeExec(w, r, execution{container: c, key: cmp.Or(key, c.keyPrefix())})
}
