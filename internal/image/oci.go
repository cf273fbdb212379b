package image

import (
	"archive/tar"
	"cmp"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"

	"github.com/forkyard/forkyard/api"
)

const (
	layoutFile = "oci-layout"
	// Records of global PAX headers. See Import.
	layerRecord   = "FORKYARD.layer"
	workdirRecord = "FORKYARD.workdir"
	volumeRecord  = "FORKYARD.volume"
	baseRecord    = "FORKYARD.base"
	chainRecord   = "FORKYARD.chain"
)

var platform = v1.Platform{OS: "linux", Architecture: runtime.GOARCH}

func openLayout(dir string, stored Stored, done func()) (io.ReadCloser, *api.Spec, error) {
	index, err := layout.ImageIndexFromPath(dir)
	var img v1.Image
	if err == nil {
		img, err = pickImage(index)
	}
	if err != nil {
		done()
		return nil, nil, fmt.Errorf("reading the OCI layout: %w", err)
	}
	return stackLayers(img, true, stored, done)
}

// plainestImages returns an index's images for this platform, of the variant that asks least of a processor. There is at least one.
func plainestImages(index v1.ImageIndex) ([]listedImage, error) {
	found, err := listImages(index, 4, &indexWalk{seen: map[v1.Hash]bool{}})
	if err != nil {
		return nil, err
	} else if len(found) == 0 {
		return nil, api.Errorf(api.NotFound, "it holds no image for %s", platform)
	}
	plainest := slices.MinFunc(found, func(a, b listedImage) int { return cmp.Compare(a.variant(), b.variant()) }).variant()
	return slices.DeleteFunc(found, func(other listedImage) bool { return other.variant() != plainest }), nil
}

// pickImage returns a layout's one image for this platform.
func pickImage(index v1.ImageIndex) (v1.Image, error) {
	found, err := plainestImages(index)
	if err != nil {
		return nil, errors.New(api.FailureOf(err).Message)
	}
	first := found[0]
	if slices.ContainsFunc(found, func(other listedImage) bool { return other.Digest != first.Digest }) {
		return nil, errors.New("it holds several images for " + platform.String() + ": save one by itself")
	}
	img, err := first.index.Image(first.Digest)
	if err != nil {
		return nil, err
	}
	return img, checkDescription(img, first.Digest)
}

type listedImage struct {
	v1.Descriptor
	index v1.ImageIndex
}

func (l listedImage) variant() string { return cmp.Or(l.Platform, &platform).Variant }

// One image has at most this many indexes, of this size together. Registries take none that is larger.
const maxIndexes, maxIndexBytes = 256, 4 << 20

// An indexWalk is what has been read of one image's indexes.
type indexWalk struct {
	seen  map[v1.Hash]bool
	bytes int
}

// listImages returns the images for this platform, at most depth indexes down.
func listImages(index v1.ImageIndex, depth int, walk *indexWalk) (found []listedImage, _ error) {
	text, err := index.RawManifest()
	if err != nil {
		return nil, err
	}
	if walk.bytes += len(text); walk.bytes > maxIndexBytes || len(walk.seen) >= maxIndexes {
		return nil, api.Errorf(api.Invalid, "it has more than %d indexes, or %d MiB of them", maxIndexes, maxIndexBytes>>20)
	}
	manifest, err := index.IndexManifest()
	if err != nil {
		return nil, err
	}
	for _, entry := range manifest.Manifests {
		switch {
		case entry.Platform != nil && !entry.Platform.Satisfies(platform):
		case entry.Annotations["io.containerd.manifest.subject"]+entry.Annotations["vnd.docker.reference.digest"] != "": // a statement about an image
		case entry.MediaType.IsImage():
			found = append(found, listedImage{entry, index})
		case entry.MediaType.IsIndex() && depth > 0 && !walk.seen[entry.Digest]:
			walk.seen[entry.Digest] = true
			child, err := index.ImageIndex(entry.Digest)
			if err != nil {
				return nil, err
			}
			more, err := listImages(child, depth-1, walk)
			if err != nil {
				return nil, err
			}
			found = append(found, more...)
		}
	}
	return found, nil
}

