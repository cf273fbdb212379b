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

// The origin of a committed image is in its Spec.Image, where no name has a space. It tells apart two commits of one state.
const committed, afterExit = "commit ", " after its exit"

// imageID covers the settings as well as the files, as Docker's does.
func imageID(image *api.Image) string {
	settings, _ := json.Marshal(describeSpec(image.Spec))
	if origin := image.Spec.GetImage(); strings.HasPrefix(origin, committed) {
		settings = append(settings, origin...)
	}
	return fmt.Sprintf("sha256:%x", sha256.Sum256(append(settings, image.Digest...)))
}

var idPattern = regexp.MustCompile(`^(?:sha256:)?([0-9a-f]{10,64})$`)

// findImage takes any spelling of a name, or the beginning of an id.
func (h *Handler) findImage(ctx context.Context, what string) (*api.Image, error) {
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

// withImage calls use again if it finds that a name has meanwhile gone to another image.
func (h *Handler) withImage(ctx context.Context, what string, use func(*api.Image) error) error {
	for {
		image, err := h.findImage(ctx, what)
		if err == nil {
			err = use(image)
		}
		if !api.IsRenamed(err) {
			return err
		}
	}
}

// onImage finds the image that a request's path names before its verb.
func (h *Handler) onImage(verb string, serve func(http.ResponseWriter, *http.Request, *api.Image) error) endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		name, ok := strings.CutSuffix(r.PathValue("name"), verb)
		if !ok {
			return noSuchCall(w, r)
		}
		return h.withImage(r.Context(), name, func(image *api.Image) error { return serve(w, r, image) })
	}
}

// describeImage takes an image under each of its names.
func describeImage(names []*api.Image, created any) object {
	tags, digests := []string{}, []string{}
	for _, image := range names {
		if name := builder.WithTag(builder.ShortName(image.Name)); strings.Contains(name, "@") {
			digests = append(slices.DeleteFunc(digests, func(other string) bool { return other == name }), name)
		} else if !isUntagged(image) && !slices.Contains(tags, name) {
			tags = append(tags, name)
		}
	}
	return object{
		"Id": imageID(names[0]), "RepoTags": tags, "RepoDigests": digests, "Created": created, "Size": names[0].LogicalBytes,
		"Os": "linux", "Architecture": "amd64", "Config": describeSpec(names[0].Spec),
	}
}

// A sighting has the names under which one connection has just been shown an image.
type sighting struct {
	connection string
	names      []string
}

// justListed spares a listing of all images for each one that docker-py goes on to ask for. It returns nil if it cannot.
func (h *Handler) justListed(r *http.Request, id string) (all []*api.Image) {
	seen, _ := h.sightings.Invalidate(id)
	if seen.connection != r.RemoteAddr {
		return nil
	}
	for _, name := range seen.names {
		image, err := client.Call(r.Context(), h.yard, h.yard.Yard.GetImage, &api.GetRequest{Id: name})
		if err != nil || imageID(image) != id {
			return nil
		}
		all = append(all, image)
	}
	return all
}

func (h *Handler) inspectImage(w http.ResponseWriter, r *http.Request) error {
	if all := h.justListed(r, strings.TrimSuffix(r.PathValue("name"), "/json")); all != nil {
		return reply(w, http.StatusOK, describeImage(all, all[0].Created.AsTime()))
	}
	return h.onImage("/json", func(w http.ResponseWriter, r *http.Request, image *api.Image) error {
		all, err := h.withID(r.Context(), imageID(image))
		if err != nil {
			return err
		}
		return reply(w, http.StatusOK, describeImage(append(all, image), image.Created.AsTime()))
	})(w, r)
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
	var ids []string
	byID := map[string][]*api.Image{}
	for _, image := range all.Images {
		id := imageID(image)
		if byID[id] == nil {
			ids = append(ids, id)
		}
		byID[id] = append(byID[id], image)
	}
	listed := []object{}
	for _, id := range ids {
		seen := sighting{connection: r.RemoteAddr}
		var shown []*api.Image
		for _, image := range byID[id] {
			seen.names = append(seen.names, image.Name)
			if f.allow("reference", func(pattern string) bool { return matchesReference(pattern, image.Name) }) {
				shown = append(shown, image)
			}
		}
		if shown != nil {
			h.sightings.Set(id, seen)
			listed = append(listed, describeImage(shown, shown[0].Created.GetSeconds()))
		}
	}
	return reply(w, http.StatusOK, listed)
}

