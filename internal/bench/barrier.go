package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// Drivers meet through the cluster itself. Each arrives at a barrier by giving
// a blank snapshot an image name, and leaves when it can list everyone's.
const (
	barrierPoll     = 200 * time.Millisecond
	barrierSlack    = time.Second
	barrierPatience = 30 * time.Minute
)

type barriers struct {
	*run
	blank *client.Snapshot
}

func (r *run) barrierPrefix() string { return "bench-" + r.id + "-" }

// arrive tells the other drivers that this one has reached a barrier.
func (b *barriers) arrive(ctx context.Context, name string) error {
	if b.blank == nil {
		box, err := b.build(ctx, b.options(false))
		if err != nil {
			return err
		}
		defer b.destroy(ctx, box)
		if b.blank, err = b.snapshot(ctx, box, nil); err != nil {
			return err
		}
	}
	_, err := client.Call(ctx, b.yard, b.yard.Yard.NameImage,
		&api.NameImageRequest{Name: fmt.Sprintf("%s%s-%d", b.barrierPrefix(), name, b.Shard), Snapshot: b.blank.ID})
	return err
}

// meet returns on every driver at the same moment, as far as their clocks agree with the cluster's.
func (b *barriers) meet(ctx context.Context, name string) error {
	if b.Shards == 1 {
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, barrierPatience)
	defer cancel()
	if err := b.arrive(ctx, name); err != nil {
		return fmt.Errorf("barrier %s: %w", name, err)
	}
	for {
		arrived, err := b.images(ctx, b.barrierPrefix()+name+"-")
		if err != nil {
			return fmt.Errorf("waiting for the other drivers at %s: %w", name, err)
		}
		if len(arrived) >= b.Shards {
			var wait time.Duration
			for _, image := range arrived {
				wait = max(wait, time.Until(image.Created.AsTime().Add(barrierSlack)))
			}
			sleep(ctx, min(wait, barrierSlack))
			return ctx.Err()
		}
		sleep(ctx, barrierPoll)
	}
}

// part is the last barrier. Only the leader waits at it, since it then removes the barriers.
func (b *barriers) part(ctx context.Context) error {
	if b.leads() {
		return b.meet(ctx, "end")
	}
	return b.arrive(ctx, "end")
}

func (r *run) images(ctx context.Context, prefix string) (found []*api.Image, err error) {
	all, err := client.Call(ctx, r.yard, r.yard.Yard.ListImages, &api.ListImagesRequest{})
	for _, image := range all.GetImages() {
		if strings.HasPrefix(image.Name, prefix) {
			found = append(found, image)
		}
	}
	return found, err
}

func (r *run) removeBarriers(ctx context.Context) error {
	images, err := r.images(ctx, r.barrierPrefix())
	for _, image := range images {
		_, deleteErr := client.Call(ctx, r.yard, r.yard.Yard.DeleteImage, &api.GetRequest{Id: image.Name})
		err = errors.Join(err, deleteErr)
	}
	return err
}
