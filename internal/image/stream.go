package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/api"
)

// peekBytes of a stream show at least its first names.
const peekBytes = 16 << 10

// OpenStream is Open for an uncompressed tar that can be read only once. A root file system is passed on as it comes.
// What begins like an OCI or docker archive goes through a temporary file, as the manifest comes last.
func OpenStream(in io.Reader, stored Stored) (io.ReadCloser, *api.Spec, error) {
	stream := bufio.NewReaderSize(in, peekBytes)
	start, err := stream.Peek(peekBytes)
	if err != nil && err != io.EOF {
		return nil, nil, unusable(err)
	} else if !beginsLikeAnArchive(start) {
		return io.NopCloser(stream), nil, nil
	}
	file, err := os.CreateTemp("", "forkyard-image-")
	if err != nil {
		return nil, nil, unusable(err)
	}
	_, err = io.Copy(file, stream)
	var opened io.ReadCloser
	var spec *api.Spec
	if err = errors.Join(err, file.Close()); err == nil {
		opened, spec, err = openArchive(file.Name(), stored)
	}
	switch kept := (temporary{opened, file.Name()}); {
	case err != nil:
		return nil, nil, unusable(errors.Join(err, os.Remove(file.Name())))
	case IsStacked(opened):
		return stacked{kept}, spec, nil
	default:
		return kept, nil, nil
	}
}

// temporary removes the file that it reads.
type temporary struct {
	io.ReadCloser
	file string
}

func (t temporary) Close() error { return errors.Join(t.ReadCloser.Close(), os.Remove(t.file)) }

func beginsLikeAnArchive(start []byte) bool {
	for entries := tar.NewReader(bytes.NewReader(start)); ; {
		h, err := entries.Next()
		if err != nil {
			return false
		}
		top, _, _ := strings.Cut(path.Clean(h.Name), "/")
		if slices.Contains([]string{"blobs", layoutFile}, top) || digestInName.MatchString(top) || path.Base(h.Name) == "layer.tar" {
			return true
		}
	}
}
