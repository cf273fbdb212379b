package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
)

// Snapshot is a handle on a saved state.
type Snapshot struct {
	ID string
	// Info is the record as it was when taken. It is nil in a handle made from an id.
	Info *api.Snapshot

	client *Client
}

// Snapshot returns a handle, with no call.
func (c *Client) Snapshot(id string) *Snapshot { return &Snapshot{ID: id, client: c} }

// Options shape new sandboxes and snapshots. The zero value inherits everything.
type Options struct {
	Labels map[string]string
	TTL    time.Duration
	// A call with the same Key returns the same, from any process. That of a fork must be unique in the cluster.
	Key string
	// The rest are for sandboxes only.
	Grafts []*api.Graft
	Spec   *api.Spec
	Host   string
	Queue  time.Duration // how long to wait for room before being refused
	// OrFilesOnly has a fork start with the files alone, if the processes cannot be restored.
	OrFilesOnly bool
	// BuildStep is as in api.ForkRequest, and only for the image builder.
	BuildStep bool
	// OnlyIf is as in api.ForkRequest.
	OnlyIf *api.Image
}

// only returns the one optional argument of a call.
func only(options []Options) Options {
	if len(options) == 0 {
		return Options{}
	}
	return options[0]
}

func duration(d time.Duration) *durationpb.Duration {
	if d == 0 {
		return nil
	}
	return durationpb.New(d)
}

// Create starts one sandbox from an image.
func (c *Client) Create(ctx context.Context, image string, options ...Options) (*Sandbox, error) {
	boxes, err := c.fork(ctx, &api.ForkRequest{Source: &api.ForkRequest_Image{Image: image}, Count: 1}, only(options))
	if err != nil {
		return nil, err
	}
	return boxes[0], nil
}

// Fork starts n sandboxes from the snapshot: all of them or none.
func (s *Snapshot) Fork(ctx context.Context, n int, options ...Options) ([]*Sandbox, error) {
	if n < 1 || n != int(uint32(n)) {
		return nil, api.Errorf(api.Invalid, "cannot fork %d ways", n)
	}
	return s.client.fork(ctx, &api.ForkRequest{Source: &api.ForkRequest_Snapshot{Snapshot: s.ID}, Count: uint32(n)}, only(options))
}

func (c *Client) fork(ctx context.Context, req *api.ForkRequest, o Options) ([]*Sandbox, error) {
	req.Key, req.Spec, req.Labels, req.Host, req.Grafts = cmp.Or(o.Key, NewKey()), o.Spec, o.Labels, o.Host, o.Grafts
	req.Ttl, req.Queue, req.OrFilesOnly = duration(o.TTL), duration(o.Queue), o.OrFilesOnly
	req.OwnKey, req.BuildStep, req.OnlyIf = o.Key != "", o.BuildStep, o.OnlyIf
	var res *api.ForkResponse
	undecided := false
	err := c.retry(ctx, func(func()) (err error) {
		res, err = c.Yard.Fork(ctx, req)
		undecided = undecided || api.KindOf(err) == api.Unavailable
		return err
	})
	if err != nil {
		if undecided && o.Key == "" {
			c.abandon(req.Key)
		}
		return nil, err
	}
	if len(res.Sandboxes) != int(req.Count) {
		return nil, api.Errorf(api.Corrupt, "asked for %d sandboxes and got %d", req.Count, len(res.Sandboxes))
	}
	boxes := make([]*Sandbox, len(res.Sandboxes))
	for i, info := range res.Sandboxes {
		boxes[i] = c.Sandbox(info.Id)
		boxes[i].adopt(info.Generation, info.Host)
		if o.Key == "" || res.Made { // a key may have found sandboxes that others have used
			boxes[i].history.noteCount(info.Saved.GetDigest())
		}
	}
	return boxes, nil
}

// abandon removes, in the background, whatever a fork that was given up has made or may yet make.
func (c *Client) abandon(key string) {
	c.abandoning.Add(1)
	go func() {
		defer c.abandoning.Add(-1)
		for {
			_, err := Call(context.Background(), c, c.Yard.AbandonFork, &api.AbandonForkRequest{Key: key})
			if api.KindOf(err) != api.Unavailable || errors.Is(err, errClosed) {
				return
			}
		}
	}()
}

// Get reads the snapshot's record.
func (s *Snapshot) Get(ctx context.Context) (*api.Snapshot, error) {
	return Call(ctx, s.client, s.client.Yard.GetSnapshot, &api.GetRequest{Id: s.ID})
}

// Delete removes the snapshot. It harms no descendant, and succeeds if the snapshot is gone.
func (s *Snapshot) Delete(ctx context.Context) error {
	_, err := Call(ctx, s.client, s.client.Yard.DeleteSnapshot, &api.GetRequest{Id: s.ID})
	return err
}

// ListSnapshots returns every snapshot that has all the labels.
func (c *Client) ListSnapshots(ctx context.Context, labels map[string]string) ([]*api.Snapshot, error) {
	return list(ctx, c, c.Yard.ListSnapshots, labels, (*api.ListSnapshotsResponse).GetSnapshots, (*api.ListSnapshotsResponse).GetNextPage)
}

// ListSandboxes returns every sandbox that has all the labels.
func (c *Client) ListSandboxes(ctx context.Context, labels map[string]string) ([]*api.Sandbox, error) {
	return list(ctx, c, c.Yard.ListSandboxes, labels, (*api.ListSandboxesResponse).GetSandboxes, (*api.ListSandboxesResponse).GetNextPage)
}

func list[Res, T any](ctx context.Context, c *Client, method func(context.Context, *api.ListRequest) (*Res, error),
	labels map[string]string, items func(*Res) []T, next func(*Res) string,
) ([]T, error) {
	var all []T
	for page := ""; ; {
		res, err := Call(ctx, c, method, &api.ListRequest{Labels: labels, Page: page})
		if err != nil {
			return nil, err
		}
		all = append(all, items(res)...)
		if page = next(res); page == "" {
			return all, nil
		}
	}
}

// Diff lists the files that differ between the snapshot and a later one.
func (s *Snapshot) Diff(ctx context.Context, later *Snapshot) ([]*api.Change, error) {
	var changes []*api.Change
	err := s.client.retry(ctx, func(func()) error {
		changes = nil
		stream, err := s.client.Yard.Diff(ctx, &api.DiffRequest{From: s.ID, To: later.ID})
		if err != nil {
			return err
		}
		return receive(stream, func(res *api.DiffResponse) error {
			changes = append(changes, res.Changes...)
			return nil
		})
	})
	return changes, err
}
