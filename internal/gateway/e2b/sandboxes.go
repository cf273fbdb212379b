package e2b

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/builder"
	"github.com/forkyard/forkyard/internal/image"
)

// Metadata are labels, so that `forkyard pause --label` reaches E2B's sandboxes. These labels are ours, and hidden.
const (
	ownLabels     = "e2b."
	labelTemplate = "e2b.template" // what the sandbox was created from
	labelPublic   = "e2b.public"   // its ports need no token
	labelNoUser   = "e2b.nouser"   // it was created without the default user
	labelSource   = "e2b.source"   // the sandbox that a snapshot is of
	labelName     = "e2b.name"     // a snapshot's name
	labelHelper   = "e2b.helper"   // the sandbox serves builds of this template
	labelBuild    = "e2b.build"    // the build that a sandbox or a snapshot is the record of
	labelResult   = "e2b.result"   // the snapshot that a finished build has published
	labelUpload   = "e2b.upload"   // the upload that a snapshot holds
)

const (
	defaultTimeout = 5 * time.Minute
	// queueFor lets a burst wait for room, within the SDKs' 60 seconds for a request.
	queueFor = 30 * time.Second
)

// seconds is a timeout, which a request may leave out.
type seconds *int32

func lifetime(timeout seconds) time.Duration {
	if timeout == nil {
		return defaultTimeout
	}
	return max(time.Duration(*timeout)*time.Second, time.Millisecond) // to us, zero would mean for ever
}

// keyOf makes a request's Idempotency-Key ours.
func keyOf(r *http.Request) string {
	if key := r.Header.Get("Idempotency-Key"); key != "" {
		return fmt.Sprintf("e2b-%x", sha256.Sum256([]byte(r.URL.Path+" "+key)))
	}
	return client.NewKey()
}

// start forks a template, which is an image's name, a build or a snapshot's id.
func (h *Handler) start(ctx context.Context, template string, req *api.ForkRequest) ([]*api.Sandbox, error) {
	sources, err := h.sourcesOf(ctx, template)
	if err != nil {
		return nil, err
	}
	req.Queue = durationpb.New(queueFor)
	for _, from := range sources {
		req.Source, req.OnlyIf = &api.ForkRequest_Image{Image: from.image}, from.onlyIf
		if from.image == "" {
			req.Source = &api.ForkRequest_Snapshot{Snapshot: from.snapshot}
		}
		res, err := client.Call(ctx, h.yard, h.yard.Yard.Fork, req)
		if api.IsRenamed(err) {
			return h.start(ctx, template, req)
		} else if api.KindOf(err) != api.NotFound {
			return res.GetSandboxes(), err
		}
	}
	return nil, errNoTemplate(template)
}

func (h *Handler) create(w http.ResponseWriter, r *http.Request) error {
	var req struct {
		TemplateID          string
		Timeout             seconds
		CPUCount            uint32
		MemoryMB            uint64
		AutoPause           bool
		AutoPauseMemory     *bool
		AllowInternetAccess *bool `json:"allow_internet_access"`
		Network             networkRules
		Metadata, EnvVars   map[string]string
		VolumeMounts        []any
		IAM                 map[string]any
	}
	if err := decode(r, &req); err != nil {
		return err
	}
	if len(req.VolumeMounts)+len(req.IAM) > 0 {
		return unsupported("volumes or IAM tokens")
	}
	req.Network.AllowInternetAccess = req.AllowInternetAccess
	network, err := req.Network.network()
	if err = cmp.Or(err, keepsMemory(req.AutoPauseMemory)); err != nil {
		return err
	}
	template, err := templateFor(req.TemplateID, req.Metadata)
	if err != nil {
		return err
	}
	public := cmp.Or(req.Network.AllowPublicTraffic, &h.options.PublicPorts)
	labels := metadata(req.Metadata)
	labels[labelTemplate], labels[labelPublic] = imageName(template), strconv.FormatBool(*public)
	limits, err := h.limitsFor(Size{req.CPUCount, req.MemoryMB}, req.Metadata)
	if err = cmp.Or(err, frameworkOf(labels).refusal()); err != nil {
		return err
	}
	boxes, err := h.start(r.Context(), template, &api.ForkRequest{
		Key: keyOf(r), Count: 1, Labels: labels, Ttl: durationpb.New(lifetime(req.Timeout)),
		Spec: &api.Spec{Env: req.EnvVars, Network: network, Limits: limits, PauseOnExpiry: &req.AutoPause},
	})
	if err != nil {
		return err
	}
	box, err := h.settleDefaultUser(r.Context(), boxes[0])
	if err != nil {
		go func() { _ = h.sandbox(boxes[0].Id).Destroy(h.life) }() // or else it expires
		return err
	}
	return reply(w, http.StatusCreated, h.describe(r, box))
}