// checkDescription compares an image's manifest and configuration with their digests, which a layout does not.
func checkDescription(img v1.Image, digest v1.Hash) error {
	manifest, err := img.Manifest()
	if err != nil {
		return err
	}
	for want, read := range map[v1.Hash]func() ([]byte, error){digest: img.RawManifest, manifest.Config.Digest: img.RawConfigFile} {
		data, err := read()
		if err != nil {
			return err
		}
		if want.Algorithm == "sha256" && want.Hex != fmt.Sprintf("%x", sha256.Sum256(data)) {
			return fmt.Errorf("the blob %s is damaged", want)
		}
	}
	return nil
}

// stackLayers streams an image's layers, lowest first and without those that are stored, and calls done when it no longer needs them.
// A local image's layers must be what its configuration says. A registry's are checked against its manifest as they are read.
//
// Whiteouts are left for Import to apply. Flattening here would take a second
// pass to get hard links and linked directories right, and Import has the tree anyway.
func stackLayers(img v1.Image, local bool, stored Stored, done func()) (io.ReadCloser, *api.Spec, error) {
	spec, err := specOf(img)
	var layers []v1.Layer
	var digests []v1.Hash
	if err == nil {
		layers, digests, err = layersOf(img)
	}
	if err != nil {
		done()
		return nil, nil, err
	}
	return stacked{pipeTar(func(w *tar.Writer) error {
		defer done()
		err := copyLayers(w, layers, digests, local, stored)
		if err == nil && spec.Workdir != "" {
			err = writeRecord(w, workdirRecord, spec.Workdir)
		}
		if err != nil {
			return err
		}
		return writeVolumes(w, img)
	})}, spec, nil
}

// providedPaths are made for each sandbox, and not as plain directories.
var providedPaths = regexp.MustCompile(`^/(tmp|dev|proc|sys|etc/(hosts|hostname|resolv\.conf))(/|$)`)

func writeVolumes(w *tar.Writer, img v1.Image) error {
	file, err := img.ConfigFile()
	if err != nil {
		return err
	}
	for _, volume := range slices.Sorted(maps.Keys(file.Config.Volumes)) {
		if volume = path.Join("/", volume); err == nil && !providedPaths.MatchString(volume) {
			err = writeRecord(w, volumeRecord, volume)
		}
	}
	return err
}

// layersOf also returns the digest that the configuration gives each layer. A layer's own DiffID may be computed from whatever bytes it has.
func layersOf(img v1.Image) ([]v1.Layer, []v1.Hash, error) {
	config, err := img.ConfigFile()
	if err != nil {
		return nil, nil, err
	}
	layers, err := img.Layers()
	if err == nil && len(layers) != len(config.RootFS.DiffIDs) {
		err = api.Errorf(api.Invalid, "the image has %d layers, and its configuration names %d", len(layers), len(config.RootFS.DiffIDs))
	}
	return layers, config.RootFS.DiffIDs, err
}

type stacked struct{ io.ReadCloser }

// IsStacked reports whether Open or Pull has made an archive out of layers. Only then are the chains that it names true.
func IsStacked(archive io.Reader) bool {
	_, is := archive.(stacked)
	return is
}

func writeRecord(w *tar.Writer, name, value string) error {
	return w.WriteHeader(&tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{name: value}})
}

// copyLayers names a chain only once all its layers have proved to be what the image says.
// Otherwise a hostile image could put its files in place of another's.
func copyLayers(w *tar.Writer, layers []v1.Layer, digests []v1.Hash, local bool, stored Stored) error {
	chains := chainsOf(digests)
	first := stored.count(chains)
	if first > 0 {
		if err := writeRecord(w, baseRecord, chains[first-1]); err != nil {
			return err
		}
	}
	proved := true
	for i := first; i < len(layers); i++ {
		hash := sha256.New()
		if digests[i].Algorithm == "sha512" {
			hash = sha512.New()
		}
		if err := copyLayer(w, layers[i], hash); err != nil {
			if err = fmt.Errorf("layer %d of %d: %w", i+1, len(layers), err); local {
				return unusable(err)
			}
			return err
		}
		proved = proved && digests[i].Hex == hex.EncodeToString(hash.Sum(nil))
		if !proved && local {
			return api.Errorf(api.Invalid, "layer %d of %d is damaged: it does not have the digest %s", i+1, len(layers), digests[i])
		}
		if !proved {
			continue
		}
		if err := writeRecord(w, chainRecord, chains[i]); err != nil {
			return err
		}
	}
	return nil
}

