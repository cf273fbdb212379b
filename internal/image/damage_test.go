package image

import (
	"archive/tar"
	"bytes"
	"crypto/sha512"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

func TestADamagedLayoutIsNotImported(t *testing.T) {
	data := archive(t, file("check", "answer == 42"), file("second", "2"))
	img, err := mutate.AppendLayers(empty.Image, static.NewLayer(data, types.OCIUncompressedLayer))
	must(t, err)
	img, err = mutate.Config(img, v1.Config{Env: []string{"MODE=strict"}})
	must(t, err)
	replace := func(from, to string) func([]byte) []byte {
		return func(blob []byte) []byte { return bytes.ReplaceAll(blob, []byte(from), []byte(to)) }
	}
	for name, damage := range map[string]func([]byte) []byte{
		"":                  bytes.Clone,
		"a changed file":    replace("== 42", "!= 42"),
		"a changed setting": replace("strict", "sloppy"),
		"a layer cut short": replace(string(data[1024:]), ""),
	} {
		dir := t.TempDir()
		oci, err := layout.Write(dir, empty.Index)
		must(t, err)
		must(t, oci.AppendImage(img))
		blobs, err := filepath.Glob(dir + "/blobs/*/*")
		must(t, err)
		for _, path := range blobs {
			blob, err := os.ReadFile(path)
			must(t, err)
			must(t, os.WriteFile(path, damage(blob), 0o600))
		}
		r, _, err := Open(t.Context(), dir, nil)
		if err == nil {
			_, err = tryImport(t, t.Context(), r)
			must(t, r.Close())
		}
		if (err == nil) != (name == "") {
			t.Errorf("with %q the import gave %v", name, err)
		}
	}
}

func TestALayerIsCheckedWithItsOwnAlgorithm(t *testing.T) {
	data := archive(t, file("check", "answer == 42"))
	for claimed, sound := range map[string]bool{string(data): true, "other bytes": false} {
		img, err := mutate.AppendLayers(empty.Image, static.NewLayer(data, types.OCIUncompressedLayer))
		must(t, err)
		layers, err := img.Layers()
		must(t, err)
		digest := v1.Hash{Algorithm: "sha512", Hex: fmt.Sprintf("%x", sha512.Sum512([]byte(claimed)))}
		if err := copyLayers(tar.NewWriter(io.Discard), layers, []v1.Hash{digest}, true, nil); (err == nil) != sound {
			t.Errorf("with a digest that is right (%t), the import gave %v", sound, err)
		}
	}
}
