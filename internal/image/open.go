package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/google/go-containerregistry/pkg/authn"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/klauspost/compress/zstd"

	"github.com/forkyard/forkyard/api"
)

// Open returns the tar that Import reads, and the image's ENV, USER and WORKDIR.
// The source is one of:
//
//   - a directory that holds a root file system, or an OCI layout;
//   - a tar of either, or one from `docker save`, plain or compressed by gzip or zstd;
//   - a registry's reference, read with the credentials that docker or podman has stored.
func (r Registries) Open(ctx context.Context, source string, stored Stored) (io.ReadCloser, *api.Spec, error) {
	info, err := os.Stat(source)
	switch {
	case err != nil && (strings.HasPrefix(source, "/") || strings.HasPrefix(source, ".") || strings.Contains(filepath.Ext(source), "tar")):
		return nil, nil, err
	case err != nil:
		return r.Pull(ctx, source, nil, stored)
	}
	local, spec, err := openLocal(source, info, stored)
	return local, spec, unusable(err)
}

// Open is Registries.Open for the zero value.
func Open(ctx context.Context, source string, stored Stored) (io.ReadCloser, *api.Spec, error) {
	return Registries{}.Open(ctx, source, stored)
}

// unusable gives its kind to a failure to read a local image, which trying again will not cure.
func unusable(err error) error {
	if err == nil || err == io.EOF {
		return err
	}
	return api.Errorf(api.Invalid, "%v", err)
}

func openLocal(source string, info os.FileInfo, stored Stored) (io.ReadCloser, *api.Spec, error) {
	switch {
	case !info.IsDir() && strings.Contains(filepath.Base(source), dockerfile):
		return nil, nil, fmt.Errorf("%s is a Dockerfile: `forkyard image build` builds one", source)
	case !info.IsDir() && !info.Mode().IsRegular():
		return nil, nil, fmt.Errorf("%s can be read only once: save it to a file, or give a root file system's tar on stdin, as -", source)
	case !info.IsDir():
		return openArchive(source, stored)
	}
	if _, err := os.Stat(filepath.Join(source, layoutFile)); err == nil {
		return openLayout(source, stored, func() {})
	}
	if has(source, dockerfile) && !has(source, "bin") && !has(source, "usr") {
		return nil, nil, fmt.Errorf("%s has a Dockerfile, and is no root file system: `forkyard image build` builds it", source)
	}
	return pipeTar(func(w *tar.Writer) error { return writeDir(w, source) }), plainSpec(), nil
}

const dockerfile = "Dockerfile"

func has(dir, name string) bool {
	_, err := os.Lstat(filepath.Join(dir, name))
	return err == nil
}

// Login is a user name and password for a registry.
type Login = authn.Basic

// plainSpec describes a root file system that came with no configuration.
func plainSpec() *api.Spec { return &api.Spec{Env: map[string]string{"PATH": defaultPath}} }

func openArchive(file string, stored Stored) (io.ReadCloser, *api.Spec, error) {
	open := func() (io.ReadCloser, error) { return openCompressed(file) }
	var isDocker, isLayout, isRoot bool
	err := eachEntry(open, func(h *tar.Header, _ io.Reader) error {
		switch path.Clean(h.Name) {
		case "manifest.json":
			isDocker = true
		case layoutFile:
			isLayout = true
		case "bin", "etc", "usr":
			isRoot = true
			return io.EOF
		}
		return nil
	})
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("reading %s as a tar: %w", file, err)
	case isLayout:
		dir, err := os.MkdirTemp("", "forkyard-image-")
		if err != nil {
			return nil, nil, err
		}
		remove := func() { _ = os.RemoveAll(dir) }
		if err := unpackLayout(open, dir); err != nil {
			remove()
			return nil, nil, fmt.Errorf("unpacking %s: %w", file, err)
		}
		return openLayout(dir, stored, remove)
	case isDocker && !isRoot:
		img, err := openDocker(open)
		if err != nil {
			return nil, nil, fmt.Errorf("reading %s as a docker archive: %w", file, err)
		}
		return stackLayers(img, true, stored, func() {})
	}
	r, err := open()
	return localFile{r}, plainSpec(), err
}

type localFile struct{ io.ReadCloser }

