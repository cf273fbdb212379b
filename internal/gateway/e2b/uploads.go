package e2b

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/builder"
	"github.com/forkyard/forkyard/internal/wire"
)

// An archive that is uploaded for a template's COPY steps is kept as one file in a snapshot.
const (
	uploadFile = "/upload"
	uploadLife = 24 * time.Hour
	linkLife   = time.Hour
)

var plainName = regexp.MustCompile(`^[A-Za-z0-9_-]{1,128}$`)

// uploadKey is the value of labelUpload.
func uploadKey(template, hash string) (map[string]string, error) {
	if !plainName.MatchString(hash) {
		return nil, invalid("%.80q is not the hash of an upload", hash)
	}
	return map[string]string{labelUpload: template + ":" + hash}, nil
}

// findUpload returns the id of a snapshot that has the upload and will last for at least atLeast, or "".
func (h *Handler) findUpload(ctx context.Context, template, hash string, atLeast time.Duration) (string, error) {
	labels, err := uploadKey(template, hash)
	if err != nil {
		return "", err
	}
	snapshots, err := h.yard.ListSnapshots(ctx, labels)
	for _, snap := range snapshots {
		if time.Until(snap.Expires.AsTime()) > atLeast {
			return snap.Id, nil
		}
	}
	return "", err
}

func (h *Handler) uploadLink(w http.ResponseWriter, r *http.Request) error {
	template, hash := r.PathValue("template"), r.PathValue("hash")
	found, err := h.findUpload(r.Context(), template, hash, lifeBeforeBuild+builder.Timeout)
	if err != nil {
		return err
	}
	scheme := "http"
	if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		scheme = "https"
	}
	expires := strconv.FormatInt(time.Now().Add(linkLife).Unix(), 10)
	link := fmt.Sprintf("%s://%s/uploads/%s/%s?expires=%s&signature=%s",
		scheme, r.Host, url.PathEscape(template), hash, expires, sign(r, forUpload, template, hash, expires))
	return reply(w, http.StatusCreated, object{"present": found != "", "url": link})
}

// upload takes no API key: the SDKs expect a signed link to an object store.
func (h *Handler) upload(w http.ResponseWriter, r *http.Request) error {
	ctx, query := r.Context(), r.URL.Query()
	template, hash := r.PathValue("template"), r.PathValue("hash")
	expires, _ := strconv.ParseInt(query.Get("expires"), 10, 64)
	if expires < time.Now().Unix() || !h.verify(query.Get("signature"), forUpload, template, hash, query.Get("expires")) {
		return unauthorized("the link is wrong, or has expired")
	}
	wire.Trust(r)
	labels, err := uploadKey(template, hash)
	if err != nil {
		return err
	}
	box, err := h.startHelper(ctx, map[string]string{labelHelper: "upload for " + template}, linkLife)
	if err != nil {
		return err
	}
	defer func() { _ = box.Destroy(h.life) }()
	if err := box.Upload(ctx, uploadFile, r.Body, 0); err != nil {
		return err
	}
	labels[labelSource] = ""
	if _, err := box.Snapshot(ctx, client.Options{Labels: labels, TTL: uploadLife}); err != nil {
		return err
	}
	return reply(w, http.StatusOK, nil)
}

// withUpload calls read with a sandbox that has the upload as uploadFile.
func (h *Handler) withUpload(ctx context.Context, template, hash string, read func(*client.Sandbox) error) error {
	id, err := h.findUpload(ctx, template, hash, time.Minute)
	if err != nil {
		return err
	}
	if id == "" {
		return api.Errorf(api.NotFound, "the step's files have not been uploaded")
	}
	return h.readSnapshot(ctx, id, read)
}