// templateFor returns what a new sandbox starts from. Some frameworks leave the template at its default and name an
// image in the metadata, under "image" or a key that ends in "/image" or ".image". It must never be passed over.
func templateFor(requested string, metadata map[string]string) (string, error) {
	if requested != "" && requested != image.BaseName {
		return requested, nil
	}
	var named []string
	for key, value := range metadata {
		namesImage := key == "image" || strings.HasSuffix(key, "/image") || strings.HasSuffix(key, ".image")
		if namesImage && !slices.Contains(named, value) {
			named = append(named, value)
		}
	}
	switch {
	case len(named) == 0:
		return image.BaseName, nil
	case len(named) > 1 || named[0] == "":
		return "", invalid("the metadata must name one image, and names %q", named)
	}
	return named[0], nil
}

// domainOf returns the name by which the caller reached the gateway, less E2B's usual "api.".
func domainOf(r *http.Request) string {
	host, port, err := net.SplitHostPort(r.Host)
	if err != nil {
		return strings.TrimPrefix(r.Host, "api.")
	}
	if addr, err := netip.ParseAddr(host); err == nil && addr.IsLoopback() {
		host = "localhost" // every name beneath it is loopback too
	}
	return net.JoinHostPort(strings.TrimPrefix(host, "api."), port)
}

func keepsMemory(memory *bool) error {
	if memory != nil && !*memory {
		return unsupported("saving or resuming files without memory")
	}
	return nil
}

// metadata returns labels without our own.
func metadata(labels map[string]string) map[string]string {
	visible := map[string]string{}
	maps.Copy(visible, labels)
	maps.DeleteFunc(visible, func(key, _ string) bool {
		return strings.HasPrefix(key, ownLabels) || strings.HasPrefix(key, builder.LabelStep)
	})
	return visible
}

func templateOf(box *api.Sandbox) string {
	return cmp.Or(box.Labels[labelTemplate], box.Spec.GetImage())
}

// isPaused is false of a sandbox that its host has paused unasked. That still expires, and any call resumes it.
func isPaused(box *api.Sandbox) bool {
	return box.State == api.Sandbox_PAUSED && !box.Displaced && box.Expires == nil
}

func stateOf(box *api.Sandbox) string {
	if isPaused(box) {
		return "paused"
	}
	return "running"
}

// summary is a sandbox as lists show it.
func summary(box *api.Sandbox) object {
	end := time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
	if box.Expires != nil {
		end = box.Expires.AsTime()
	}
	return object{
		"sandboxID": box.Id, "templateID": templateOf(box), "alias": templateOf(box), "clientID": "forkyard", "envdVersion": envdVersion,
		"state": stateOf(box), "metadata": metadata(box.Labels), "startedAt": box.Created.AsTime(), "endAt": end,
		"pausedRetentionSeconds": nil, "expiresAt": nil,
		// A sandbox has a share of all its host's cores, whose number we guess to be like ours.
		"cpuCount": box.Spec.GetLimits().GetCpus(), "memoryMB": box.Spec.GetLimits().GetMemoryMb(), "diskSizeMB": box.Spec.GetLimits().GetDiskMb(),
	}
}

// describe is a sandbox with its tokens.
func (h *Handler) describe(r *http.Request, box *api.Sandbox) object {
	all := summary(box)
	token := h.token(r, forEnvd, box.Id)
	h.remember(box).noteToken(token)
	all["envdAccessToken"], all["trafficAccessToken"] = token, h.token(r, forTraffic, box.Id)
	// Without a domain the SDKs would give out addresses at E2B's own service.
	all["domain"] = cmp.Or(h.options.Domain, domainOf(r))
	all["allowInternetAccess"] = box.Spec.GetNetwork().GetOpen()
	all["lifecycle"] = object{"autoResume": true, "onTimeout": map[bool]string{false: "kill", true: "pause"}[box.Spec.GetPauseOnExpiry()]}
	return all
}

