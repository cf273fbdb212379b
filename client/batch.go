package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
)

// Batch names sandboxes by handle, or by labels that must all match.
// Its switches are off by default: BatchRequest in api/yard.proto says why.
type Batch struct {
	Sandboxes []*Sandbox
	Labels    map[string]string
	// Host and Queue are for Resume: where to, and how long to wait for room.
	Host  string
	Queue time.Duration
	// OrElsewhere lets any host but those in Avoid stand in for one that refuses or is gone.
	OrElsewhere bool
	Avoid       []string
	// OrFilesOnly is for Resume: a sandbox whose processes cannot be restored goes on with its files alone, and a warning.
	OrFilesOnly bool
	// Salvaged is for Resume: a sandbox that was lost in a crash starts with its files as they were then, and no processes.
	Salvaged bool
	// Services is for Resume: where these services now are, for the sandboxes that have them.
	Services map[string]*api.Service
	// AsACall is for Resume: a hold stays, and so does a loss.
	AsACall bool
	// Hold is for Pause: only Resume then ends it, and calls that would resume a sandbox wait for that.
	Hold bool
	// Deadline, unless zero, is for Pause: it saves as many as it can in that time, and fails as Unavailable for the others.
	Deadline time.Duration
	// Offload is for Park: only written memory moves, and the processes run on. It is for testing programs under that.
	Offload bool
	// Progress, if set, hears of each sandbox once, when its outcome is final.
	Progress func(outcome *api.Outcome, done, total int)
	// found, if set, hears of each sandbox that a drain has begun on.
	found func(id string)
	// pauses says that no sandbox with the labels may be left running.
	pauses bool
	// generations is as in api.BatchRequest.
	generations map[string]uint64
}

// BatchError names the sandboxes that a batch failed for. The others are done.
// api.KindOf gives the kind of the first.
type BatchError struct {
	Failed []*api.Outcome
	Total  int
}

func (e *BatchError) Error() string {
	const shown = 3
	var parts []string
	for _, o := range e.Failed[:min(shown, len(e.Failed))] {
		parts = append(parts, o.Id+": "+o.Failure.Message)
	}
	if len(e.Failed) > shown {
		parts = append(parts, fmt.Sprintf("and %d more", len(e.Failed)-shown))
	}
	if e.Total == 1 {
		return parts[0]
	}
	return fmt.Sprintf("%d of %d sandboxes failed: %s", len(e.Failed), e.Total, strings.Join(parts, "; "))
}

func (e *BatchError) Unwrap() error { return e.Failed[0].Failure.Err() }

// Pause saves sandboxes and takes them off their hosts. Like the other batches
// it returns every final outcome, and a *BatchError if some are failures.
func (c *Client) Pause(ctx context.Context, b Batch) ([]*api.Outcome, error) {
	b.pauses = true
	began := make(map[*Sandbox]uint64, len(b.Sandboxes))
	for _, s := range b.Sandboxes {
		began[s] = s.history.now()
	}
	return c.batch(ctx, c.Yard.Pause, b.telling(func(s *Sandbox, o *api.Outcome) { s.paused(o, began[s]) }))
}

// Hold begins a Pause with Batch.Hold, and returns once the hosts have taken that on, which does not wait for any save.
// They finish it with no caller, unless Resume calls it off. Pause then follows the saves, and returns once all are acknowledged.
func (c *Client) Hold(ctx context.Context, b Batch) ([]*api.Outcome, error) {
	b.pauses = true
	return c.batch(ctx, c.Yard.Hold, b)
}

// Park moves sandboxes' memory to their hosts' disks.
func (c *Client) Park(ctx context.Context, b Batch) ([]*api.Outcome, error) {
	return c.batch(ctx, c.Yard.Park, b)
}

// Destroy removes sandboxes.
func (c *Client) Destroy(ctx context.Context, b Batch) ([]*api.Outcome, error) {
	return c.batch(ctx, c.Yard.Destroy, b)
}

// Resume does what Sandbox.Resume does for many. Only the handles in the batch
// accept a new generation; any other handle still reports the loss.
// One that another call has recovered first, and not as Salvaged says, fails once with api.SandboxLost.
func (c *Client) Resume(ctx context.Context, b Batch) ([]*api.Outcome, error) {
	b.generations = map[string]uint64{}
	for _, s := range b.Sandboxes {
		if seen := s.toRecover(b.Salvaged); seen != 0 {
			b.generations[s.ID] = seen
		}
	}
	return c.batch(ctx, c.Yard.Resume, b.telling((*Sandbox).resumed))
}

// telling returns a batch that also gives each of its handles its outcome.
func (b Batch) telling(tell func(*Sandbox, *api.Outcome)) Batch {
	handles := make(map[string]*Sandbox, len(b.Sandboxes))
	for _, s := range b.Sandboxes {
		handles[s.ID] = s
	}
	progress := b.Progress
	b.Progress = func(o *api.Outcome, done, total int) {
		if s := handles[o.Id]; s != nil {
			tell(s, o)
		}
		if progress != nil {
			progress(o, done, total)
		}
	}
	return b
}

