package client

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
)

// Login is for a registry. The zero value stands for the cluster's own.
type Login struct{ Username, Password string }

// Pull returns the image that a registry's reference names. If the cluster has none, it pulls it, however long that takes.
func (c *Client) Pull(ctx context.Context, reference string, login Login) (*api.Image, error) {
	return Call(ctx, c, c.Yard.PullImage, &api.PullImageRequest{Reference: reference, Username: login.Username, Password: login.Password})
}

const pullsAtOnce = 32

// Prefetch pulls many images, and calls each, one call at a time, as they end. One failure stops no other.
// Its own error says that an outage, or ctx, has ended it early. The same call then carries on where it was.
func (c *Client) Prefetch(ctx context.Context, references []string, login Login, each func(reference string, image *api.Image, err error)) error {
	pulls, ctx := errgroup.WithContext(ctx)
	pulls.SetLimit(pullsAtOnce)
	var mu sync.Mutex
	unavailableInARow := 0
	for _, reference := range references {
		pulls.Go(func() error {
			image, err := c.Pull(ctx, reference, login)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			mu.Lock()
			defer mu.Unlock()
			if each(reference, image, err); err == nil {
				unavailableInARow = 0
			} else if api.KindOf(err) == api.Unavailable {
				if unavailableInARow++; unavailableInARow == pullsAtOnce {
					return err
				}
			}
			return nil
		})
	}
	return pulls.Wait()
}
