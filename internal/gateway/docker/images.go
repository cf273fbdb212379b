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
)

// untagged begins the name of a commit that was given none.
const untagged = "docker-commit-"

// shortName leaves out what Docker takes for granted.
func shortName(name string) string {
	if rest, ok := strings.CutPrefix(name, "docker.io/"); ok {
		name = strings.TrimPrefix(rest, "library/")
	}
	return strings.TrimSuffix(name, ":latest")
}

func withTag(name string) string {
	if strings.ContainsAny(path.Base(name), ":@") {
		return name
	}
	return name + ":latest"
}

// reference joins a request's tag or digest to the name in another of its parameters.
func reference(r *http.Request, parameter string) string {
	name, tag := r.URL.Query().Get(parameter), r.URL.Query().Get("tag")
	if strings.Contains(tag, ":") {
		name += "@" + tag
	} else if tag != "" && name != "" {
		name += ":" + tag
	}
	return shortName(name)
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
	short := shortName(what)
	for _, registry := range []string{"", "docker.io/", "docker.io/library/"} {
		for _, name := range []string{short, withTag(short)} {
			image, err := client.Call(ctx, h.yard, h.yard.Yard.GetImage, &api.GetRequest{Id: registry + name})
			if api.KindOf(err) != api.NotFound {
				return image, err
			}
		}
	}
	found, err := h.withID(ctx, what)
	if len(found) == 0 {
		return nil, cmp.Or(err, api.Errorf(api.NotFound, "No such image: %.300s", withTag(what)))
	}
	return found[0], nil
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
	if name := withTag(shortName(image.Name)); strings.Contains(name, "@") {
		digests = append(digests, name)
	} else if !strings.HasPrefix(name, untagged) {
		tags = append(tags, name)
	}
	return object{
		"Id": imageID(image), "RepoTags": tags, "RepoDigests": digests, "Created": created, "Size": image.LogicalBytes,
		"Os": "linux", "Architecture": "amd64", "Config": describeSpec(image.Spec),
	}
}

func inspectImage(w http.ResponseWriter, _ *http.Request, image *api.Image) error {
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
	listed := []object{}
	for _, image := range all.Images {
		if f.allow("reference", func(pattern string) bool {
			if withTag(pattern) != pattern {
				pattern += ":*"
			}
			matches, _ := path.Match(withTag(shortName(pattern)), withTag(shortName(image.Name)))
			return matches
		}) {
			h.imageNames.Set(imageID(image), image.Name)
			listed = append(listed, describeImage(image, image.Created.GetSeconds()))
		}
	}
	return reply(w, http.StatusOK, listed)
}

func (h *Handler) tagImage(w http.ResponseWriter, r *http.Request, image *api.Image) error {
	if _, err := client.Call(r.Context(), h.yard, h.yard.Yard.NameImage, &api.NameImageRequest{Name: reference(r, "repo"), Image: image.Name}); err != nil {
		return err
	}
	return reply(w, http.StatusCreated, nil)
}

func (h *Handler) removeImage(w http.ResponseWriter, r *http.Request, image *api.Image) error {
	if all, err := h.withID(r.Context(), r.PathValue("name")); err != nil {
		return err
	} else if len(all) > 1 {
		return conflict("unable to delete %s - image is referenced in multiple repositories; give its name", r.PathValue("name"))
	}
	if _, err := client.Call(r.Context(), h.yard, h.yard.Yard.DeleteImage, &api.GetRequest{Id: image.Name}); err != nil {
		return err
	}
	return reply(w, http.StatusOK, []object{{"Untagged": withTag(image.Name)}})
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
	return reply(w, http.StatusOK, object{"status": status + withTag(name)})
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
	name := cmp.Or(reference(r, "repo"), untagged+snap.Id)
	image, err := client.Call(r.Context(), h.yard, h.yard.Yard.NameImage, &api.NameImageRequest{Name: name, Snapshot: snap.Id})
	if err != nil {
		return err
	}
	return reply(w, http.StatusCreated, object{"Id": imageID(image)})
}