// chainsOf returns the id of the chain that ends with each layer.
func chainsOf(digests []v1.Hash) (chains []string) {
	hash := sha256.New()
	fmt.Fprintln(hash, "with ACLs as text") // what was made of the same layers under other rules is not taken
	for _, digest := range digests {
		fmt.Fprintln(hash, digest)
		chains = append(chains, hex.EncodeToString(hash.Sum(nil)))
	}
	return chains
}

// copyLayer also writes the layer's own bytes to hash.
func copyLayer(w *tar.Writer, layer v1.Layer, hash io.Writer) error {
	if err := writeRecord(w, layerRecord, "1"); err != nil {
		return err
	}
	open := func() (io.ReadCloser, error) {
		r, err := layer.Uncompressed()
		return struct {
			io.Reader
			io.Closer
		}{io.TeeReader(r, hash), r}, err
	}
	return eachEntry(open, func(h *tar.Header, body io.Reader) error {
		switch h.Typeflag {
		case tar.TypeXGlobalHeader:
			return nil
		case tar.TypeGNUSparse:
			h.Typeflag = tar.TypeReg
		}
		// PAX is the one format that can say all that the others can.
		h.Format, h.AccessTime, h.ChangeTime, h.Devmajor, h.Devminor = tar.FormatPAX, time.Time{}, time.Time{}, 0, 0
		if err := w.WriteHeader(h); err != nil {
			return err
		}
		_, err := io.Copy(w, body)
		return err
	})
}

func specOf(img v1.Image) (*api.Spec, error) {
	file, err := img.ConfigFile()
	if err != nil {
		return nil, err
	}
	if file.Architecture != "" && file.Architecture != platform.Architecture {
		return nil, api.Errorf(api.Invalid, "the image is for %s, not %s", file.Architecture, platform.Architecture)
	}
	spec := plainSpec()
	spec.User, spec.Workdir = file.Config.User, file.Config.WorkingDir
	spec.Startup = &api.Startup{Entrypoint: file.Config.Entrypoint, Cmd: file.Config.Cmd, Shell: file.Config.Shell, HasOnBuild: len(file.Config.OnBuild) > 0}
	spec.Startup.StopSignal = file.Config.StopSignal
	if check := file.Config.Healthcheck; check != nil {
		SetHealthCheck(spec.Startup, check.Test)
		spec.Startup.SetHealthTimes(api.NewHealthTimes(check.Interval, check.Timeout, check.StartPeriod, startInterval(img), int64(check.Retries)))
	}
	for _, pair := range file.Config.Env {
		if key, value, ok := strings.Cut(pair, "="); ok {
			spec.Env[key] = value
		}
	}
	return spec, nil
}

// InShell returns the command that runs a script in an image's SHELL.
func InShell(startup *api.Startup, script string) []string {
	if len(startup.Shell) == 0 {
		return []string{"/bin/sh", "-c", script}
	}
	return append(slices.Clone(startup.Shell), script)
}

// Env returns the variables that a build starts with: its base's, and a PATH if that has none.
func Env(base *api.Spec) map[string]string {
	env := plainSpec().Env
	maps.Copy(env, base.GetEnv())
	return env
}

// startInterval returns the setting of an image's health check that v1.HealthConfig lacks, or zero.
func startInterval(img v1.Image) time.Duration {
	var file struct {
		Config struct {
			Healthcheck struct{ StartInterval time.Duration }
		}
	}
	raw, _ := img.RawConfigFile() // the caller has parsed it
	_ = json.Unmarshal(raw, &file)
	return file.Config.Healthcheck.StartInterval
}

// SetHealthCheck records a HEALTHCHECK's test. HEALTHCHECK NONE removes one.
func SetHealthCheck(startup *api.Startup, test []string) {
	startup.HealthCheck = nil
	switch {
	case len(test) > 1 && test[0] == "CMD":
		startup.HealthCheck = test[1:]
	case len(test) > 1 && test[0] == "CMD-SHELL":
		startup.HealthCheck = InShell(startup, test[1])
	}
}
