package docker

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/builder"
)

// untagged begins the name under which an image stays, until it is removed, whatever becomes of its tags.
const untagged = "docker-commit-"

func isUntagged(image *api.Image) bool { return strings.HasPrefix(image.Name, untagged) }

// reference joins a request's tag or digest to the name in another of its parameters.
func reference(r *http.Request, parameter string) string {
	name, tag := r.URL.Query().Get(parameter), r.URL.Query().Get("tag")
	if strings.Contains(tag, ":") {
		name += "@" + tag
	} else if tag != "" && name != "" {
		name += ":" + tag
	}
	return builder.ShortName(name)
}

// imageID covers the settings as well as the files, as Docker's does.
func imageID(image *api.Image) string {
	settings, _ := json.Marshal(describeSpec(image.Spec))
	return fmt.Sprintf("sha256:%x", sha256.Sum256(append(settings, image.Digest...)))
}

var idPattern = regexp.MustCompile(`^(?:sha256:)?([0-9a-f]{10,64})$`)

// findImage takes any spelling of a name, or the beginning of an id.
func (h *Handler) findImage(ctx context.Context, what string) (*api.Image, error) {
	if name, ok := h.imageNames.GetIfPresent(what); ok {
		if image, err := client.Call(ctx, h.yard, h.yard.Yard.GetImage, &api.GetRequest{Id: name}); err == nil && imageID(image) == what {
			return image, nil
		}
	}
	found, err := builder.Namesakes(ctx, h.yard, what)
	if err == nil && len(found) == 0 {
		found, err = h.withID(ctx, what)
	}
	if len(found) == 0 {
		return nil, cmp.Or(err, api.Errorf(api.NotFound, "No such image: %.300s", builder.WithTag(what)))
	}
	return found[max(slices.IndexFunc(found, isUntagged), 0)], nil // no other image can take that name
}

// withID returns an image under each of its names.
func (h *Handler) withID(ctx context.Context, what string) ([]*api.Image, error) {
	id := idPattern.FindStringSubmatch(what)
	if id == nil {
		return nil, nil
	}
	all, err := client.Call(ctx, h.yard, h.yard.Yard.ListImages, &api.ListImagesRequest{})
	return slices.DeleteFunc(all.GetImages(), func(image *api.Image) bool { return !strings.HasPrefix(imageID(image), "sha256:"+id[1]) }), err
}

// onImage finds the image that a request's path names before its verb.
func (h *Handler) onImage(verb string, serve func(http.ResponseWriter, *http.Request, *api.Image) error) endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		name, ok := strings.CutSuffix(r.PathValue("name"), verb)
		if !ok {
			return noSuchCall(w, r)
		}
		image, err := h.findImage(r.Context(), name)
		if err != nil {
			return err
		}
		return serve(w, r, image)
	}
}

func describeImage(image *api.Image, created any) object {
	tags, digests := []string{}, []string{}
	if name := builder.WithTag(builder.ShortName(image.Name)); strings.Contains(name, "@") {
		digests = append(digests, name)
	} else if !strings.HasPrefix(name, untagged) {
		tags = append(tags, name)
	}
	return object{
		"Id": imageID(image), "RepoTags": tags, "RepoDigests": digests, "Created": created, "Size": image.LogicalBytes,
		"Os": "linux", "Architecture": "amd64", "Config": describeSpec(image.Spec),
	}
}

func (h *Handler) inspectImage(w http.ResponseWriter, r *http.Request, image *api.Image) error {
	if isUntagged(image) {
		all, err := h.withID(r.Context(), imageID(image))
		if err != nil {
			return err
		} else if tagged := slices.DeleteFunc(all, isUntagged); len(tagged) > 0 {
			image = tagged[0]
		}
	}
	return reply(w, http.StatusOK, describeImage(image, image.Created.AsTime()))
}

func (h *Handler) listImages(w http.ResponseWriter, r *http.Request) error {
	f, err := parseFilters(r, "reference")
	if err != nil {
		return err
	}
	all, err := client.Call(r.Context(), h.yard, h.yard.Yard.ListImages, &api.ListImagesRequest{})
	if err != nil {
		return err
	}
	listed, tagged := []object{}, map[string]bool{}
	for _, image := range all.Images {
		if !isUntagged(image) {
			tagged[imageID(image)] = true
		}
	}
	for _, image := range all.Images {
		if isUntagged(image) && tagged[imageID(image)] {
			continue
		}
		if f.allow("reference", func(pattern string) bool {
			if builder.WithTag(pattern) != pattern {
				pattern += ":*"
			}
			matches, _ := path.Match(builder.WithTag(builder.ShortName(pattern)), builder.WithTag(builder.ShortName(image.Name)))
			return matches
		}) {
			h.imageNames.Set(imageID(image), image.Name)
			listed = append(listed, describeImage(image, image.Created.GetSeconds()))
		}
	}
	return reply(w, http.StatusOK, listed)
}

