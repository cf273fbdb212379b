package client

import (
	"context"

	"github.com/forkyard/forkyard/api"
)

// StatResult is Stat for a path that may be scored, whatever the client accepts.
func (s *Sandbox) StatResult(ctx context.Context, path string) (*api.FileInfo, error) {
	return s.stat(ctx, path, false)
}