// Drain pauses every sandbox on the batch's Host, and stops placing new ones there.
func (c *Client) Drain(ctx context.Context, b Batch) ([]*api.Outcome, error) {
	undecided := map[string]bool{}
	b.found = func(id string) { undecided[id] = true }
	outcomes, err := c.follow(ctx, func(ctx context.Context, req *api.BatchRequest) (*connect.ServerStreamForClient[api.Progress], error) {
		return c.Yard.Drain(ctx, &api.DrainRequest{Host: b.Host, Key: req.Key})
	}, b)
	whole := &BatchError{}
	if err != nil && (!errors.As(err, &whole) || api.KindOf(err) == api.Unavailable) {
		return outcomes, err
	}
	for _, o := range outcomes {
		delete(undecided, o.Id)
	}
	// The last try has not named these, so they were paused in time, or the host has started afresh without them.
	for _, id := range slices.Sorted(maps.Keys(undecided)) {
		info, err := c.Sandbox(id).Get(ctx)
		if err != nil && api.KindOf(err) != api.NotFound {
			return outcomes, err
		}
		o := &api.Outcome{Id: id, Generation: info.GetGeneration(), Host: info.GetHost()}
		if outcomes = append(outcomes, o); info.GetState() == api.Sandbox_LOST || o.Host == b.Host {
			o.Failure = &api.Failure{Kind: api.SandboxLost, Message: "its host failed during the drain", Saved: info.GetSaved()}
			whole.Failed = append(whole.Failed, o)
		}
	}
	if whole.Total = len(outcomes); len(whole.Failed) > 0 {
		return outcomes, whole
	}
	return outcomes, nil
}

type batchMethod func(context.Context, *api.BatchRequest) (*connect.ServerStreamForClient[api.Progress], error)

func (c *Client) batch(ctx context.Context, method batchMethod, b Batch) ([]*api.Outcome, error) {
	if len(b.Sandboxes) == 0 && len(b.Labels) == 0 {
		return nil, nil
	}
	return c.follow(ctx, method, b)
}

// deadlineGrace is how long after a pause's deadline its gateway's answer may arrive.
const deadlineGrace = time.Second

// follow repeats a batch until each of its outcomes is final.
func (c *Client) follow(ctx context.Context, method batchMethod, b Batch) ([]*api.Outcome, error) {
	req := &api.BatchRequest{
		Key: NewKey(), Labels: b.Labels, Host: b.Host, Queue: duration(b.Queue), OrElsewhere: b.OrElsewhere, Avoid: b.Avoid,
		Hold: b.Hold, Offload: b.Offload, OrFilesOnly: b.OrFilesOnly, AsACall: b.AsACall, Salvaged: b.Salvaged, Services: b.Services,
		Generations: b.generations,
	}
	for _, s := range b.Sandboxes {
		req.Ids = append(req.Ids, s.ID)
	}
	var outcomes, failed []*api.Outcome
	final, open, total := map[string]bool{}, map[string]bool{}, 0
	due, whole := time.Now().Add(b.Deadline), ctx
	if b.Deadline != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, max(b.Deadline, 0)+deadlineGrace)
		defer cancel()
	}
	tries := 0
	err := c.retry(ctx, func(progressed func()) error {
		if tries++; tries == 2 {
			req = proto.CloneOf(req)
			req.Repeat = true
		}
		if b.Deadline != 0 {
			req = proto.CloneOf(req)
			req.Deadline = durationpb.New(max(time.Until(due), min(b.Deadline, time.Millisecond)))
		}
		stream, err := method(ctx, req)
		if err != nil {
			return err
		}
		undecided := &BatchError{}
		err = receive(stream, func(p *api.Progress) error {
			total = max(total, int(p.Total))
			for i := 0; i < len(p.Found) && b.found != nil; i++ {
				b.found(p.Found[i])
			}
			for _, o := range p.Outcomes {
				if kind := o.Failure.GetKind(); !p.OutOfTime && (kind == api.Unavailable || kind == api.Moved) {
					undecided.Failed, open[o.Id] = append(undecided.Failed, o), true
				} else if !final[o.Id] && (kind != api.NotFound || len(b.Labels) == 0) { // labels name only what exists
					progressed()
					final[o.Id], outcomes = true, append(outcomes, o)
					if o.Failure != nil {
						failed = append(failed, o)
					}
					if b.Progress != nil {
						b.Progress(o, len(outcomes), total)
					}
				}
			}
			return nil
		})
		c.pool.wallet.offer(stream.ResponseTrailer().Get(api.TicketHeader))
		maps.DeleteFunc(open, func(id string, _ bool) bool { return final[id] })
		if err == nil && len(undecided.Failed) == 0 && len(open) > 0 && b.pauses && len(b.Labels) > 0 {
			// They may have been recovered, and the key's selection does not have the sandboxes that took their places.
			listed, err := c.ListSandboxes(ctx, b.Labels)
			if err != nil {
				return err
			}
			clear(open)
			req = proto.CloneOf(req)
			req.Ids, req.Labels = nil, nil
			for _, s := range listed {
				if !final[s.Id] {
					req.Ids, open[s.Id] = append(req.Ids, s.Id), true
				}
			}
			if len(req.Ids) == 0 {
				return nil
			}
			return api.Errorf(api.Unavailable, "sandboxes with these labels have been replaced during the pause")
		}
		if err != nil || len(undecided.Failed) == 0 {
			return err
		}
		// The stream was whole, so only the undecided need be asked about again.
		req = proto.CloneOf(req)
		req.Ids, req.Labels = nil, nil
		for _, o := range undecided.Failed {
			req.Ids = append(req.Ids, o.Id)
		}
		undecided.Failed, undecided.Total = append(undecided.Failed, failed...), total
		return undecided
	})
	if err != nil && ctx.Err() != nil && whole.Err() == nil { // no gateway has had the last word
		err = api.Errorf(api.Unavailable, "the pause's deadline has passed: %v", err)
		for _, id := range req.Ids {
			if o := (&api.Outcome{Id: id, Failure: api.FailureOf(err)}); !final[id] {
				final[id], outcomes, failed = true, append(outcomes, o), append(failed, o)
			}
		}
		if total = max(total, len(outcomes)); len(req.Ids) > 0 {
			err = nil
		}
	}
	if err == nil && len(failed) > 0 {
		err = &BatchError{Failed: failed, Total: total}
	}
	return outcomes, err
}
