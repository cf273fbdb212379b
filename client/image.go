package client

import (
	"context"
	"errors"
	"io"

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
	for req := first; stream.Send(req) == nil; {
		n, err := tar.Read(buf)
		if n == 0 && errors.Is(err, io.EOF) {
			break
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		req = &api.ImportImageRequest{Tar: buf[:n]}
	}
	return stream.CloseAndReceive()
}
