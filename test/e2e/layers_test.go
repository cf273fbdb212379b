package e2e

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/builder"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/test/clustertest"
)

// layerOf takes pairs of names and contents. A content that begins with "=" makes a hard link.
func layerOf(t *testing.T, files ...string) v1.Layer {
	var data bytes.Buffer
	w := tar.NewWriter(&data)
	for i := 0; i < len(files); i += 2 {
		header, content := &tar.Header{Name: files[i], Mode: 0o644}, files[i+1]
		if target, ok := strings.CutPrefix(content, "="); ok {
			header.Typeflag, header.Linkname, content = tar.TypeLink, target, ""
		}
		header.Size = int64(len(content))
		check(t, w.WriteHeader(header))
		must(io.WriteString(w, content))(t)
	}
	check(t, w.Close())
	return must(tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data.Bytes())), nil }))(t)
}

// forgedLayer claims to be another.
type forgedLayer struct {
	v1.Layer
	claimed v1.Layer
}

func (l forgedLayer) DiffID() (v1.Hash, error) { return l.claimed.DiffID() }

func TestSharedLayersAreFetchedAndStoredOnce(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, "--hosts", "2"), t.Context()
	const size = 8 << 20
	noise := func() string {
		data := make([]byte, size)
		rand.Read(data[1:])
		return string(data)
	}
	large := noise()
	lower := layerOf(t, "lower/large", large, "lower/link", "=lower/large", "doomed/file", "x", "note", "old")
	middle := layerOf(t, "middle", noise(), "note", "middle")

	var fetches atomic.Int32
	lowerDigest := must(lower.Digest())(t).String()
	blobs := registry.New(registry.Logger(log.New(io.Discard, "", 0)))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, lowerDigest) {
			fetches.Add(1)
		}
		blobs.ServeHTTP(w, r)
	}))
	defer server.Close()
	push := func(repository string, layers ...v1.Layer) string {
		reference := server.Listener.Addr().String() + "/" + repository
		check(t, remote.Write(must(name.ParseReference(reference))(t), must(mutate.AppendLayers(empty.Image, layers...))(t)))
		return reference
	}
	pull := func(repository string, layers ...v1.Layer) *api.Image {
		return must(builder.New(c.Client).Pull(ctx, push(repository, layers...), nil, io.Discard))(t)
	}
	stored := func() uint64 { return must(c.Status(ctx, false))(t).StoredBytes }

	// Neither an image that lies about its layers nor a plain tar that names a chain can stand in for the true one.
	named, _, err := image.Pull(ctx, push("named", lower), nil, nil)
	check(t, err)
	defer named.Close()
	must(c.ImportImage(ctx, "plain", nil, named))(t)
	fetches.Store(0)
	pull("forged", forgedLayer{layerOf(t, "lower/large", noise()), lower})
	before := stored()
	pull("first", lower, middle, layerOf(t, "own", "first"))
	top := layerOf(t, "own", "second", ".wh.doomed", "", "third-name", "=lower/large")
	second := pull("second", lower, middle, top)
	branch := pull("branch", lower, layerOf(t, "own", "branch"))
	if grown := stored() - before; fetches.Load() != 1 || grown > 2*size+size/4 {
		t.Errorf("the lowest layer was fetched %d times, and the store grew by %d bytes", fetches.Load(), grown)
	}

	// The images need neither the chains nor each other, and are what a whole import makes.
	for _, snap := range must(c.ListSnapshots(ctx, nil))(t) {
		check(t, c.Snapshot(snap.Id).Delete(ctx))
	}
	must(c.Yard.DeleteImage(ctx, &api.GetRequest{Id: strings.Replace(second.Name, "second", "first", 1)}))(t)
	must(c.Yard.Collect(ctx, &api.CollectRequest{}))(t)
	if report := must(c.Yard.Fsck(ctx, &api.FsckRequest{}))(t); len(report.Missing)+len(report.Damaged) > 0 {
		t.Errorf("fsck says %v", report)
	}
	if got := must(must(c.Create(ctx, branch.Name))(t).Read(ctx, "/lower/link"))(t); string(got) != large {
		t.Error("the shared file has other bytes")
	}
	if whole := pull("whole", lower, middle, top); whole.Digest != second.Digest || fetches.Load() != 2 {
		t.Errorf("after %d fetches a whole import has the digest %s, and not %s", fetches.Load(), whole.Digest, second.Digest)
	}
}