// onlyGeneration is the one that E2B's clients see. They know nothing of generations, and a fork or a snapshot carries only an id.
// So a sandbox that has been lost or rolled back is gone for good, as on E2B, and state cannot move backwards behind their backs.
const onlyGeneration = 1

func (h *Handler) sandbox(id string) *client.Sandbox { return h.yard.SandboxAt(id, onlyGeneration) }

func isLost(box *api.Sandbox) bool {
	return box.State == api.Sandbox_LOST || box.Generation != onlyGeneration
}

func errLost(id string) error {
	return api.Errorf(api.SandboxLost, "sandbox %s has been lost or rolled back", id)
}

// afterALoss follows the message of one.
const afterALoss = ". To E2B's clients it is gone for good; `forkyard resume ID` and then `forkyard fork ID` give what was saved a new id"

// findAtOnce is find for a call that may save a sandbox that is overdue.
func (h *Handler) findAtOnce(ctx context.Context, id string) (*api.Sandbox, error) {
	box, err := h.yard.Sandbox(id).Get(ctx)
	switch {
	case err != nil:
		return nil, err
	case isLost(box):
		return nil, errLost(id)
	}
	return box, nil
}

// open reads a request's body, and finds the sandbox in its path.
func (h *Handler) open(r *http.Request, body any) (*api.Sandbox, *client.Sandbox, error) {
	if err := decode(r, body); err != nil {
		return nil, nil, err
	}
	box, err := h.findAtOnce(r.Context(), r.PathValue("id"))
	return box, h.sandbox(box.GetId()), err
}

func (h *Handler) info(w http.ResponseWriter, r *http.Request) error {
	box, err := h.find(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, h.describe(r, box))
}

func (h *Handler) kill(w http.ResponseWriter, r *http.Request) error {
	box := h.yard.Sandbox(r.PathValue("id"))
	_, err := box.Get(r.Context())
	if err == nil {
		err = box.Destroy(r.Context())
	}
	if err != nil {
		return err
	}
	return reply(w, http.StatusNoContent, nil)
}

func (h *Handler) expireIn(ctx context.Context, box *client.Sandbox, d time.Duration) (*api.Sandbox, error) {
	return client.Call(ctx, h.yard, h.yard.Yard.Update, &api.UpdateRequest{Target: box.Target(), Ttl: durationpb.New(d)})
}

// needsLife reports whether a connect is to give the sandbox that long to live.
func needsLife(box *api.Sandbox, life time.Duration) bool {
	if box.OnHold || box.Displaced || isPaused(box) { // a resume gives it all of its own again
		return box.Ttl != nil && box.Ttl.AsDuration() < life
	}
	return box.Expires != nil && time.Until(box.Expires.AsTime()) < life
}

// takeSnapshot leaves a paused sandbox paused. A resume would start its timeout again, which would destroy it. A hold is waited out.
func (h *Handler) takeSnapshot(ctx context.Context, box *api.Sandbox, labels map[string]string, ttl *durationpb.Duration) (*client.Snapshot, error) {
	info, err := client.Call(ctx, h.yard, h.yard.Yard.TakeSnapshot, &api.TakeSnapshotRequest{
		Target: h.sandbox(box.Id).Target(), Labels: labels, Ttl: ttl, LastSaved: isPaused(box) && !box.OnHold,
	})
	if err != nil {
		return nil, err
	}
	snap := h.yard.Snapshot(info.Id)
	snap.Info = info
	return snap, nil
}

// connect resumes a sandbox if need be, and never shortens its life.
func (h *Handler) connect(w http.ResponseWriter, r *http.Request) error {
	var req struct {
		Timeout  seconds
		Memory   *bool
		MemoryMB uint64
		CPUCount uint32
	}
	box, handle, err := h.open(r, &req)
	if err = cmp.Or(err, keepsMemory(req.Memory)); err != nil {
		return err
	}
	if has := box.Spec.GetLimits(); cmp.Or(req.MemoryMB, has.GetMemoryMb()) != has.GetMemoryMb() || cmp.Or(req.CPUCount, has.GetCpus()) != has.GetCpus() {
		return unsupported("changing a sandbox's memory or processors on resume")
	}
	// This comes first, or a sandbox that its timeout paused might be paused again at once.
	if life := lifetime(req.Timeout); needsLife(box, life) {
		if box, err = h.expireIn(r.Context(), handle, life); err != nil {
			return err
		}
	}
	status := http.StatusOK
	if box.State == api.Sandbox_PAUSED {
		outcomes, err := h.yard.Resume(r.Context(), client.Batch{Sandboxes: []*client.Sandbox{handle}, Queue: queueFor, AsACall: true})
		switch {
		case err != nil:
			return err
		case outcomes[0].Generation != onlyGeneration:
			return errLost(box.Id)
		case outcomes[0].Host != "": // under a hold its calls wait, as all do
			status, box.State = http.StatusCreated, api.Sandbox_LIVE
		}
		for _, text := range outcomes[0].Warnings { // the protocol has no place for them
			slog.Warn(text, "sandbox", box.Id)
		}
	}
	return reply(w, status, h.describe(r, box))
}