func (f localFile) Read(p []byte) (int, error) {
	n, err := f.ReadCloser.Read(p)
	return n, unusable(err)
}

var digestInName = regexp.MustCompile(`\b[0-9a-f]{64}\b`)

// openDocker also compares the image's configuration with the digest that is its file's name.
func openDocker(open tarball.Opener) (v1.Image, error) {
	img, err := tarball.Image(open, nil)
	if err != nil {
		return nil, err
	}
	manifest, err := tarball.LoadManifest(open)
	if err != nil {
		return nil, err
	}
	digest, err := img.ConfigName()
	if named := digestInName.FindString(path.Base(manifest[0].Config)); err == nil && named != "" && named != digest.Hex {
		err = fmt.Errorf("its configuration, %s, is damaged", manifest[0].Config)
	}
	return img, err
}

// unpackLayout copies an archive's regular files, and nothing else, beneath dir.
func unpackLayout(open tarball.Opener, dir string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	return eachEntry(open, func(h *tar.Header, body io.Reader) error {
		if h.Typeflag != tar.TypeReg {
			return nil
		}
		if err := root.MkdirAll(path.Dir(h.Name), 0o700); err != nil {
			return err
		}
		f, err := root.Create(h.Name)
		if err != nil {
			return err
		}
		_, err = io.Copy(f, body)
		return errors.Join(err, f.Close())
	})
}

// eachEntry calls visit for the entries of a tar, until that returns an error or io.EOF.
func eachEntry(open tarball.Opener, visit func(*tar.Header, io.Reader) error) error {
	r, err := open()
	if err != nil {
		return err
	}
	defer r.Close()
	for entries := tar.NewReader(r); ; {
		h, err := entries.Next()
		if err == nil {
			err = visit(h, entries)
		}
		if err == io.EOF {
			// A layer's digest is checked only once all of it has been read.
			if h == nil {
				_, err = io.Copy(io.Discard, r)
				return err
			}
			return nil
		}
		if err != nil {
			return err
		}
	}
}

var gzipMagic, zstdMagic = []byte{0x1f, 0x8b}, []byte{0x28, 0xb5, 0x2f, 0xfd}

func openCompressed(file string) (io.ReadCloser, error) {
	f, err := os.Open(file)
	if err != nil {
		return nil, err
	}
	magic := make([]byte, 4)
	_, _ = f.ReadAt(magic, 0) // a shorter file is not compressed
	var r io.ReadCloser
	switch {
	case bytes.HasPrefix(magic, gzipMagic):
		r, err = OpenGzip(f)
	case bytes.Equal(magic, zstdMagic):
		var d *zstd.Decoder
		if d, err = zstd.NewReader(f); err == nil {
			r = d.IOReadCloser()
		}
	default:
		return f, nil
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return decompressed{r, f}, nil
}

// paddedGzip allows for zeros after a member, which tar leaves when it writes to a pipe or a tape.
type paddedGzip struct {
	*gzip.Reader
	file *bufio.Reader
}

// OpenGzip is gzip.NewReader for a file that may be padded.
func OpenGzip(f io.Reader) (io.ReadCloser, error) {
	file := bufio.NewReader(f)
	r, err := gzip.NewReader(file)
	return paddedGzip{r, file}, err
}

func (g paddedGzip) Read(p []byte) (int, error) {
	g.Multistream(false)
	n, err := g.Reader.Read(p)
	if err != io.EOF {
		return n, err
	}
	for {
		if next, err := g.file.Peek(1); err != nil {
			return n, err
		} else if next[0] != 0 {
			return n, g.Reset(g.file)
		}
		_, _ = g.file.Discard(1) // it has been peeked at
	}
}

type decompressed struct {
	io.ReadCloser
	file *os.File
}

func (d decompressed) Close() error { return errors.Join(d.ReadCloser.Close(), d.file.Close()) }

// pipeTar returns what write writes. Closing the result makes write fail.
func pipeTar(write func(*tar.Writer) error) io.ReadCloser {
	r, w := io.Pipe()
	go func() {
		buffered := bufio.NewWriterSize(w, 256<<10)
		entries := tar.NewWriter(buffered)
		err := write(entries)
		if err == nil {
			err = errors.Join(entries.Close(), buffered.Flush())
		}
		w.CloseWithError(err)
	}()
	return r
}