// keep lets an image outlast its name.
func (h *Handler) keep(ctx context.Context, image *api.Image) error {
	all, err := h.withID(ctx, imageID(image))
	if err == nil && !slices.ContainsFunc(all, isUntagged) {
		_, err = client.Call(ctx, h.yard, h.yard.Yard.NameImage, &api.NameImageRequest{Name: untagged + client.NewKey(), Image: image.Name})
	}
	return err
}

// tag gives an image another name. One that had that name stays, as under Docker.
func (h *Handler) tag(ctx context.Context, image *api.Image, name string) error {
	before, err := client.Call(ctx, h.yard, h.yard.Yard.GetImage, &api.GetRequest{Id: name})
	if err == nil && imageID(before) != imageID(image) {
		err = h.keep(ctx, before)
	}
	if err == nil || api.KindOf(err) == api.NotFound {
		_, err = client.Call(ctx, h.yard, h.yard.Yard.NameImage, &api.NameImageRequest{Name: name, Image: image.Name})
	}
	return err
}

func (h *Handler) tagImage(w http.ResponseWriter, r *http.Request, image *api.Image) error {
	if err := h.tag(r.Context(), image, reference(r, "repo")); err != nil {
		return err
	}
	return reply(w, http.StatusCreated, nil)
}

// removeImage removes a name in all its spellings, and with its last name the image.
func (h *Handler) removeImage(w http.ResponseWriter, r *http.Request, image *api.Image) error {
	ctx := r.Context()
	doomed, err := builder.Namesakes(ctx, h.yard, r.PathValue("name"))
	if err != nil {
		return err
	}
	all, err := h.withID(ctx, imageID(image))
	if err != nil {
		return err
	}
	tags := map[string]bool{}
	for _, one := range all {
		if !isUntagged(one) {
			tags[builder.ShortName(one.Name)] = true
		}
	}
	if len(tags) <= 1 {
		doomed = append(all, doomed...)
	} else if len(doomed) == 0 {
		return conflict("unable to delete %s - image is referenced in multiple repositories; give its name", r.PathValue("name"))
	}
	for _, one := range slices.Backward(doomed) {
		if imageID(one) != imageID(image) { // it had lost the name to this one
			if err := h.keep(ctx, one); err != nil {
				return err
			}
		}
		if _, err := client.Call(ctx, h.yard, h.yard.Yard.DeleteImage, &api.GetRequest{Id: one.Name}); err != nil {
			return err
		}
	}
	return reply(w, http.StatusOK, []object{{"Untagged": builder.WithTag(image.Name)}})
}

func (h *Handler) pull(w http.ResponseWriter, r *http.Request) error {
	if err := checkPlatform(r); err != nil {
		return err
	}
	var login struct {
		client.Login
		IdentityToken, RegistryToken string
	}
	if header := strings.TrimRight(r.Header.Get("X-Registry-Auth"), "="); header != "" {
		if text, err := base64.RawURLEncoding.DecodeString(header); err != nil || json.Unmarshal(text, &login) != nil {
			return api.Errorf(api.Invalid, "X-Registry-Auth is not JSON in base64")
		} else if login.IdentityToken+login.RegistryToken != "" {
			return unsupported("a login by IdentityToken or RegistryToken")
		}
	}
	name := reference(r, "fromImage")
	_, err := h.findImage(r.Context(), name)
	status := "Status: Image is up to date for "
	if api.KindOf(err) == api.NotFound {
		_, err = h.yard.Pull(r.Context(), name, login.Login)
		status = "Status: Downloaded newer image for "
	}
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, object{"status": status + builder.WithTag(name)})
}

func (h *Handler) commit(w http.ResponseWriter, r *http.Request) error {
	c, err := h.find(r.Context(), r.URL.Query().Get("container"))
	if err = cmp.Or(decode(r, &struct{}{}), err); err != nil {
		return err
	}
	if _, err := h.mainEntry(r.Context(), c); err != nil { // one that has ended passes on no processes
		return err
	}
	record, err := c.Get(r.Context())
	if err != nil {
		return err
	}
	// The image keeps what the snapshot has, so that need not last.
	snap, err := client.Call(r.Context(), h.yard, h.yard.Yard.TakeSnapshot,
		&api.TakeSnapshotRequest{Target: c.Target(), Ttl: durationpb.New(10 * time.Minute), LastSaved: record.OnHold})
	if err != nil {
		return err
	}
	image, err := client.Call(r.Context(), h.yard, h.yard.Yard.NameImage, &api.NameImageRequest{Name: untagged + snap.Id, Snapshot: snap.Id})
	if name := reference(r, "repo"); err == nil && name != "" {
		err = h.tag(r.Context(), image, name)
	}
	if err != nil {
		return err
	}
	return reply(w, http.StatusCreated, object{"Id": imageID(image)})
}
