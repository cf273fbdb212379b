package e2b

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/builder"
)

func describeSnapshot(snap *api.Snapshot) object {
	names := []string{}
	if name := snap.Labels[labelName]; name != "" {
		names = append(names, name)
	}
	return object{"snapshotID": snap.Id, "names": names}
}

// snapshot also publishes a snapshot that has a name, so that the name works as a template.
func (h *Handler) snapshot(w http.ResponseWriter, r *http.Request) error {
	var req struct {
		Name   string
		Memory *bool
	}
	box, _, err := h.open(r, &req)
	if err = cmp.Or(err, keepsMemory(req.Memory)); err != nil {
		return err
	}
	name := imageName(req.Name)
	snap, err := h.takeSnapshot(r.Context(), box, map[string]string{labelSource: box.Id, labelName: name}, nil)
	if err != nil {
		return err
	}
	if name != "" {
		if err := h.publish(r.Context(), snap, name); err != nil {
			_ = snap.Delete(r.Context())
			return err
		}
	}
	return reply(w, http.StatusCreated, describeSnapshot(snap.Info))
}

func (h *Handler) publish(ctx context.Context, snap *client.Snapshot, name string) error {
	_, err := client.Call(ctx, h.yard, h.yard.Yard.NameImage, &api.NameImageRequest{Name: name, Snapshot: snap.ID})
	return err
}

func (h *Handler) listSnapshots(w http.ResponseWriter, r *http.Request) error {
	labels := map[string]string{}
	for parameter, label := range map[string]string{"sandboxID": labelSource, "name": labelName} {
		if value := r.URL.Query().Get(parameter); value != "" {
			labels[label] = imageName(value)
		}
	}
	return page(w, r, labels, func(req *api.ListRequest) (items []listed, next string, err error) {
		res, err := client.Call(r.Context(), h.yard, h.yard.Yard.ListSnapshots, req)
		for _, snap := range res.GetSnapshots() {
			// An empty source marks one that we took for our own use.
			source, marked := snap.Labels[labelSource]
			if source != "" || !marked && snap.Sandbox != "" && snap.Labels[builder.LabelStep] == "" {
				items = append(items, newListed(snap.Created.AsTime(), snap.Id, describeSnapshot(snap)))
			}
		}
		return items, res.GetNextPage(), err
	})
}

func (h *Handler) image(ctx context.Context, template string) (*api.Image, error) {
	return client.Call(ctx, h.yard, h.yard.Yard.GetImage, &api.GetRequest{Id: imageName(template)})
}

// deleteTemplate removes a snapshot, an image, or both if one is the other's name.
func (h *Handler) deleteTemplate(w http.ResponseWriter, r *http.Request) error {
	ctx, name := r.Context(), imageName(r.PathValue("template"))
	snap, err := h.yard.Snapshot(name).Get(ctx)
	doomed := []*api.Snapshot{snap}
	if err == nil {
		name = snap.Labels[labelName]
	} else if api.KindOf(err) == api.NotFound {
		doomed, err = h.yard.ListSnapshots(ctx, map[string]string{labelName: name})
		// Nameless snapshots have the label too, and so do descendants, which inherit it.
		doomed = slices.DeleteFunc(doomed, func(s *api.Snapshot) bool { return name == "" || s.Labels[labelSource] != s.Sandbox })
	}
	if err != nil {
		return err
	}
	image, err := h.image(ctx, name)
	if err == nil && snap != nil {
		var named []*api.Snapshot
		named, err = h.yard.ListSnapshots(ctx, map[string]string{labelName: name})
		isTwin := func(s *api.Snapshot) bool {
			return s.Id != snap.Id && s.Digest == image.Digest && s.Labels[labelSource] == s.Sandbox
		}
		if slices.ContainsFunc(named, isTwin) {
			image = nil // the name is as much that one's
		}
	}
	switch {
	case api.KindOf(err) == api.NotFound && len(doomed) > 0:
		err = nil
	case err == nil && (snap == nil || snap.Digest == image.GetDigest()):
		_, err = client.Call(ctx, h.yard, h.yard.Yard.DeleteImage, &api.GetRequest{Id: name})
	}
	for _, snap := range doomed {
		if err == nil {
			err = h.yard.Snapshot(snap.Id).Delete(ctx)
		}
	}
	if err != nil {
		return err
	}
	return reply(w, http.StatusNoContent, nil)
}
