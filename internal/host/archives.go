package host

import (
	"context"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
)

func (g guest) WriteArchive(ctx context.Context, req *api.WriteArchiveRequest) (*api.GuestResponse, error) {
	return g.write(ctx, req.Target, &req.Tar, func(ctx context.Context, in *instance) error { return in.Files(req.Target).WriteArchive(ctx, req) })
}

func (g guest) ReadArchive(ctx context.Context, req *api.PathRequest, out *connect.ServerStream[api.ReadFileResponse]) error {
	_, err := g.call(ctx, req.Target, func(in *instance) error {
		return in.Files(req.Target).ReadArchive(ctx, req, func(data []byte) error {
			if err := g.mayAnswer(ctx); err != nil {
				return err
			}
			return out.Send(&api.ReadFileResponse{Data: data, Generation: in.began.Generation})
		})
	})
	return err
}
