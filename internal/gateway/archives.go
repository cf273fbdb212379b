package gateway

import (
	"context"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
)

func (g guest) WriteArchive(ctx context.Context, req *api.WriteArchiveRequest) (*api.GuestResponse, error) {
	return g.change(ctx, req.Target, func(ctx context.Context, p *peer) (*api.GuestResponse, error) {
		res, err := p.guest.WriteArchive(ctx, req)
		return res, api.OlderRelease(err)
	})
}

func (g guest) ReadArchive(ctx context.Context, req *api.PathRequest, out *connect.ServerStream[api.ReadFileResponse]) error {
	begun := false
	return g.forward(ctx, req.Target, nil, func(ctx context.Context, p *peer) error {
		if begun {
			return api.Errorf(api.Interrupted, "the read was cut, as its sandbox has moved; read it again")
		}
		if err := g.largeReads.take(ctx); err != nil {
			return err
		}
		defer g.largeReads.release()
		stream, err := p.guest.ReadArchive(ctx, req)
		if err == nil {
			err = relay(p, stream, func(res *api.ReadFileResponse) error {
				begun = true
				return out.Send(res)
			})
		}
		return api.OlderRelease(err)
	})
}
