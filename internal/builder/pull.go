package builder

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
)

// maxImports bounds the pulls that fetch layers at once. Each takes up to a core to decompress them.
const maxImports = 8

// Image returns the cluster's image of that name. If there is none, it first imports it from its registry.
func (b *Builder) Image(ctx context.Context, name string, login *image.Login, log io.Writer) (*api.Image, error) {
	get := func() (*api.Image, error) {
		return client.Call(ctx, b.yard, b.yard.Yard.GetImage, &api.GetRequest{Id: name})
	}
	if found, err := get(); api.KindOf(err) != api.NotFound || name == image.BaseName {
		return found, err
	}
	unlock, err := b.lockInCluster(ctx, "image "+name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if found, err := get(); api.KindOf(err) != api.NotFound {
		return found, err
	}
	return b.pull(ctx, name, login, true, log)
}

// Pull imports an image from its registry, under its reference, in place of any that has that name.
func (b *Builder) Pull(ctx context.Context, reference string, login *image.Login, log io.Writer) (*api.Image, error) {
	return b.pull(ctx, reference, login, false, log)
}

func (b *Builder) pull(ctx context.Context, reference string, login *image.Login, ifAbsent bool, log io.Writer) (*api.Image, error) {
	fmt.Fprintln(log, "Pulling", reference)
	found, err := b.Registries.Find(ctx, reference, login)
	if failure := api.FailureOf(err); err != nil {
		failure.Message = fmt.Sprintf("the cluster has no image %q, and %s", reference, failure.Message)
		return nil, failure.Err()
	}
	stored := StoredChains(ctx, b.yard)
	unlock, err := b.lockLayers(ctx, found, stored)
	if err != nil {
		return nil, err
	}
	defer unlock()
	select {
	case b.importing <- struct{}{}:
		defer func() { <-b.importing }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return b.yard.ImportFrom(ctx, func() (*api.ImportImageRequest, io.ReadCloser, error) {
		tar, spec, err := found.Open(stored)
		return &api.ImportImageRequest{Name: reference, Spec: spec, Stacked: image.IsStacked(tar), IfAbsent: ifAbsent, Manifest: found.Manifest}, tar, err
	})
}

// lockLayers waits until no other pull is fetching a large layer that this image lacks.
func (b *Builder) lockLayers(ctx context.Context, found image.Remote, stored image.Stored) (func(), error) {
	for held, unlock := "", func() {}; ; {
		missing, err := found.FirstMissing(stored)
		if err == nil && missing == held {
			return unlock, nil
		}
		if unlock(); err != nil || missing == "" {
			return func() {}, err
		}
		if unlock, err = b.lockInCluster(ctx, "layers "+missing); err != nil {
			return nil, err
		}
		held = missing
	}
}

// lockInCluster takes its own lock first, so that only one of a builder's waiters asks the cluster.
func (b *Builder) lockInCluster(ctx context.Context, key string) (func(), error) {
	unlock, err := b.lock(ctx, key)
	if err != nil || b.TakeTurn == nil {
		return unlock, err
	}
	done, err := b.TakeTurn(ctx, key)
	if err != nil {
		unlock()
		return nil, err
	}
	return func() {
		done()
		unlock()
	}, nil
}

// StoredChains asks the cluster which layers an import can leave out. If it cannot tell, they are sent.
func StoredChains(ctx context.Context, yard *client.Client) image.Stored {
	return func(chain string) bool {
		snapshots, _ := yard.ListSnapshots(ctx, map[string]string{image.LabelChain: chain})
		return slices.ContainsFunc(snapshots, func(s *api.Snapshot) bool {
			return s.Sandbox == "" && time.Until(s.Expires.AsTime()) > Timeout // a sandbox's has only inherited the label
		})
	}
}