func (h *Handler) setTimeout(w http.ResponseWriter, r *http.Request) error {
	var req struct{ Timeout seconds }
	_, box, err := h.open(r, &req)
	if err == nil {
		_, err = h.expireIn(r.Context(), box, lifetime(req.Timeout))
	}
	if err != nil {
		return err
	}
	return reply(w, http.StatusNoContent, nil)
}

func (h *Handler) pause(w http.ResponseWriter, r *http.Request) error {
	var req struct{ Memory *bool }
	box, handle, err := h.open(r, &req)
	if err = cmp.Or(err, keepsMemory(req.Memory)); err != nil {
		return err
	}
	if isPaused(box) {
		return statusError{http.StatusConflict, "the sandbox is already paused"}
	}
	if err := handle.Pause(r.Context()); err != nil {
		return err
	}
	return reply(w, http.StatusNoContent, nil)
}

func (h *Handler) fork(w http.ResponseWriter, r *http.Request) error {
	req := struct {
		Count   uint32
		Timeout seconds
	}{Count: 1}
	box, _, err := h.open(r, &req)
	if err != nil {
		return err
	}
	// The time to live removes the snapshot if this gateway dies first.
	snap, err := h.takeSnapshot(r.Context(), box, map[string]string{labelSource: ""}, durationpb.New(10*time.Minute))
	if err != nil {
		return err
	}
	defer func() { go func() { _ = snap.Delete(h.life) }() }()
	res, err := client.Call(r.Context(), h.yard, h.yard.Yard.Fork, &api.ForkRequest{
		Key: keyOf(r), Source: &api.ForkRequest_Snapshot{Snapshot: snap.ID}, Count: req.Count,
		Ttl: durationpb.New(lifetime(req.Timeout)), Queue: durationpb.New(queueFor),
	})
	if err != nil {
		return err
	}
	var children []object
	for _, child := range res.Sandboxes {
		children = append(children, object{"sandbox": h.describe(r, child)})
	}
	return reply(w, http.StatusCreated, children)
}

// metrics returns one sample, taken now. Forkyard keeps no history for each sandbox.
func (h *Handler) metrics(w http.ResponseWriter, r *http.Request) error {
	const window = 100 * time.Millisecond
	before, err := h.find(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	now := time.Now()
	start, _ := strconv.ParseInt(r.URL.Query().Get("start"), 10, 64)
	end, noEnd := strconv.ParseInt(r.URL.Query().Get("end"), 10, 64)
	// The caller's "now" is in whole seconds, and a little older than ours.
	if before.Usage == nil || start > now.Unix()+1 || noEnd == nil && end < now.Unix()-2 {
		return reply(w, http.StatusOK, []object{})
	}
	time.Sleep(window)
	box, err := h.find(r.Context(), before.Id)
	if err != nil {
		return err
	}
	usage, limits := box.Usage, box.Spec.GetLimits()
	busy := max(usage.GetCpuUs(), before.Usage.CpuUs) - before.Usage.CpuUs
	return reply(w, http.StatusOK, []object{{
		"timestamp": now.UTC(), "timestampUnix": now.Unix(),
		"cpuCount": limits.GetCpus(), "cpuUsedPct": 100 * float64(busy) / float64(time.Since(now).Microseconds()) / float64(max(limits.GetCpus(), 1)),
		"memUsed": usage.GetPrivateBytes(), "memTotal": limits.GetMemoryMb() << 20, "memCache": 0,
		"diskUsed": usage.GetDiskBytes(), "diskTotal": limits.GetDiskMb() << 20,
	}})
}
