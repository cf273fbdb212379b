package e2b

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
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
// What they share lies on the template's desk: a sandbox that runs no code of
// the user's, and expires when left alone.
//
//	/files/HASH          an uploaded archive
//	/requests/BUILD      the name and size asked for
//	/builds/BUILD        its progress, or a link to that of the build that it joined
//	/builds/recipe-HASH  a link to the latest build of that recipe
//
// All of it can be made again, so a lost desk costs only the builds under way.

const (
	deskLife = time.Hour
	// A build whose progress has not been written for staleAfter has lost its gateway.
	heartbeat  = 5 * time.Second
	staleAfter = time.Minute
)

var plainName = regexp.MustCompile(`^[A-Za-z0-9_-]{1,128}$`)

// fileOf returns the file on a desk that a part of the request's path names.
func fileOf(r *http.Request, dir, part string) (string, error) {
	if !plainName.MatchString(r.PathValue(part)) {
		return "", invalid("%.80q is not a valid %s", r.PathValue(part), part)
	}
	return dir + r.PathValue(part), nil
}

// desk returns a template's desk, and keeps it for another deskLife.
func (h *Handler) desk(ctx context.Context, template string) (*client.Sandbox, error) {
	labels := map[string]string{labelHelper: "desk of " + template}
	// Gateways that find no desk at the same time get the same one, by its key.
	key := fmt.Sprintf("e2b-desk-%x-%d", sha256.Sum256([]byte(template)), time.Now().Truncate(deskLife).Unix())
	for _, key := range []string{key, client.NewKey(), ""} {
		desks, err := h.yard.ListSandboxes(ctx, labels)
		if err != nil {
			return nil, err
		}
		for _, desk := range desks {
			if box := h.yard.Sandbox(desk.Id); !ended(desk) {
				if time.Until(desk.Expires.AsTime()) < deskLife/2 {
					_, err = h.expireIn(ctx, box, deskLife)
				}
				return box, err
			}
		}
		if key == "" {
			break
		}
		// The shared key fails if its desk has been destroyed since.
		_, err = h.start(ctx, image.BaseName, &api.ForkRequest{Key: key, Count: 1, Labels: labels, Ttl: durationpb.New(deskLife)})
		if kind := api.KindOf(err); kind == api.Refused || kind == api.Unavailable || kind == api.Invalid {
			return nil, err
		}
	}
	return nil, api.Errorf(api.NotFound, "building a template needs the image %q: run `forkyard image import base`", image.BaseName)
}

// put writes a file that readers see whole or not at all.
func (h *Handler) put(ctx context.Context, desk *client.Sandbox, file string, body io.Reader) error {
	partial := file + "." + client.NewKey()
	if err := desk.Upload(ctx, partial, body, 0); err != nil {
		return err
	}
	return h.rename(ctx, desk, partial, file)
}

func (h *Handler) putJSON(ctx context.Context, desk *client.Sandbox, file string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return h.put(ctx, desk, file, bytes.NewReader(data))
}

func getJSON(ctx context.Context, desk *client.Sandbox, file string, into any) error {
	data, err := desk.Read(ctx, file)
	if api.KindOf(err) == api.NotFound {
		return api.Errorf(api.NotFound, "there is no such build, or its record has expired")
	} else if err != nil {
		return err
	}
	return json.Unmarshal(data, into)
}

// deskFile returns the desk of the template in the request's path, and a file on it.
func (h *Handler) deskFile(r *http.Request, dir, part string) (*client.Sandbox, string, error) {
	file, err := fileOf(r, dir, part)
	if err != nil {
		return nil, "", err
	}
	desk, err := h.desk(r.Context(), r.PathValue("template"))
	return desk, file, err
}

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
		tags = append(tags, cmp.Or(tag, "default"))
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
	desk, err := h.desk(r.Context(), template)
	if err != nil {
		return err
	}
	id := uuid.NewString()
	if err := h.putJSON(r.Context(), desk, "/requests/"+id, req); err != nil {
		return err
	}
	return reply(w, http.StatusAccepted, object{
		"templateID": template, "buildID": id, "public": false, "names": images, "tags": tags, "aliases": []string{template},
	})
}

