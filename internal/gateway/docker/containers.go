package docker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// A container's own labels are its sandbox's too, beside these.
const (
	labelMark     = api.DockerMark
	labelName     = labelMark + ".name"
	labelSettings = labelMark + ".settings"
	// labelOptions has its shownOptions, if any were given.
	labelOptions = labelMark + ".options"
)

// queueFor is how long a create waits for room. docker-py gives up after a minute.
const queueFor = 30 * time.Second

var namePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9_.-]*$`)

// idBeginning leaves out short words that could begin one of our ids, but none of Docker's, which are hexadecimal.
var idBeginning = regexp.MustCompile(`^([0-9a-f]+|.{8,})$`)

// settings are the options that a sandbox's spec has no place for.
type settings struct {
	Image, ImageID                        string
	Tty, OpenStdin, StdinOnce, AutoRemove bool      `json:",omitzero"`
	Init, OwnDisk                         bool      `json:",omitzero"`
	StopSignal                            string    `json:",omitzero"`
	StopTimeout                           *int      `json:",omitzero"`
	Memory                                int64     `json:",omitzero"`
	PidsLimit                             int32     `json:",omitzero"`
	ConsoleSize                           [2]uint32 `json:",omitzero"`
}

type container struct {
	settings
	// The sandbox stays at its first generation. Docker's clients cannot be told that state has gone back, so a loss is for good.
	*client.Sandbox
	// record is as it was when the container was first seen.
	record *api.Sandbox
	// ended is the number of the last run whose end this gateway has seen to. removed says that this has also removed the container.
	ended   atomic.Int64
	removed atomic.Bool
	// delivered is the number of the last run of whose output this gateway has given the CLI all.
	delivered atomic.Int64
}

func (h *Handler) containerOf(record *api.Sandbox) *container {
	c := &container{Sandbox: h.yard.SandboxAt(record.Id, 1), record: record}
	// The forks of a container inherit its labels, and are no containers.
	if record.Parent != "" || len(c.argv()) == 0 || json.Unmarshal([]byte(record.Labels[labelSettings]), &c.settings) != nil {
		return nil
	}
	return c
}

func (c *container) name() string { return cmp.Or(c.record.Labels[labelName], c.ID) }

func (c *container) argv() []string {
	return slices.Concat(c.record.Spec.GetStartup().GetEntrypoint(), c.record.Spec.GetStartup().GetCmd())
}

func (c *container) labels() map[string]string {
	labels := maps.Clone(c.record.Labels)
	maps.DeleteFunc(labels, func(name, _ string) bool { return strings.HasPrefix(name, labelMark) })
	return labels
}

func (h *Handler) containers(records []*api.Sandbox) (found []*container) {
	for _, record := range records {
		if c := h.containerOf(record); c != nil {
			found = append(found, c)
		}
	}
	return found
}

// named returns the containers with that name, less those that have removed themselves.
func (h *Handler) named(ctx context.Context, name string) ([]*container, error) {
	records, err := h.yard.ListSandboxes(ctx, map[string]string{labelName: name})
	return slices.DeleteFunc(h.containers(records), func(c *container) bool {
		if !c.AutoRemove {
			return false
		}
		_, err := h.shownState(ctx, c)
		return api.KindOf(err) == api.NotFound
	}), err
}

// find takes an id, a name, or the beginning of an id.
func (h *Handler) find(ctx context.Context, what string) (*container, error) {
	what = strings.TrimPrefix(what, "/")
	if c, ok := h.known.GetIfPresent(what); ok {
		return c, nil
	} else if what == "" {
		return nil, noContainer(what)
	}
	found, err := h.named(ctx, what)
	if err == nil && len(found) == 0 && idBeginning.MatchString(what) {
		var res *api.ListSandboxesResponse
		res, err = client.Call(ctx, h.yard, h.yard.Yard.ListSandboxes, &api.ListRequest{Prefix: what, Limit: 2})
		found = h.containers(res.GetSandboxes())
		if len(res.GetSandboxes()) > 1 {
			return nil, api.Errorf(api.Invalid, "several ids begin with %q", what)
		}
	}
	if err != nil || len(found) == 0 {
		return nil, cmp.Or(err, noContainer(what))
	}
	// A later one is about to be refused.
	c := slices.MinFunc(found, byAge)
	h.known.Set(c.ID, c)
	return c, nil
}

func byAge(a, b *container) int { return a.record.Created.AsTime().Compare(b.record.Created.AsTime()) }

func noContainer(what string) error {
	return api.Errorf(api.NotFound, "No such container: %.80s", what)
}

type containerEndpoint func(http.ResponseWriter, *http.Request, *container) error

// on finds the container that a request's path names.
func (h *Handler) on(serve containerEndpoint) endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		c, err := h.find(r.Context(), r.PathValue("id"))
		if err != nil {
			return err
		}
		return serve(w, r, c)
	}
}

func (h *Handler) create(w http.ResponseWriter, r *http.Request) error {
	var req createRequest
	if err := cmp.Or(decode(r, &req), checkPlatform(r)); err != nil {
		return err
	}
	if err := req.HostConfig.PortBindings.check(r); err != nil {
		return err
	}
	name := strings.TrimPrefix(r.URL.Query().Get("name"), "/")
	if name != "" && !namePattern.MatchString(name) {
		return api.Errorf(api.Invalid, "Invalid container name (%.80s), only %s are allowed", name, namePattern)
	}
	if _, err := parseSignal(cmp.Or(req.StopSignal, "TERM")); err != nil {
		return err
	}
	// Each looks for a namesake once it exists itself, so two cannot both keep a name. If both give way, the last to go finds it free.
	ctx := r.Context()
	for {
		if err := h.checkName(ctx, name, ""); err != nil {
			return err
		}
		var box *client.Sandbox
		err := h.withImage(ctx, req.Image, func(image *api.Image) (err error) {
			box, err = h.fork(ctx, req, name, image)
			return err
		})
		if err != nil {
			return err
		}
		err = h.checkName(ctx, name, box.ID)
		_, contested := errors.AsType[statusError](err)
		if err == nil {
			err = h.furnish(ctx, box, req.WorkingDir)
		}
		if err == nil {
			if req.HostConfig.AutoRemove {
				h.sweeping.Do(func() { go h.sweep() })
			}
			return reply(w, http.StatusCreated, object{"Id": box.ID, "Warnings": []string{}})
		}
		if box.Destroy(h.life) != nil || !contested {
			return err
		}
		time.Sleep(rand.N(contestPause))
	}
}

// contestPause is the most by which creates that want one name are spread out.
const contestPause = 200 * time.Millisecond

// checkName fails if another container than self has the name.
func (h *Handler) checkName(ctx context.Context, name, self string) error {
	if name == "" {
		return nil
	}
	all, err := h.named(ctx, name)
	for _, other := range all {
		if other.ID != self {
			return conflict("Conflict. The container name %q is already in use by container %q.", "/"+name, other.ID)
		}
	}
	return err
}

func (h *Handler) fork(ctx context.Context, req createRequest, name string, image *api.Image) (*client.Sandbox, error) {
	spec, err := req.spec(image.Spec, h.level())
	if err != nil {
		return nil, err
	}
	host := req.HostConfig
	encoded, _ := json.Marshal(settings{
		Image: req.Image, ImageID: imageID(image), Tty: req.Tty, OpenStdin: req.OpenStdin, StdinOnce: req.StdinOnce,
		StopSignal: spec.Startup.StopSignal, StopTimeout: req.StopTimeout, Init: host.Init, OwnDisk: len(host.StorageOpt) > 0,
		AutoRemove: host.AutoRemove, Memory: host.Memory, PidsLimit: host.PidsLimit, ConsoleSize: host.ConsoleSize,
	})
	labels := map[string]string{}
	maps.Copy(labels, req.Labels)
	labels[labelMark], labels[labelName], labels[labelSettings] = "1", name, string(encoded)
	if shown, _ := json.Marshal(host.shownOptions); string(shown) != "{}" {
		labels[labelOptions] = string(shown)
	}
	// An image's processes would keep the privileges that this container is denied.
	if strings.HasSuffix(image.Spec.GetImage(), afterExit) || spec.Restrictions != nil {
		labels[api.DockerFresh] = "1"
	}
	return h.yard.Create(ctx, image.Name, client.Options{Spec: spec, Labels: labels, Queue: queueFor, OnlyIf: image})
}

// furnish makes a new sandbox ready to be started.
func (h *Handler) furnish(ctx context.Context, box *client.Sandbox, workdir string) error {
	if workdir != "" {
		if _, err := box.Stat(ctx, workdir); err != nil {
			if err := box.MakeDir(ctx, workdir); err != nil {
				return err
			}
		}
	}
	// The main process of a committed image must be gone before the new one starts. Its host has killed it, unless that is of an earlier release.
	return killCommands(ctx, h.yard, box, func(command *api.CommandInfo) bool { return command.Tag == labelMark })
}

func killCommands(ctx context.Context, yard *client.Client, box *client.Sandbox, doomed func(*api.CommandInfo) bool) error {
	running, err := client.Call(ctx, yard, yard.Guest.ListCommands, box.Target())
	for _, command := range running.GetCommands() {
		if err == nil && doomed(command) {
			err = box.Signal(ctx, command.Command, int32(unix.SIGKILL))
		}
	}
	return err
}

func (h *Handler) remove(w http.ResponseWriter, r *http.Request, c *container) error {
	if !isOn(r, "force") {
		now, err := h.shownState(r.Context(), c)
		if err != nil {
			return err
		} else if now.running() {
			return conflict("cannot remove container %q: container is running: stop the container before removing or force remove", "/"+c.name())
		} else if now.printed && c.isBeingRead(r.Context(), now.main) {
			defer h.known.Invalidate(c.ID)
			return done(w, h.removeLater(r.Context(), c))
		}
	}
	defer h.known.Invalidate(c.ID)
	return done(w, c.Destroy(r.Context()))
}
