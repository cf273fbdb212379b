package client

import (
	"context"

	"github.com/forkyard/forkyard/api"
)

func (s *Sandbox) accepting(req *api.PathRequest) *api.PathRequest {
	req.AcceptInterrupted = s.client.acceptsInterrupted
	return req
}

// StatResult is Stat for a path that may be scored, whatever the client accepts.
func (s *Sandbox) StatResult(ctx context.Context, path string) (*api.FileInfo, error) {
	res, err := guestCall(ctx, s, s.client.Guest.Stat, &api.PathRequest{Target: s.Target(), Path: path})
	return res.GetInfo(), err
}
