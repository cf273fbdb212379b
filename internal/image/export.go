package image

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/forkyard/forkyard/api"
)

// An Export makes an image of one layer, in the format of `docker save`.
type Export struct {
	tag name.Tag
	// layer is a file without a name. It is needed since the image states the layer's size and digest first.
	layer *os.File
}

// NewExport begins one.
func NewExport(tag string) (*Export, error) {
	parsed, err := name.NewTag(tag)
	if err != nil {
		return nil, api.Errorf(api.Invalid, "%q is no name for an image: %v", tag, err)
	}
	layer, err := os.CreateTemp("", "forkyard-export-")
	if err != nil {
		return nil, err
	}
	return &Export{parsed, layer}, os.Remove(layer.Name())
}

// Close frees its temporary file.
func (e *Export) Close() { _ = e.layer.Close() }

// notExported matches what every runtime mounts over.
var notExported = regexp.MustCompile(`^(dev|proc|sys)/`)

// Fill takes a tar of the root directory.
func (e *Export) Fill(files io.Reader) error {
	packed, _ := gzip.NewWriterLevel(e.layer, gzip.BestSpeed) // the level is valid
	in, out := tar.NewReader(files), tar.NewWriter(packed)
	for {
		h, err := in.Next()
		if errors.Is(err, io.EOF) {
			// A stream that fails between two entries is not taken for the end.
			_, err = io.Copy(io.Discard, files)
			return errors.Join(err, out.Close(), packed.Close())
		} else if err != nil {
			return err
		}
		if notExported.MatchString(path.Clean(h.Name)) {
			continue
		}
		if strings.HasPrefix(path.Base(h.Name), ".wh.") {
			return api.Errorf(api.Invalid, "no image can hold %q, as such a name stands for a deletion", path.Join("/", h.Name))
		}
		if err := out.WriteHeader(h); err != nil {
			return err
		}
		if _, err := io.Copy(out, in); err != nil {
			return err
		}
	}
}

// Write writes the image, with as much of spec as an image has.
func (e *Export) Write(w io.Writer, spec *api.Spec) error {
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(io.NewSectionReader(e.layer, 0, 1<<62)), nil })
	if err != nil {
		return err
	}
	img, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: platform.OS, Architecture: platform.Architecture, Created: v1.Time{Time: time.Now()}, RootFS: v1.RootFS{Type: "layers"}, Config: configOf(spec),
	})
	if err == nil {
		img, err = mutate.AppendLayers(img, layer)
	}
	if err != nil {
		return err
	}
	return tarball.Write(e.tag, img, w)
}

// configOf is the reverse of specOf, but for the health check.
func configOf(spec *api.Spec) v1.Config {
	startup := spec.GetStartup()
	config := v1.Config{
		User: spec.GetUser(), WorkingDir: spec.GetWorkdir(),
		Entrypoint: startup.GetEntrypoint(), Cmd: startup.GetCmd(), Shell: startup.GetShell(), StopSignal: startup.GetStopSignal(),
	}
	for key, value := range spec.GetEnv() {
		config.Env = append(config.Env, key+"="+value)
	}
	slices.Sort(config.Env)
	return config
}
