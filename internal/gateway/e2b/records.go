package e2b

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
)

// A template build takes several requests, which may reach different gateways.
// What they share is the build's record: a few files in a sandbox that runs no
// code of the user's. When the build ends, that sandbox is snapshotted and
// destroyed, and later requests read the snapshot.
const (
	requestFile  = "/request"  // the name and size asked for
	startedDir   = "/started"  // made by the one gateway that runs the build
	progressFile = "/progress" // the status and the log so far
	resultFile   = "/result"   // the last progress, which is read only from the snapshot

	// A record lives this long before its build starts, between its build's heartbeats, and after its build.
	lifeBeforeBuild = time.Hour
	lifeDuringBuild = 5 * time.Minute
	lifeAfterBuild  = 24 * time.Hour

	// A build whose progress has not been written for staleAfter has lost its gateway.
	heartbeat  = 5 * time.Second
	staleAfter = time.Minute
)

// startHelper starts a sandbox that only holds files.
func (h *Handler) startHelper(ctx context.Context, labels map[string]string, life time.Duration) (*client.Sandbox, error) {
	box, err := h.yard.Create(ctx, image.BaseName, client.Options{Labels: labels, TTL: life, Queue: queueFor})
	if api.KindOf(err) == api.NotFound {
		err = api.Errorf(api.NotFound, "building a template needs the image %q: run `forkyard image import base`", image.BaseName)
	}
	return box, err
}

// readSnapshot calls read with a fork of a helper's snapshot, and then destroys the fork.
func (h *Handler) readSnapshot(ctx context.Context, id string, read func(*client.Sandbox) error) error {
	labels := map[string]string{labelHelper: "reader", labelBuild: ""}
	forks, err := h.yard.Snapshot(id).Fork(ctx, 1, client.Options{Labels: labels, TTL: lifeBeforeBuild, Queue: queueFor})
	if err != nil {
		return err
	}
	defer func() { _ = forks[0].Destroy(h.life) }()
	return read(forks[0])
}

// putJSON writes a file that readers see whole or not at all.
func (h *Handler) putJSON(ctx context.Context, box *client.Sandbox, file string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	partial := file + ".partial"
	if err := box.Write(ctx, partial, data); err != nil {
		return err
	}
	return h.rename(ctx, box, partial, file)
}

func getJSON(ctx context.Context, box *client.Sandbox, file string, into any) error {
	data, err := box.Read(ctx, file)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, into)
}

// buildKey is the value of labelBuild.
func buildKey(template, id string) map[string]string {
	return map[string]string{labelBuild: template + ":" + id}
}

// liveRecord returns the record of a build that has not ended, or nil.
func (h *Handler) liveRecord(ctx context.Context, template, id string) (*client.Sandbox, error) {
	boxes, err := h.yard.ListSandboxes(ctx, buildKey(template, id))
	if err != nil || len(boxes) == 0 {
		return nil, err
	}
	return h.yard.Sandbox(boxes[0].Id), nil
}

// finishedRecord returns the record of a build that has ended, or nil.
func (h *Handler) finishedRecord(ctx context.Context, template, id string) (*api.Snapshot, error) {
	snapshots, err := h.yard.ListSnapshots(ctx, buildKey(template, id))
	if err != nil || len(snapshots) == 0 {
		return nil, err
	}
	return snapshots[0], nil
}

var errNoBuild = api.Errorf(api.NotFound, "the build was not found, or its record has expired")

type buildRequest struct {
	Name, Alias string
	Tags        []string
	CPUCount    uint32
	MemoryMB    uint64
}

// names returns the template's id, and the images that the build publishes.
func (b buildRequest) names() (template string, tags, images []string) {
	template, tag, _ := strings.Cut(cmp.Or(b.Name, b.Alias), ":")
	if tags = b.Tags; tag != "" || len(tags) == 0 {
		tags = append(tags, cmp.Or(tag, defaultTag))
	}
	for _, tag := range tags {
		images = append(images, imageName(template+":"+tag))
	}
	return template, tags, images
}

