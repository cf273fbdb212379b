package image

import (
	"bytes"
	"io"
	"log"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/klauspost/compress/zstd"

	"github.com/forkyard/forkyard/api"
)

func TestAPulledLayersWindowIsBounded(t *testing.T) {
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	ref, err := name.ParseReference(server.Listener.Addr().String() + "/task")
	must(t, err)
	text := strings.Repeat("text", 100_000)
	var blob bytes.Buffer
	w, err := zstd.NewWriter(&blob)
	must(t, err)
	_, err = w.Write(archive(t, file("f", text)))
	must(t, err)
	must(t, w.Close())
	for _, bits := range []byte{23, 27, 28} {
		const windowAt = 5 // after the magic number and the flags
		blob.Bytes()[windowAt] = (bits - 10) << 3
		img, err := mutate.AppendLayers(empty.Image, static.NewLayer(bytes.Clone(blob.Bytes()), types.OCILayerZStd))
		must(t, err)
		must(t, remote.Write(ref, img))
		r, _, err := Pull(t.Context(), ref.String(), &Login{}, nil)
		must(t, err)
		got, err := tryImport(t, t.Context(), r)
		must(t, r.Close())
		if bits <= 27 {
			must(t, err)
			got.expect(t, map[string]string{"f": text})
		} else if api.KindOf(err) != api.LimitExceeded {
			t.Errorf("a window of 256 MiB gave %v", err)
		}
	}
}
