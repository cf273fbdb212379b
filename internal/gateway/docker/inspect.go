package docker

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/builder"
)

const created, running, paused, exited, dead = "created", "running", "paused", "exited", "dead"

// A state is how a container is doing. One that has met a fault is dead, and its code is -1.
type state struct {
	status string
	// main is the entry of the latest main command, if there is one.
	main *api.LogEntry
	end
	oomKilled bool
	// failure is why it could not start.
	failure string
	// stored says that it counts as running, but goes on only at a call, as after a drain.
	stored bool
	// printed says that it has ended, and that its host may have output for a reader.
	printed bool
	// removed says that it stays only for a reader.
	removed bool
}

func (s state) running() bool { return s.status == running || s.status == paused }

// times returns those of the latest run. One that has not come yet is zero.
func (s state) times() (started, finished time.Time) {
	if s.main != nil {
		started = s.main.Started.AsTime()
	}
	if exit := s.main.GetExit(); exit != nil {
		finished = started.Add(time.Duration(exit.Timing.GetRunUs()+exit.Stalled.GetPauseUs()) * time.Microsecond)
	}
	return started, finished
}

func (h *Handler) state(ctx context.Context, c *container) (s state, err error) {
	record, err := c.Get(ctx)
	if api.KindOf(err) == api.NotFound {
		return s, noContainer(c.name())
	} else if err != nil {
		return s, err
	}
	if record.State == api.Sandbox_LOST || record.Generation > 1 {
		return state{status: dead, end: end{-1, api.Errorf(api.SandboxLost, "the container's state is lost")}}, nil
	}
	main, err := h.mainEntry(ctx, c)
	if err != nil {
		return s, err
	} else if main == nil {
		return h.unstarted(ctx, c)
	}
	s = state{status: running, main: main, oomKilled: main.Exit.GetOomKills() > 0}
	if main.Exit != nil {
		s.printed, s.removed = record.State == api.Sandbox_LIVE && c.runAfter(main).firstPrinted > 0, isRemoved(record)
		if s.status, s.end = exited, c.loggedEnd(main); s.fault != nil {
			s.status, s.code = dead, -1
		}
	} else if record.OnHold {
		s.status = paused
	} else {
		s.stored = record.State == api.Sandbox_PAUSED
	}
	return s, nil
}

// unstarted is the state of a container with no main process. After a start that has failed, it has an exit code.
func (h *Handler) unstarted(ctx context.Context, c *container) (state, error) {
	s := state{status: created}
	log, err := h.log(ctx, c)
	for _, entry := range log.GetEntries() {
		if entry.Exit == nil && entry.Error != "" && !entry.IsNote() {
			s.code, s.failure = cannotRun(entry.Error), entry.Error
		}
	}
	return s, err
}

// shownState is state, but a container that has been removed, or has removed itself, is not found.
func (h *Handler) shownState(ctx context.Context, c *container) (state, error) {
	s, err := h.state(ctx, c)
	if err == nil && (c.removed.Load() || s.removed) {
		err = noContainer(c.name())
	}
	return s, err
}

// describeSpec gives the Config of a container or an image.
func describeSpec(spec *api.Spec) object {
	env := []string{}
	for _, name := range slices.Sorted(maps.Keys(spec.GetEnv())) {
		env = append(env, name+"="+spec.Env[name])
	}
	config := object{
		"Env": env, "User": spec.GetUser(), "WorkingDir": spec.GetWorkdir(),
		"Entrypoint": spec.GetStartup().GetEntrypoint(), "Cmd": spec.GetStartup().GetCmd(),
	}
	if signal := spec.GetStartup().GetStopSignal(); signal != "" {
		config["StopSignal"] = signal
	}
	return config
}

func (h *Handler) inspect(w http.ResponseWriter, r *http.Request, c *container) error {
	s, err := h.shownState(r.Context(), c)
	if err == nil && s.stored { // a client may only ever poll, and its end must come
		_, err = h.runningMain(r.Context(), c)
	}
	if err != nil {
		return err
	}
	config, fault, network := describeSpec(c.record.Spec), s.failure, "none"
	maps.Copy(config, object{
		"Image": c.Image, "Labels": c.labels(), "Tty": c.Tty, "OpenStdin": c.OpenStdin, "StdinOnce": c.StdinOnce,
		"Hostname": cmp.Or(c.record.Spec.GetRunOptions().GetHostname(), "sandbox"), "StopSignal": c.StopSignal, "StopTimeout": c.StopTimeout,
	})
	if s.fault != nil {
		fault = statusOf(s.fault).message
	}
	if c.record.Spec.GetNetwork().GetOpen() {
		network = "bridge"
	}
	host := object{"AutoRemove": c.AutoRemove, "Memory": c.Memory, "NetworkMode": network, "LogConfig": object{"Type": "json-file"}}
	_ = json.Unmarshal([]byte(c.record.Labels[labelOptions]), &host) // most containers have none
	started, finished := s.times()
	argv := c.argv()
	return reply(w, http.StatusOK, object{
		"Id": c.ID, "Name": "/" + c.name(), "Created": c.record.Created.AsTime(), "Image": c.ImageID, "Platform": "linux",
		"Path": argv[0], "Args": argv[1:], "Config": config, "Mounts": []object{},
		"State": object{
			"Status": s.status, "Running": s.running(), "Paused": s.status == paused, "Dead": s.status == dead, "Restarting": false,
			"OOMKilled": s.oomKilled, "ExitCode": s.code, "Error": fault, "StartedAt": started, "FinishedAt": finished,
		},
		"HostConfig":      host,
		"NetworkSettings": object{"Ports": c.published(s), "Networks": object{}},
	})
}