func (h *Handler) requestBuild(w http.ResponseWriter, r *http.Request) error {
	var req buildRequest
	if err := decode(r, &req); err != nil {
		return err
	}
	template, tags, images := req.names()
	if template == "" {
		return invalid("the template has no name")
	}
	if err := builderOf(template).refusal(); err != nil {
		return err
	}
	id := uuid.NewString()
	labels := buildKey(template, id)
	labels[labelHelper] = "record of " + template
	record, err := h.startHelper(r.Context(), labels, lifeBeforeBuild)
	if err != nil {
		return err
	}
	if err := h.putJSON(r.Context(), record, requestFile, req); err != nil {
		_ = record.Destroy(h.life)
		return err
	}
	return reply(w, http.StatusAccepted, object{
		"templateID": template, "buildID": id, "public": false, "names": images, "tags": tags, "aliases": []string{template},
	})
}

func (h *Handler) startBuild(w http.ResponseWriter, r *http.Request) error {
	ctx, template, id := r.Context(), r.PathValue("template"), r.PathValue("id")
	record, err := h.liveRecord(ctx, template, id)
	if err != nil {
		return err
	}
	if record == nil {
		finished, err := h.finishedRecord(ctx, template, id)
		if finished == nil {
			return cmp.Or(err, errNoBuild)
		}
		return reply(w, http.StatusAccepted, nil) // a retry
	}
	b := &build{Handler: h, record: record, progress: progress{Status: building}}
	if err := cmp.Or(decode(r, &b.recipe), getJSON(ctx, record, requestFile, &b.request)); err != nil {
		return err
	}
	// From here on the caller's leaving must not leave a build that is claimed and not run.
	claim, err := record.Exec(h.life, &api.ExecRequest{Argv: []string{"mkdir", startedDir}}, client.Output{})
	if err != nil {
		return err
	}
	if claim.Exit.Code == 0 {
		if err := b.save(h.life, b.currentProgress()); err != nil {
			_ = record.Destroy(h.life)
			return err
		}
		go b.run(h.life)
	}
	return reply(w, http.StatusAccepted, nil)
}

// save records the progress of a build that is under way.
func (b *build) save(ctx context.Context, p progress) error {
	if err := b.putJSON(ctx, b.record, progressFile, p); err != nil {
		return err
	}
	renewal := &api.UpdateRequest{Target: b.record.Target(), Ttl: durationpb.New(lifeDuringBuild)}
	_, err := client.Call(ctx, b.yard, b.yard.Yard.Update, renewal)
	return err
}

// finish records a build's end, and the snapshot that it has published, if any.
func (b *build) finish(ctx context.Context, p progress, result string) error {
	if err := b.putJSON(ctx, b.record, resultFile, p); err != nil {
		return err
	}
	labels := map[string]string{labelSource: "", labelResult: result}
	if _, err := b.record.Snapshot(ctx, client.Options{Labels: labels, TTL: lifeAfterBuild}); err != nil {
		return err
	}
	return b.record.Destroy(ctx)
}

// readProgress looks at the live record first: by the time that it goes, the finished one exists.
func (h *Handler) readProgress(ctx context.Context, template, id string) (p progress, err error) {
	record, err := h.liveRecord(ctx, template, id)
	if err != nil {
		return p, err
	}
	if record != nil {
		err = getJSON(ctx, record, progressFile, &p)
		if err == nil && time.Since(p.Written) < staleAfter {
			return p, nil
		}
		if kind := api.KindOf(err); err != nil && kind != api.NotFound && kind != api.SandboxLost {
			return p, err
		}
	}

	finished, listErr := h.finishedRecord(ctx, template, id)
	switch {
	case listErr != nil:
		return p, listErr
	case finished != nil:
		err = h.readSnapshot(ctx, finished.Id, func(box *client.Sandbox) error { return getJSON(ctx, box, resultFile, &p) })
		return p, err
	case record == nil:
		return p, errNoBuild
	case api.KindOf(err) == api.NotFound:
		return progress{Status: waiting}, nil
	}
	p.Status = failed
	p.Reason = &reason{Message: "the gateway that ran this build, or the host that kept its record, has stopped; build again"}
	return p, nil
}

func (h *Handler) buildStatus(w http.ResponseWriter, r *http.Request) error {
	p, err := h.readProgress(r.Context(), r.PathValue("template"), r.PathValue("id"))
	if err != nil {
		return err
	}
	offset, _ := strconv.Atoi(r.URL.Query().Get("logsOffset"))
	status := object{
		"templateID": r.PathValue("template"), "buildID": r.PathValue("id"), "status": p.Status,
		"logs": []string{}, "logEntries": append([]logEntry{}, p.Log[min(max(offset, 0), len(p.Log)):]...),
	}
	if p.Reason != nil {
		status["reason"] = p.Reason
	}
	return reply(w, http.StatusOK, status)
}
