package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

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
	// These are set once its heir has answered.
	lost     *losses
	running  []*api.CommandInfo
	replayed bool
	failure  error
}

// Recover returns a new sandbox with this one's last acknowledged state, and destroys this one, live or lost. The new one has another id,
// so it waits for no lease, unless this one has a network, a service or a forwarded port. It also returns the handle's calls that the
// state lacks. The handle's open commands and writes then fail with api.SandboxLost, and another Recover gives the same sandbox.
// The keys of commands that had ended before the save stay behind, so a repeat in the new sandbox runs again.
//
// If the sandbox that it returns is not nil, it is the caller's to destroy, even beside an error. After ErrDiverged it is as the replay has left it.
func (s *Sandbox) Recover(ctx context.Context, how Recovery) (*Sandbox, []LostCall, error) {
	if s.history == nil {
		return nil, nil, api.Errorf(api.Invalid, "a client with WithoutRecovery recovers nothing")
	}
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
	r.lost, r.running = new(old.history.lossesOf(old.Generation(), saved)), listing.Commands
	if listing.StartedFrom.GetSandbox() == r.heir.ID { // it has been paused already
		r.lost.obstacle = "it is not known which calls the saved state has"
	}
	return nil
}

func (r *recovery) fork(ctx context.Context, old *Sandbox, how Recovery, exposed bool) (string, error) {
	r.key = cmp.Or(r.key, NewKey())
	replaced := &api.Replaced{Sandbox: old.ID, Generation: old.Generation(), Forwarded: exposed, ToReplay: how.Replay}
	res, err := Call(ctx, old.client, old.client.Yard.Fork,
		&api.ForkRequest{Key: r.key, Source: &api.ForkRequest_Replaces{Replaces: replaced}, Queue: duration(cmp.Or(how.Queue, time.Minute))})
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
		err := replay(ctx, r.heir, r.lost, r.running)
		if !isFault(err) || errors.Is(err, ErrDiverged) || api.KindOf(err) == api.Unavailable || try == mostReplays {
			return err
		}
		next := &r.heir.recovery
		failure := next.replace(ctx, r.heir, how)
		r.heir, r.running = cmp.Or(next.heir, r.heir), next.running
		if failure != nil || next.digest != r.digest { // or it was saved in the midst of the replay
			return err
		}
	}
}

// A replayed is a command of a replay.
type replayed struct {
	name string
	// done is nil unless it is being followed.
	done           chan struct{}
	stdout, stderr checksum
	result         *Result
	err            error
}

// replay begins the calls in the order in which they took effect, each after the endings that its caller had seen.
func replay(ctx context.Context, heir *Sandbox, lost *losses, running []*api.CommandInfo) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	commands, endings := map[string]*replayed{}, lost.endings
	for _, c := range running {
		commands[c.Command] = &replayed{name: "command " + c.Command}
	}
	awaitBefore := func(moment uint64) error {
		for ; len(endings) > 0 && endings[0].at < moment; endings = endings[1:] {
			if c := commands[endings[0].command]; c != nil { // or else it had ended before the save
				if err := c.compare(ctx, heir, endings[0]); err != nil {
					return err
				}
			}
		}
		return nil
	}
	for _, call := range lost.replay {
		if err := awaitBefore(call.began); err != nil {
			return err
		}
		var err error
		if req, ok := call.req.(*api.ExecRequest); ok {
			commands[call.key] = &replayed{name: call.String()}
			err = commands[call.key].start(ctx, heir, req, call.key)
		} else {
			err = heir.resend(ctx, &call)
		}
		if isFault(err) {
			return err
		}
		if api.KindOf(err) != call.failure {
			return diverged("%v gave %v, and its replay %v", &call, call.failure, err)
		}
	}
	return awaitBefore(^uint64(0))
}

func (s *Sandbox) resend(ctx context.Context, call *pastCall) error {
	req := proto.Clone(call.req).(change)
	if input, ok := req.(*api.InputRequest); ok {
		input.HeldUs, input.DelayedUs = 0, 0
		if len(input.Data) == 0 && !input.Close {
			return nil
		}
	}
	target := req.GetTarget()
	target.Sandbox, target.Generation, target.Host = s.ID, s.Generation(), s.Host()
	return call.send(ctx, s, req)
}

// start returns once the command has started, or has failed to.
func (c *replayed) start(ctx context.Context, heir *Sandbox, req *api.ExecRequest, key string) error {
	req = proto.CloneOf(req)
	req.Snapshot, req.Replayed = false, true
	started, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		c.result, c.err = heir.execAs(ctx, req, key, Output{Stdout: &c.stdout, Stderr: &c.stderr, Started: func(*api.Started) { close(started) }})
	}()
	select {
	case <-started:
	case <-done:
		if c.result.Command == "" {
			return c.err
		}
	}
	c.done = done
	if req.Background {
		<-done
		c.done = nil
	}
	return nil
}

func (c *replayed) compare(ctx context.Context, heir *Sandbox, was ending) error {
	if c.done != nil {
		<-c.done
	} else if c.result == nil || c.result.Exit == nil {
		c.result, c.err = heir.attachStrictly(ctx, was.command, Output{Stdout: &c.stdout, Stderr: &c.stderr}, false)
	}
	switch exit := c.result.Exit; {
	case exit == nil || isFault(c.err):
		return c.err
	case exit.Code != was.code:
		return diverged("%s ended with %d, and its replay with %d", c.name, was.code, exit.Code)
	case was.whole && (c.stdout != was.stdout || c.stderr != was.stderr):
		return diverged("the replay of %s has written another output", c.name)
	}
	return nil
}