// filters are Docker's: a thing must match one value of each, and every label.
type filters map[string][]string

func parseFilters(r *http.Request, known ...string) (filters, error) {
	var given map[string]any // of lists, or of sets
	if text := r.URL.Query().Get("filters"); text != "" && json.Unmarshal([]byte(text), &given) != nil {
		return nil, api.Errorf(api.Invalid, "the filters are no JSON object")
	}
	f := filters{}
	for name, values := range given {
		if !slices.Contains(known, name) {
			return nil, unsupported("the filter " + name)
		}
		switch values := values.(type) {
		case object:
			f[name] = slices.Collect(maps.Keys(values))
		case []any:
			for _, value := range values {
				f[name] = append(f[name], fmt.Sprint(value))
			}
		default:
			return nil, api.Errorf(api.Invalid, "the filter %s is no list", name)
		}
	}
	return f, nil
}

func (f filters) allow(name string, matches func(string) bool) bool {
	return len(f[name]) == 0 || slices.ContainsFunc(f[name], matches)
}

func (f filters) allowContainer(c *container) bool {
	for _, pair := range f["label"] {
		name, wanted, exact := strings.Cut(pair, "=")
		if value, has := c.record.Labels[name]; !has || exact && value != wanted {
			return false
		}
	}
	return f.allow("id", func(id string) bool { return strings.HasPrefix(c.ID, id) }) &&
		f.allow("ancestor", func(image string) bool {
			return builder.ShortName(image) == builder.ShortName(c.Image) || image == c.ImageID
		}) &&
		f.allow("name", func(pattern string) bool {
			name, err := regexp.Compile(pattern)
			return err == nil && (name.MatchString(c.name()) || name.MatchString("/"+c.name()))
		})
}

// carryOn resumes, in the background, a container that has just been listed as paused though nobody asked for that. Its end must come.
func (h *Handler) carryOn(c *container) {
	if c.record.Displaced && !c.record.OnHold {
		h.waking.DoChan(c.ID, func() (any, error) { // the next listing tries again
			return h.yard.Resume(h.life, client.Batch{Sandboxes: []*client.Sandbox{h.yard.Sandbox(c.ID)}, Queue: queueFor, AsACall: true})
		})
	}
}

// statesAtOnce bounds a listing's calls.
const statesAtOnce = 32

func (h *Handler) list(w http.ResponseWriter, r *http.Request) error {
	f, err := parseFilters(r, "label", "id", "ancestor", "name", "status")
	if err != nil {
		return err
	}
	records, err := h.yard.ListSandboxes(r.Context(), map[string]string{labelMark: "1"})
	if err != nil {
		return err
	}
	all := slices.DeleteFunc(h.containers(records), func(c *container) bool { return !f.allowContainer(c) })
	slices.SortFunc(all, byAge)
	states := make([]state, len(all))
	calls, ctx := errgroup.WithContext(r.Context())
	calls.SetLimit(statesAtOnce)
	for i, c := range all {
		calls.Go(func() error {
			s, err := h.shownState(ctx, c)
			if api.KindOf(err) == api.NotFound {
				return nil
			}
			if states[i] = s; s.stored {
				h.carryOn(c)
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	limit, _ := strconv.Atoi(r.URL.Query().Get("limit"))
	listed := []object{}
	for i, c := range slices.Backward(all) {
		s := states[i]
		shown := s.running() || s.status != "" && (isOn(r, "all") || limit > 0 || len(f["status"]) > 0)
		if shown && f.allow("status", func(status string) bool { return status == s.status }) && (limit <= 0 || len(listed) < limit) {
			listed = append(listed, object{
				"Id": c.ID, "Names": []string{"/" + c.name()}, "Image": c.Image, "ImageID": c.ImageID, "Labels": c.labels(),
				"Command": strings.Join(c.argv(), " "), "Created": c.record.Created.Seconds, "State": s.status, "Status": s.String(),
				"Ports": c.published(s).listed(),
			})
		}
	}
	return reply(w, http.StatusOK, listed)
}

func (s state) String() string {
	if s.status == exited {
		return fmt.Sprintf("Exited (%d)", s.code)
	}
	return map[string]string{created: "Created", running: "Up", paused: "Up (Paused)", dead: "Dead"}[s.status]
}
