package client

import (
	"context"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// ImportImage makes an image of a tar of a root file system. As it cannot read the tar twice, it does not retry.
func (c *Client) ImportImage(ctx context.Context, name string, spec *api.Spec, tar io.Reader) (*api.Image, error) {
	return c.Import(ctx, &api.ImportImageRequest{Name: name, Spec: spec}, tar)
}

// Import is ImportImage with all of the first message given.
func (c *Client) Import(ctx context.Context, first *api.ImportImageRequest, tar io.Reader) (*api.Image, error) {
	// Cancelling tells the cluster that the tar is not whole.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.Yard.ImportImage(ctx)
	if err != nil {
		return nil, err
	}
	buf := make([]byte, 1<<20)
	// When Send fails, CloseAndReceive says why.
	for req := withKey(first); stream.Send(req) == nil; {
		n, err := tar.Read(buf)
		if n == 0 && err == io.EOF { // an error that only wraps it is a failure
			break
		} else if err != nil && err != io.EOF {
			return nil, err
		}
		req = &api.ImportImageRequest{Tar: buf[:n]}
	}
	return stream.CloseAndReceive()
}

// ImportFrom is Import that tries again while the cluster is unavailable, with a new tar from open each time. It closes each.
func (c *Client) ImportFrom(ctx context.Context, open func() (*api.ImportImageRequest, io.ReadCloser, error)) (image *api.Image, err error) {
	key, repeat := NewKey(), false
	err = c.retry(ctx, func(func()) error {
		first, tar, err := open()
		if err != nil {
			return localError{err}
		}
		defer tar.Close()
		first = proto.CloneOf(first)
		if first.Key == "" { // the caller's own may be sent again after a refusal
			first.Key, first.Repeat = key, repeat
		}
		repeat = true
		image, err = c.Import(ctx, first, localReader{tar})
		return err
	})
	return image, err
}

// localReader marks its failures as the caller's own.
type localReader struct{ io.Reader }

func (r localReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil && err != io.EOF {
		err = localError{err}
	}
	return n, err
}
