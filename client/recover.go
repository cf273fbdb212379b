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

// A LostCall is a call that changed a sandbox, or may have, and that its last acknowledged state lacks. It may also stand for what the handle
// cannot list.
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

const defaultQueue = time.Minute

// recovery is a handle's one recovery, which all callers share, and which goes on if their contexts end.
type recovery struct {
	mu sync.Mutex
	// done is closed when the latest try has ended. Until then the fields from key on belong to that try.
	done chan struct{}
	// replays says that it was asked for a replay, and claimed that a caller has been given the heir.
	replays, claimed bool

	// key lets a later try find what one that was given up has made.
	key   string
	heir  *Sandbox
	saved *api.Saved
	ttl   time.Duration
	// harmedSave is the digest of the state that a recovery has given this sandbox, if that has a harmed background job.
	harmedSave string
	// compared says that an heir has told what its state has. Until then lost says that this is not known.
	lost     losses
	compared bool
	failure  error
}

// Recover returns a new sandbox with this one's last acknowledged state, and destroys this one, live or lost. The new one has another id,
// so it waits for no lease, unless this one has a network, a service or a forwarded port. It also returns the handle's calls that the
// state lacks, and an entry for whatever else it may lack. The handle's open calls then fail with api.SandboxLost, and another Recover
// gives the same sandbox. If ctx ends, the recovery goes on for the next call to find, or for Destroy to remove.
// The keys of commands that had ended before the save stay behind, so a repeat in the new sandbox runs again.
// A save with a harmed background job is not replayed, and going back to it once more is api.Invalid, unless the sandbox is lost.
//
// If the sandbox that it returns is not nil, it is the caller's to destroy, even beside an error. After ErrDiverged it is as the replay has left it.
func (s *Sandbox) Recover(ctx context.Context, how Recovery) (*Sandbox, []LostCall, error) {
	if s.history == nil {
		return nil, nil, api.Errorf(api.Invalid, "a client with WithoutRecovery recovers nothing")
	}
	how.Queue = cmp.Or(how.Queue, defaultQueue)
	r := &s.recovery
	r.begin(context.WithoutCancel(ctx), s, how)
	if err := r.lockSettled(ctx); err != nil {
		return nil, nil, err
	}
	defer r.mu.Unlock()
	if r.heir == nil {
		return nil, nil, r.failure
	}
	r.claimed = true
	switch {
	case !how.Replay:
		return r.heir, r.lost.calls, nil
	case !r.replays:
		return r.heir, r.lost.calls, api.Errorf(api.Invalid, "sandbox %s has been recovered without a replay", s.ID)
	}
	return r.heir, r.lost.calls, r.failure
}

// begin starts a try, unless one is under way or has got far enough to stand.
func (r *recovery) begin(ctx context.Context, old *Sandbox, how Recovery) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.done != nil && (!isClosed(r.done) || r.compared || r.claimed) {
		return
	}
	done := make(chan struct{})
	r.done, r.replays = done, how.Replay
	go func() {
		defer close(done)
		r.failure = r.run(ctx, old, how)
	}()
}

// lockSettled takes mu once no try is under way.
func (r *recovery) lockSettled(ctx context.Context) error {
	for {
		r.mu.Lock()
		done := r.done
		if done == nil || isClosed(done) {
			return nil
		}
		r.mu.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// unclaimed returns the heir, if there is one and no caller has been given it.
func (r *recovery) unclaimed(ctx context.Context) (*Sandbox, error) {
	if err := r.lockSettled(ctx); err != nil {
		return nil, err
	}
	defer r.mu.Unlock()
	if r.claimed {
		return nil, nil
	}
	return r.heir, nil
}

// mostTries is how many new sandboxes a recovery begins in, if each meets a fault.
const mostTries = 3

func (r *recovery) run(ctx context.Context, old *Sandbox, how Recovery) error {
	if r.heir == nil {
		if err := r.checkWorthwhile(ctx, old); err != nil {
			return err
		}
		if err := r.replace(ctx, old, how); err != nil {
			return err
		}
	}
	r.lost = old.history.lossesOf(old.Generation(), savedState{})
	for try := 1; ; try++ {
		err := r.catchUp(ctx, old, how)
		if !isFault(err) || errors.Is(err, ErrDiverged) || api.KindOf(err) == api.Unavailable || try == mostTries {
			return err
		}
		next := &r.heir.recovery
		if next.replace(ctx, r.heir, how) != nil {
			return err
		}
		r.heir = next.heir
		if next.saved.GetDigest() != r.saved.GetDigest() { // it was saved in the midst of the replay
			return err
		}
	}
}

// catchUp finds out what the heir lacks, and replays that if asked.
func (r *recovery) catchUp(ctx context.Context, old *Sandbox, how Recovery) error {
	if !r.compared {
		if err := r.compare(ctx, old); err != nil {
			return err
		}
	}
	switch {
	case !how.Replay:
		return nil
	case r.lost.obstacle != "":
		return diverged("the sandbox cannot be replayed: %s", r.lost.obstacle)
	}
	defer r.heir.keepRenewing(ctx, r.ttl)()
	return replay(ctx, r.heir, &r.lost, how.Queue)
}

func (r *recovery) compare(ctx context.Context, old *Sandbox) error {
	listing, err := guestCall(ctx, r.heir, old.client.Guest.ListCommands, r.heir.Target())
	if err != nil {
		return err
	}
	origin := listing.StartedFrom
	// The heir may have been paused already.
	state := savedState{digest: r.saved.GetDigest(), counted: origin.GetSandbox() != r.heir.ID, running: origin.GetRunning(), harmed: origin.GetHarmed()}
	if origin.GetSandbox() == old.ID {
		state.count, state.filesOnly = origin.Count, r.saved.GetFilesOnly()
	}
	for _, c := range listing.Commands { // a host of 0.3.0 says only what is running by now
		state.running = append(state.running, c.Command)
	}
	if state.harmed {
		r.heir.recovery.harmedSave = r.saved.GetDigest()
	}
	r.lost, r.compared = old.history.lossesOf(old.Generation(), state), true
	if r.lost.lacksProcesses {
		old.client.warn(r.heir.ID, "it has the last saved files of sandbox "+old.ID+", and none of its processes")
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

// replace makes the heir.
func (r *recovery) replace(ctx context.Context, old *Sandbox, how Recovery) error {
	r.key = cmp.Or(r.key, NewKey())
	return old.history.replace(func(exposed bool) (string, error) {
		replaced := &api.Replaced{Sandbox: old.ID, Generation: old.Generation(), Forwarded: exposed, ToReplay: how.Replay}
		res, err := Call(ctx, old.client, old.client.Yard.Fork,
			&api.ForkRequest{Key: r.key, Source: &api.ForkRequest_Replaces{Replaces: replaced}, Queue: duration(how.Queue)})
		if err != nil {
			return "", err
		}
		info := res.Sandboxes[0]
		r.heir, r.saved, r.ttl = old.client.Sandbox(info.Id), info.Saved, info.Ttl.AsDuration()
		r.heir.adopt(info.Generation, info.Host)
		r.heir.history.noteCount(info.Saved.GetDigest())
		return info.Id, nil
	})
}
