package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
)

// ErrDiverged comes with api.SandboxLost when a replay has not given what the lost calls gave, or could not be made.
var ErrDiverged = errors.New("the replay has diverged")

func diverged(format string, args ...any) error {
	return errors.Join(api.Errorf(api.SandboxLost, format, args...), ErrDiverged)
}

// WithoutRecovery has handles remember none of their calls, so that Recover is api.Invalid. It is off, as a trainer needs that when a
// host dies. It saves up to 64 KiB a handle, and 256 MiB. Turn it on in a server that makes calls for others. See journal/recover.md.
func WithoutRecovery() Option { return func(c *Client) { c.withoutRecovery = true } }

// A LostCall is a call that changed a sandbox, or may have, and that its last acknowledged state lacks.
type LostCall struct {
	Description string
	// Answered is false if it was still open, was cancelled or met a fault.
	Answered bool
}

// Recovery says how to recover a sandbox.
type Recovery struct {
	// Replay makes the lost calls again. The last ones that got no answer are left for the caller to repeat. It is api.Invalid for a
	// sandbox that has a network or a service, or to whose ports the handle has connected.
	Replay bool
	// Queue is how long to wait for room. Zero is a minute.
	Queue time.Duration
}

// recovery is a handle's one recovery, which all callers share.
type recovery struct {
	mu sync.Mutex
	// key lets a later call find what one that was given up has made.
	key    string
	heir   *Sandbox
	digest string
	// harmedSave is the digest of the state that a recovery has given this sandbox, if that has a harmed background job.
	harmedSave string
	// These are set once its heir has answered.
	lost     *losses
	replayed bool
	failure  error
}

// Recover returns a new sandbox with this one's last acknowledged state, and destroys this one, live or lost. The new one has another id,
// so it waits for no lease, unless this one has a network, a service or a forwarded port. It also returns the handle's calls that the
// state lacks. The handle's open commands and writes then fail with api.SandboxLost, and another Recover gives the same sandbox.
// The keys of commands that had ended before the save stay behind, so a repeat in the new sandbox runs again.
// A save with a harmed background job is not replayed, and going back to it once more is api.Invalid, unless the sandbox is lost.
//
// If the sandbox that it returns is not nil, it is the caller's to destroy, even beside an error. After ErrDiverged it is as the replay has left it.
func (s *Sandbox) Recover(ctx context.Context, how Recovery) (*Sandbox, []LostCall, error) {
	if s.history == nil {
		return nil, nil, api.Errorf(api.Invalid, "a client with WithoutRecovery recovers nothing")
	}
	how.Queue = cmp.Or(how.Queue, time.Minute)
	r := &s.recovery
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.replace(ctx, s, how); err != nil {
		return r.heir, nil, err
	}
	if how.Replay && !r.replayed {
		r.replayed, r.failure = true, r.replay(ctx, how)
	}
	if how.Replay {
		return r.heir, r.lost.calls, r.failure
	}
	return r.heir, r.lost.calls, nil
}

// replace does nothing that it has done before.
func (r *recovery) replace(ctx context.Context, old *Sandbox, how Recovery) error {
	if r.heir == nil {
		if err := r.checkWorthwhile(ctx, old); err != nil {
			return err
		}
		if err := old.history.replace(func(exposed bool) (string, error) { return r.fork(ctx, old, how, exposed) }); err != nil {
			return err
		}
		if !how.Replay {
			r.replayed, r.failure = true, api.Errorf(api.Invalid, "sandbox %s has been recovered without a replay", old.ID)
		}
	}
	if r.lost != nil {
		return nil
	}
	listing, err := Call(ctx, old.client, old.client.Guest.ListCommands, r.heir.Target())
	if err != nil {
		return err
	}
	var saved uint64
	if listing.StartedFrom.GetSandbox() == old.ID {
		saved = listing.StartedFrom.Count
	}
	r.lost = new(old.history.lossesOf(old.Generation(), saved, listing.Commands...))
	if listing.StartedFrom.GetSandbox() == r.heir.ID { // it has been paused already
		r.lost.obstacle = "it is not known which calls the saved state has"
	}
	if listing.StartedFrom.GetHarmed() {
		next := &r.heir.recovery
		next.mu.Lock()
		defer next.mu.Unlock()
		r.lost.obstacle, next.harmedSave = "its last save has a harmed background job", r.digest
	}
	return nil
}

// checkWorthwhile ends a loop of recoveries in which each new sandbox would be interrupted for the same fault.
func (r *recovery) checkWorthwhile(ctx context.Context, old *Sandbox) error {
	if r.harmedSave == "" || r.key != "" {
		return nil
	}
	info, err := old.Get(ctx)
	if err == nil && info.State != api.Sandbox_LOST && info.Saved.GetDigest() == r.harmedSave {
		return api.Errorf(api.Invalid, "the last save of sandbox %s has a harmed background job, so another recovery would be interrupted too; "+
			"go on in this sandbox, or drop the rollout", old.ID)
	}
	return err
}

func (r *recovery) fork(ctx context.Context, old *Sandbox, how Recovery, exposed bool) (string, error) {
	r.key = cmp.Or(r.key, NewKey())
	replaced := &api.Replaced{Sandbox: old.ID, Generation: old.Generation(), Forwarded: exposed, ToReplay: how.Replay}
	res, err := Call(ctx, old.client, old.client.Yard.Fork,
		&api.ForkRequest{Key: r.key, Source: &api.ForkRequest_Replaces{Replaces: replaced}, Queue: duration(how.Queue)})
	if err != nil {
		return "", err
	}
	info := res.Sandboxes[0]
	r.heir, r.digest = old.client.Sandbox(info.Id), info.Saved.GetDigest()
	r.heir.adopt(info.Generation, info.Host)
	return info.Id, nil
}

// mostReplays is how often a replay begins, each time in another sandbox, if it meets faults.
const mostReplays = 3

func (r *recovery) replay(ctx context.Context, how Recovery) error {
	if r.lost.obstacle != "" {
		return diverged("the sandbox cannot be replayed: %s", r.lost.obstacle)
	}
	for try := 1; ; try++ {
		err := replay(ctx, r.heir, r.lost, how.Queue)
		if !isFault(err) || errors.Is(err, ErrDiverged) || api.KindOf(err) == api.Unavailable || try == mostReplays {
			return err
		}
		next := &r.heir.recovery
		failure := next.replace(ctx, r.heir, how)
		r.heir = cmp.Or(next.heir, r.heir)
		if failure != nil || next.digest != r.digest { // or it was saved in the midst of the replay
			return err
		}
	}
}
