package e2b

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"path"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
)

const metadataHeader = "x-metadata-"

// bounded is a buffer for what a sandbox, which is hostile, says.
type bounded struct {
	bytes.Buffer
	room int
	take func(bytes int) error
}

func (b *bounded) Write(data []byte) (int, error) {
	if b.room -= len(data); b.room < 0 {
		return 0, invalid("the file is too large")
	}
	if err := b.take(len(data)); err != nil {
		return 0, err
	}
	return b.Buffer.Write(data)
}

func (g *guest) readSmall(ctx context.Context, name string, limit int) ([]byte, error) {
	data := bounded{room: limit, take: func(bytes int) error { return g.memory.Take(ctx, 3*int64(bytes)) }}
	err := g.box.Download(ctx, name, &data)
	return data.Bytes(), err
}

// counted remembers whether an answer has begun.
type counted struct {
	io.Writer
	written int
}

func (c *counted) Write(data []byte) (int, error) {
	if c.written += len(data); len(data) == 0 {
		return 0, nil
	}
	return c.Writer.Write(data)
}

func (g *guest) download(w http.ResponseWriter, r *http.Request) error {
	who, err := g.actor(r.Context())
	if err != nil {
		return err
	}
	// A browser must never run what a sandbox wrote as a page of the gateway's origin.
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	body := &counted{Writer: w}
	if name := who.resolve(r.URL.Query().Get("path")); strings.HasPrefix(name, "/proc/") || strings.HasPrefix(name, "/sys/") {
		err = g.cat(r.Context(), name, body)
	} else {
		err = g.box.DownloadResult(r.Context(), name, body)
	}
	if err != nil && body.written > 0 {
		g.endSpoiltRollout(r.Context(), err)
		panic(http.ErrAbortHandler) // half a file must not look like a whole one
	}
	return err
}

// cat reads a file that exists only for the sandbox's own processes.
func (g *guest) cat(ctx context.Context, name string, w io.Writer) error {
	req := &api.ExecRequest{Argv: []string{"cat", name}, User: "0", Workdir: "/", Timeout: durationpb.New(time.Minute)}
	result, err := g.box.Exec(ctx, req, client.Output{Stdout: w, Stderr: io.Discard})
	if err == nil {
		err = api.Verdict(result.Exit, nil) // it may be the one command that is told of a background job's fault
	}
	if err == nil && result.Exit.Code != 0 {
		err = api.Errorf(api.NotFound, "%s cannot be read", name)
	}
	return err
}

// receive writes the files of an upload, which is one file's bytes or a form.
func (g *guest) receive(w http.ResponseWriter, r *http.Request) error {
	who, err := g.actor(r.Context())
	if err != nil {
		return err
	}
	if r.Header.Get("Content-Encoding") == "gzip" {
		if r.Body, err = gzip.NewReader(r.Body); err != nil {
			return invalid("the body is not gzip: %v", err)
		}
	}
	metadata := map[string]string{}
	for header := range r.Header {
		if key, ok := strings.CutPrefix(strings.ToLower(header), metadataHeader); ok {
			metadata[key] = r.Header.Get(header)
		}
	}
	written := []object{}
	write := func(name string, body io.Reader) error {
		if name = cmp.Or(r.URL.Query().Get("path"), name); name == "" {
			return invalid("the upload names no path")
		}
		name = who.resolve(name)
		written = append(written, object{"name": path.Base(name), "path": name, "type": "file"})
		if len(metadata) > 0 {
			written[len(written)-1]["metadata"] = metadata
		}
		return g.box.UploadFile(r.Context(), client.File{Path: name, User: who.user, Chown: true, Metadata: metadata}, body)
	}

	form, err := r.MultipartReader()
	if errors.Is(err, http.ErrNotMultipart) {
		err = cmp.Or(write("", r.Body), io.EOF)
	}
	for err == nil {
		part, next := form.NextPart()
		if err = next; err == nil && part.FormName() == "file" {
			// Part.FileName would drop the directories.
			_, disposition, _ := mime.ParseMediaType(part.Header.Get("Content-Disposition"))
			err = write(disposition["filename"], part)
		}
	}
	if err != io.EOF { // a wrapped one is a form that was cut short
		return err
	}
	if err := image.CheckTrailer(r.Body); err != nil {
		return err
	}
	return reply(w, http.StatusOK, written)
}
