package e2b

import (
	"cmp"
	"context"
	"net/http"
	"regexp"
	"strings"

	"github.com/google/uuid"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// The tag TAG of a template is the image TEMPLATE:TAG, and its default tag is the image TEMPLATE.
const defaultTag = "default"

// imageName drops the tag that E2B gives to whatever has none.
func imageName(template string) string { return strings.TrimSuffix(template, ":"+defaultTag) }

// buildIDOf is the id under which lists show an image's build. It comes from
// the content, so it needs no record, and is valid for as long as a tag has that content.
func buildIDOf(image *api.Image) string {
	return uuid.NewSHA1(uuid.Nil, []byte(image.Digest)).String()
}

type taggedImage struct {
	tag   string
	image *api.Image
}

// tagsOf returns a template's tags. It has at least one, or is not found.
func (h *Handler) tagsOf(ctx context.Context, template string) ([]taggedImage, error) {
	res, err := client.Call(ctx, h.yard, h.yard.Yard.ListImages, &api.ListImagesRequest{Prefix: template})
	if err != nil {
		return nil, err
	}
	var tags []taggedImage
	for _, image := range res.Images {
		if image.Name == template {
			tags = append(tags, taggedImage{defaultTag, image})
		} else if tag, ok := strings.CutPrefix(image.Name, template+":"); ok {
			tags = append(tags, taggedImage{tag, image})
		}
	}
	if len(tags) == 0 {
		return nil, errNoTemplate(template)
	}
	return tags, nil
}

func errNoTemplate(template string) error {
	return api.Errorf(api.NotFound, "template '%s' not found; `forkyard image import` adds an image", template)
}

func (h *Handler) listTags(w http.ResponseWriter, r *http.Request) error {
	if r.PathValue("what") != "tags" {
		return unsupported(r.Method + " " + r.URL.Path)
	}
	tags, err := h.tagsOf(r.Context(), r.PathValue("template"))
	if err != nil {
		return err
	}
	var list []object
	for _, t := range tags {
		list = append(list, object{"tag": t.tag, "buildID": buildIDOf(t.image), "createdAt": t.image.Created.AsTime()})
	}
	return reply(w, http.StatusOK, list)
}

func (h *Handler) templateExists(w http.ResponseWriter, r *http.Request) error {
	template := imageName(r.PathValue("template"))
	if _, err := h.tagsOf(r.Context(), template); err != nil {
		return err
	}
	return reply(w, http.StatusOK, object{"templateID": template, "public": false})
}

// A source is what a template's reference stands for. It is an image or a snapshot.
type source struct {
	image, snapshot string
	// onlyIf is set for a build that is reached through a tag, which may move.
	onlyIf *api.Image
}

// findBuild returns what TEMPLATE:BUILD_ID stands for. The id is that of a tag, or of a recent build.
func (h *Handler) findBuild(ctx context.Context, template, id string) (source, error) {
	tags, err := h.tagsOf(ctx, template)
	if err != nil {
		return source{}, err
	}
	for _, t := range tags {
		if buildIDOf(t.image) == id {
			return source{image: t.image.Name, onlyIf: t.image}, nil
		}
	}
	record, err := h.finishedRecord(ctx, template, id)
	if err != nil {
		return source{}, err
	}
	if result := record.GetLabels()[labelResult]; result != "" {
		return source{snapshot: result}, nil
	}
	return source{}, errNoTemplate(template + ":" + id)
}

var snapshotForm = regexp.MustCompile(`^[0-9a-z]{16}$`)

// sourcesOf returns what a reference may stand for, the likeliest first.
func (h *Handler) sourcesOf(ctx context.Context, reference string) ([]source, error) {
	name := imageName(reference)
	if template, id, _ := strings.Cut(name, ":"); len(id) == len(uuid.Nil.String()) && uuid.Validate(id) == nil {
		found, err := h.findBuild(ctx, template, id)
		if api.KindOf(err) != api.NotFound {
			return []source{found}, err
		}
	}
	// An image that the cluster lacks is pulled, so a snapshot comes before that.
	if snapshotForm.MatchString(name) {
		if _, err := h.image(ctx, name); api.KindOf(err) == api.NotFound {
			return []source{{snapshot: name}, {image: name}}, nil
		}
	}
	return []source{{image: name}, {snapshot: name}}, nil
}

func (h *Handler) assignTags(w http.ResponseWriter, r *http.Request) error {
	var req struct {
		Target string
		Tags   []string
	}
	if err := decode(r, &req); err != nil {
		return err
	}
	if len(req.Tags) == 0 {
		return invalid("the request has no tags")
	}
	tagged, err := h.tag(r.Context(), req.Target, req.Tags)
	for api.IsRenamed(err) {
		tagged, err = h.tag(r.Context(), req.Target, req.Tags)
	}
	if err != nil {
		return err
	}
	return reply(w, http.StatusCreated, object{"tags": req.Tags, "buildID": buildIDOf(tagged)})
}

// tag gives all the tags to one build.
func (h *Handler) tag(ctx context.Context, target string, tags []string) (tagged *api.Image, err error) {
	sources, err := h.sourcesOf(ctx, target)
	if err != nil {
		return nil, err
	}
	template, _, _ := strings.Cut(target, ":")
	from := sources[0]
	for _, tag := range tags {
		naming := &api.NameImageRequest{Name: imageName(template + ":" + tag), Image: from.image, Snapshot: from.snapshot, OnlyIf: cmp.Or(tagged, from.onlyIf)}
		if tagged, err = client.Call(ctx, h.yard, h.yard.Yard.NameImage, naming); err != nil {
			return nil, err
		}
	}
	return tagged, nil
}

func (h *Handler) removeTags(w http.ResponseWriter, r *http.Request) error {
	var req struct {
		Name string
		Tags []string
	}
	if err := decode(r, &req); err != nil {
		return err
	}
	for _, tag := range req.Tags {
		doomed := &api.GetRequest{Id: imageName(req.Name + ":" + tag)}
		if _, err := client.Call(r.Context(), h.yard, h.yard.Yard.DeleteImage, doomed); err != nil {
			return err
		}
	}
	return reply(w, http.StatusNoContent, nil)
}
