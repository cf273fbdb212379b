package image

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/klauspost/compress/zstd"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/quota"
)

// A layer that zstd has compressed chooses the window that its reader must keep. zstd's own program allows 128 MiB.
var windows = &quota.Pool{What: "memory for a layer's zstd window", Size: 256 << 20, Most: 128 << 20, Patience: 10 * time.Minute}

// usualWindow is allowed to a layer's later frames, whatever its first has asked for. No level needs more, unless it is told to.
const usualWindow = 32 << 20

// pulledImage has layers that are pulledLayers.
type pulledImage struct {
	v1.Image
	ctx context.Context
}

func (img pulledImage) Layers() ([]v1.Layer, error) {
	layers, err := img.Image.Layers()
	for i, layer := range layers {
		layers[i] = pulledLayer{layer, img.ctx}
	}
	return layers, err
}

// pulledLayer decompresses a registry's layer within bounds.
type pulledLayer struct {
	v1.Layer
	ctx context.Context
}

func (l pulledLayer) Uncompressed() (io.ReadCloser, error) {
	blob, err := l.Compressed()
	if err != nil {
		return nil, err
	}
	return Decompress(l.ctx, blob)
}

// Decompress undoes gzip or zstd, and passes anything else on as it is.
func Decompress(ctx context.Context, blob io.ReadCloser) (_ io.ReadCloser, err error) {
	raw, memory := bufio.NewReader(blob), windows.Open()
	plain := &releasing{Reader: raw, release: func() error {
		memory.Close()
		return blob.Close()
	}}
	switch start, _ := raw.Peek(zstd.HeaderMaxSize); { // a shorter layer is read to its error
	case bytes.HasPrefix(start, gzipMagic):
		plain.Reader, err = OpenGzip(raw)
	case bytes.HasPrefix(start, zstdMagic):
		var first zstd.Header
		if err = first.Decode(start); first.SingleSegment {
			first.WindowSize = first.FrameContentSize
		}
		window := min(max(first.WindowSize, usualWindow), 1<<62)
		if err != nil {
			err = api.Errorf(api.Invalid, "%v", err)
		} else if err = memory.Take(ctx, int64(window)); err == nil {
			// With a concurrency of one it has no goroutine to end.
			plain.Reader, err = zstd.NewReader(raw, zstd.WithDecoderMaxWindow(window), zstd.WithDecoderMaxMemory(window), zstd.WithDecoderConcurrency(1))
		}
	}
	if err != nil {
		return nil, errors.Join(err, plain.Close())
	}
	return plain, nil
}

// CheckTrailer reads what follows the last entry of an archive, as a compressed stream gives its checksum only at its end.
func CheckTrailer(plain io.Reader) error {
	const mostPadding = 64 << 20
	_, err := io.CopyN(io.Discard, plain, mostPadding)
	switch {
	case err == nil:
		return api.Errorf(api.Invalid, "over %d MiB follow the archive's last entry", mostPadding>>20)
	case errors.Is(err, io.EOF), errors.Is(err, gzip.ErrHeader): // as gzip does, pass over garbage after a sound stream
		return nil
	}
	return api.Errorf(api.Invalid, "the archive is damaged, or cut short: %v", err)
}

type releasing struct {
	io.Reader
	release func() error
}

func (r *releasing) Close() error { return r.release() }