func matchesReference(pattern, name string) bool {
	if builder.WithTag(pattern) != pattern {
		pattern += ":*"
	}
	matches, _ := path.Match(builder.WithTag(builder.ShortName(pattern)), builder.WithTag(builder.ShortName(name)))
	return matches
}

// keep lets an image outlast its name.
func (h *Handler) keep(ctx context.Context, image *api.Image) error {
	all, err := h.withID(ctx, imageID(image))
	if err == nil && !slices.ContainsFunc(all, isUntagged) {
		_, err = client.Call(ctx, h.yard, h.yard.Yard.NameImage, &api.NameImageRequest{Name: untagged + client.NewKey(), Image: image.Name, OnlyIf: image})
	}
	return err
}

// tag gives an image another name. One that had that name stays, as under Docker.
func (h *Handler) tag(ctx context.Context, image *api.Image, name string) error {
	defer h.sightings.Invalidate(imageID(image))
	before, err := client.Call(ctx, h.yard, h.yard.Yard.GetImage, &api.GetRequest{Id: name})
	if err == nil && imageID(before) != imageID(image) {
		err = h.keep(ctx, before)
	}
	if err == nil || api.KindOf(err) == api.NotFound {
		_, err = client.Call(ctx, h.yard, h.yard.Yard.NameImage, &api.NameImageRequest{Name: name, Image: image.Name, OnlyIf: image})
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
	if len(doomed) > 0 { // the name may have moved
		image = doomed[0]
	}
	all, err := h.withID(ctx, imageID(image))
	if err != nil {
		return err
	} else if !slices.ContainsFunc(all, func(one *api.Image) bool { return one.Name == image.Name }) {
		return api.Renamed(image.Name)
	}
	tags := map[string]bool{}
	for _, one := range all {
		if !isUntagged(one) {
			tags[builder.ShortName(one.Name)] = true
		}
	}
	if len(tags) <= 1 {
		doomed = append(all, slices.DeleteFunc(doomed, func(one *api.Image) bool { return imageID(one) == imageID(image) })...)
	} else if len(doomed) == 0 {
		return conflict("unable to delete %s - image is referenced in multiple repositories; give its name", r.PathValue("name"))
	}
	for _, one := range slices.Backward(doomed) {
		if imageID(one) != imageID(image) { // it had lost the name to this one
			if err := h.keep(ctx, one); err != nil {
				return err
			}
		}
		if _, err := client.Call(ctx, h.yard, h.yard.Yard.DeleteImage, &api.GetRequest{Id: one.Name, OnlyIf: one}); err != nil {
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
	if len(c.record.Spec.GetRunOptions().GetTmpfs()) > 0 { // the image would have its files, and lack those that it hid
		return unsupported("a commit of a container that has a tmpfs")
	}
	record, err := c.Get(r.Context())
	if err != nil {
		return err
	}
	entryOf := h.liveEntry // which ends what a container has left running
	if record.OnHold {
		entryOf = h.mainEntry
	}
	main, err := entryOf(r.Context(), c)
	if err != nil {
		return err
	}
	// The image keeps what the snapshot has, so that need not last.
	snap, err := client.Call(r.Context(), h.yard, h.yard.Yard.TakeSnapshot,
		&api.TakeSnapshotRequest{Target: c.Target(), Ttl: durationpb.New(10 * time.Minute), LastSaved: record.OnHold})
	if err != nil {
		return err
	}
	origin := committed + snap.Id
	if main.GetExit() != nil {
		origin += afterExit
	}
	image, err := client.Call(r.Context(), h.yard, h.yard.Yard.NameImage, &api.NameImageRequest{Name: untagged + snap.Id, Snapshot: snap.Id, Origin: origin})
	if name := reference(r, "repo"); err == nil && name != "" {
		err = h.withImage(r.Context(), image.Name, func(image *api.Image) error { return h.tag(r.Context(), image, name) })
	}
	if err != nil {
		return err
	}
	return reply(w, http.StatusCreated, object{"Id": imageID(image)})
}