func (h *Handler) uploadLink(w http.ResponseWriter, r *http.Request) error {
	desk, file, err := h.deskFile(r, "/files/", "hash")
	if err != nil {
		return err
	}
	_, missing := desk.Stat(r.Context(), file)
	template, hash, expires := r.PathValue("template"), r.PathValue("hash"), strconv.FormatInt(time.Now().Add(deskLife).Unix(), 10)
	scheme := "http"
	if r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https" {
		scheme = "https"
	}
	link := fmt.Sprintf("%s://%s/uploads/%s/%s?expires=%s&signature=%s",
		scheme, r.Host, url.PathEscape(template), hash, expires, h.sign(forUpload, template, hash, expires))
	return reply(w, http.StatusCreated, object{"present": missing == nil, "url": link})
}

// upload takes no API key: the SDKs expect a signed link to an object store.
func (h *Handler) upload(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	expires, _ := strconv.ParseInt(query.Get("expires"), 10, 64)
	if expires < time.Now().Unix() || !h.verify(query.Get("signature"), forUpload, r.PathValue("template"), r.PathValue("hash"), query.Get("expires")) {
		return unauthorized("the link is wrong, or has expired")
	}
	desk, file, err := h.deskFile(r, "/files/", "hash")
	if err == nil {
		err = h.put(r.Context(), desk, file, r.Body)
	}
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, nil)
}

// claimScript makes $1 a new build of recipe $2, with progress $3, and prints
// "own"; unless a live build has that recipe, which $1 then joins.
const claimScript = `mkdir -p /builds; cd /builds; exec 9>lock; flock 9
if [ -e "$1" ]; then :
elif [ -n "$(find -L "$2" -mmin -1 2>/dev/null)" ] && grep -q '^{"status":"building"' "$2"; then ln -s "$(readlink "$2")" "$1"
else printf %s "$3" >new; mv new "$1"; ln -sfn "$1" "$2"; echo own
fi`

func (h *Handler) startBuild(w http.ResponseWriter, r *http.Request) error {
	desk, file, err := h.deskFile(r, "/requests/", "id")
	if err != nil {
		return err
	}
	b := &build{Handler: h, desk: desk, file: "/builds/" + r.PathValue("id"), progress: progress{Status: building, Written: time.Now()}}
	if err := cmp.Or(decode(r, &b.recipe), getJSON(r.Context(), desk, file, &b.request)); err != nil {
		return err
	}
	whole, _ := json.Marshal([]any{b.request, b.recipe})
	first, _ := json.Marshal(b.progress)
	recipe := fmt.Sprintf("recipe-%x", sha256.Sum256(whole))
	claim, err := desk.Exec(r.Context(), &api.ExecRequest{
		Argv: []string{"sh", "-ec", claimScript, "claim", r.PathValue("id"), recipe, string(first)},
	}, client.Output{})
	if err != nil {
		return err
	}
	if claim.Exit.Code != 0 {
		return fmt.Errorf("recording the build: %s", claim.Stderr)
	}
	if len(claim.Stdout) > 0 {
		go b.run(h.life)
	}
	return reply(w, http.StatusAccepted, nil)
}

func (h *Handler) buildStatus(w http.ResponseWriter, r *http.Request) error {
	desk, file, err := h.deskFile(r, "/builds/", "id")
	if err != nil {
		return err
	}
	var p progress
	if err := getJSON(r.Context(), desk, file, &p); err != nil {
		return err
	}
	if p.Status == building && time.Since(p.Written) > staleAfter {
		p.Status, p.Reason = failed, &reason{Message: "the gateway that ran this build has stopped; build again"}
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
