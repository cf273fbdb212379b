package fds

import (
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const copyBuffer = 1 << 20

// saveBlob stores what fill writes, and returns the number by which the State refers to it.
func (c *Capture) saveBlob(size int64, fill func(*snapshot.BlobEditor) error) (uint32, error) {
	if size == 0 {
		return 0, nil
	}
	if size < 0 || size > snapshot.MaxBlobSize {
		return 0, refuse("a file or shared memory of over %d TiB", snapshot.MaxBlobSize>>40)
	}
	editor := snapshot.Edit(c.reader, c.sink, snapshot.Blob{})
	if err := errors.Join(editor.Truncate(c.ctx, size), fill(editor)); err != nil {
		return 0, err
	}
	blob, err := editor.Finish(c.ctx)
	c.blobs = append(c.blobs, blob)
	return uint32(len(c.blobs)), err
}

func (c *Capture) saveBytes(data []byte) (uint32, error) {
	return c.saveBlob(int64(len(data)), func(e *snapshot.BlobEditor) error { return e.Write(c.ctx, 0, data) })
}

// saveFile stores the data of a regular file, and leaves its holes alone.
func (c *Capture) saveFile(path string, size int64) (uint32, error) {
	return c.saveBlob(size, func(e *snapshot.BlobEditor) error {
		fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		defer unix.Close(fd)
		buf := make([]byte, min(size, copyBuffer))
		for at, end := int64(0), int64(0); at < size; {
			if at >= end {
				if at, err = unix.Seek(fd, at, unix.SEEK_DATA); err == unix.ENXIO {
					return nil
				} else if err == nil {
					end, err = unix.Seek(fd, at, unix.SEEK_HOLE)
				}
				if err != nil {
					return fmt.Errorf("seeking in %s: %w", path, err)
				}
			}
			n, err := unix.Pread(fd, buf[:min(end-at, int64(len(buf)))], at)
			if err == nil && n == 0 {
				err = io.ErrUnexpectedEOF
			}
			if err == nil {
				err = errors.Join(e.Write(c.ctx, at, buf[:n]), c.ctx.Err())
			}
			if err != nil {
				return fmt.Errorf("saving %s: %w", path, err)
			}
			at += int64(n)
		}
		return nil
	})
}

// extents lists the parts of a blob that are not holes.
func (r *Restorer) extents(n uint32) []snapshot.Range {
	if n == 0 {
		return nil
	}
	list, err := r.blobs[n-1].DataRanges(r.ctx, r.reader, 0, r.blobs[n-1].Size())
	r.fail(err)
	return list
}

// loadBytes returns the whole of a blob that held a socket's queue.
func (r *Restorer) loadBytes(n uint32) ([]byte, error) {
	if n == 0 {
		return nil, nil
	}
	blob := r.blobs[n-1]
	if blob.Size() > maxQueue {
		return nil, fmt.Errorf("%w: a queue of %d bytes", ErrInvalid, blob.Size())
	}
	data := make([]byte, blob.Size())
	_, err := blob.ReadAt(r.ctx, r.reader, data, 0)
	return data, err
}
