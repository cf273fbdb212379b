package client

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
)

// Sandbox is a handle on one sandbox. It remembers the generation that it first
// saw, and only Resume and Rollback move that on. So state never goes backwards
// unnoticed: after a loss every call fails with api.SandboxLost until Resume.
type Sandbox struct {
	ID string

	// container is as in api.Target.
	container string
	*handle
}

// handle is what a Sandbox shares with those that In returns.
type handle struct {
	client     *Client
	mu         sync.Mutex
	generation uint64
	// heard says that a call has reported a loss since the generation last rose.
	heard bool
	// overtaken says that a resume has done so too, and so has told what the next one gives.
	overtaken bool
	// pausedIn is the generation that its last pause found.
	pausedIn uint64
	host     string
	// These are as in api.Target.
	impatient, passive atomic.Bool
	// portChecks is as in api.DialRequest.
	portChecks atomic.Pointer[api.PortChecks]
	// history is nil with WithoutRecovery.
	history  *history
	recovery recovery
}

// Sandbox returns a handle, with no call.
func (c *Client) Sandbox(id string) *Sandbox { return c.SandboxAt(id, 0) }

// SandboxAt returns a handle that has seen the given generation already.
func (c *Client) SandboxAt(id string, generation uint64) *Sandbox {
	s := &Sandbox{ID: id, handle: &handle{client: c, generation: generation}}
	if !c.withoutRecovery {
		s.history = &history{surplus: &c.surplus, changedAt: time.Now()}
	}
	return s
}

// In returns the same handle, but one whose commands, calls on files and connections go to that container.
// Without it they go to the one named "main", or else "default", or else the only one.
func (s *Sandbox) In(container string) *Sandbox {
	return &Sandbox{ID: s.ID, container: container, handle: s.handle}
}

// Generation returns the generation that calls carry, or zero before the first answer.
func (s *Sandbox) Generation() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.generation
}

// Host returns where the sandbox was last forked or resumed through this handle.
func (s *Sandbox) Host() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.host
}

// Target opens one raw call to the sandbox, with a fresh key.
func (s *Sandbox) Target() *api.Target {
	s.history.noteCall()
	return &api.Target{
		Sandbox: s.ID, Generation: s.Generation(), Key: NewKey(), Host: s.Host(), Container: s.container,
		Impatient: s.impatient.Load(), Passive: s.passive.Load(),
	}
}

// targetAfter opens the next call of an operation in pieces, which must find the state that the last one did. last may be nil.
func (s *Sandbox) targetAfter(last *api.GuestResponse) *api.Target {
	target := s.Target()
	target.Generation = cmp.Or(last.GetGeneration(), target.Generation)
	return target
}

// BeImpatient makes the handle's calls fail with api.Interrupted once they have waited a second for somebody else to resume the sandbox.
func (s *Sandbox) BeImpatient() { s.impatient.Store(true) }

// BePassive keeps the handle's calls from resuming a paused sandbox.
func (s *Sandbox) BePassive() { s.passive.Store(true) }

// CheckPorts makes the handle's connections fail after a fault, for a caller that hears no command's end. See api.PortChecks.
func (s *Sandbox) CheckPorts(checks *api.PortChecks) { s.portChecks.Store(checks) }

// observe notes the generation of an answer, if it is the handle's first.
func (s *Sandbox) observe(generation uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.generation == 0 {
		s.generation = generation
	}
}

// adopt accepts a generation that the caller asked for.
func (s *Sandbox) adopt(generation uint64, host string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if generation > s.generation {
		s.heard, s.overtaken = false, false
	}
	s.generation, s.host = max(s.generation, generation), host
}

// restoreLeap is more generations than anything but a restore of etcd passes at once.
const restoreLeap = 1000

// resumed is adopt, unless a restore of etcd may have undone a save, or a pause has saved a later generation, and no call
// has said so. The next one then does.
func (s *Sandbox) resumed(o *api.Outcome) {
	generation := o.Generation
	s.mu.Lock()
	s.overtaken = s.overtaken || o.Failure.GetKind() == api.SandboxLost
	news := s.generation != 0 && (generation > s.generation+restoreLeap || s.pausedIn > s.generation) && !s.heard
	s.mu.Unlock()
	if news {
		generation = 0
	}
	if o.Failure == nil {
		s.adopt(generation, o.Host)
	}
}

// toRecover returns the generation whose loss a resume is to end, or zero if any state will do.
func (s *Sandbox) toRecover(salvaged bool) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if salvaged || s.heard && !s.overtaken {
		return s.generation
	}
	return 0
}

// paused takes the outcome of a pause that began at that moment of its history.
func (s *Sandbox) paused(o *api.Outcome, began uint64) {
	if o.Failure == nil && o.Generation == s.Generation() {
		s.history.notePause(began)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pausedIn = cmp.Or(o.Generation, s.pausedIn)
}

// noteLoss is given the error of a call that carried the generation.
func (s *Sandbox) noteLoss(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heard = s.heard || api.KindOf(err) == api.SandboxLost
}

// during makes a call that fails with api.SandboxLost, at once, if Recover replaces the sandbox. Every call of a handle is made so.
func (s *Sandbox) during(ctx context.Context, call func(context.Context) error) error {
	ctx, done := s.history.opening(ctx)
	defer done()
	return s.history.end(nil, nil, call(ctx))
}

// retry is Client.retry for a call that carries the generation.
func (s *Sandbox) retry(ctx context.Context, try func(ctx context.Context, progressed func()) error) error {
	err := s.during(ctx, func(ctx context.Context) error {
		return s.client.retry(ctx, func(progressed func()) error { return try(ctx, progressed) })
	})
	s.noteLoss(err)
	return err
}

// sandboxCall is Call for a call that carries the generation.
func sandboxCall[Req, Res any](ctx context.Context, s *Sandbox, method func(context.Context, *Req) (*Res, error), req *Req) (res *Res, err error) {
	err = s.during(ctx, func(ctx context.Context) (err error) {
		res, err = Call(ctx, s.client, method, req)
		return err
	})
	s.noteLoss(err)
	return res, err
}

// guestCall is sandboxCall for answers that carry a generation.
func guestCall[Req, Res any, P interface {
	*Res
	GetGeneration() uint64
}](ctx context.Context, s *Sandbox, method func(context.Context, *Req) (*Res, error), req *Req) (*Res, error) {
	res, err := sandboxCall(ctx, s, method, req)
	s.observe(P(res).GetGeneration())
	return res, err
}

// changeCall is guestCall for a call that changes the sandbox. It takes req for its own.
func changeCall[Req any](ctx context.Context, s *Sandbox, method func(context.Context, *Req) (*api.GuestResponse, error), req *Req) (*api.GuestResponse, error) {
	asked := any(req).(change)
	call := s.history.begin(asked, asked.GetTarget(), func(ctx context.Context, heir *Sandbox, req change) error {
		_, err := changeCall(ctx, heir, method, any(req).(*Req))
		return err
	})
	res, err := guestCall(ctx, s, method, req)
	s.history.noteAnswer(call, res.GetGeneration(), res.GetNumber(), res.GetFirstNumber())
	return res, s.history.end(call, nil, err)
}

// Get reads the sandbox's record and what it now uses.
func (s *Sandbox) Get(ctx context.Context) (*api.Sandbox, error) {
	return guestCall(ctx, s, s.client.Yard.GetSandbox, &api.GetRequest{Id: s.ID})
}

// Snapshot saves the sandbox, which runs on, and returns once storage has acknowledged it.
// Info.Untried is set in the rare case that it was not restored on trial first.
func (s *Sandbox) Snapshot(ctx context.Context, options ...Options) (*Snapshot, error) {
	o, target := only(options), s.Target()
	target.Key = cmp.Or(o.Key, target.Key)
	saved := s.history.saving()
	info, err := sandboxCall(ctx, s, s.client.Yard.TakeSnapshot,
		&api.TakeSnapshotRequest{Target: target, Labels: o.Labels, Ttl: duration(o.TTL)})
	if err != nil {
		return nil, err
	}
	if o.Key == "" || info.Timing != nil { // a key may have found an earlier one, which comes with no timing
		saved(info.Digest)
	}
	return &Snapshot{ID: info.Id, Info: info, client: s.client}, nil
}

// Rollback replaces the sandbox's state with a snapshot's. If that does not restore, nothing changes.
func (s *Sandbox) Rollback(ctx context.Context, to *Snapshot) error {
	return s.rollback(ctx, to, false)
}

// ForceRollback gives up the sandbox's state even then, so that a resume with OrFilesOnly gives the snapshot's files.
func (s *Sandbox) ForceRollback(ctx context.Context, to *Snapshot) error {
	return s.rollback(ctx, to, true)
}

func (s *Sandbox) rollback(ctx context.Context, to *Snapshot, force bool) error {
	info, err := sandboxCall(ctx, s, s.client.Yard.Rollback, &api.RollbackRequest{Target: s.Target(), Snapshot: to.ID, Force: force})
	if err == nil {
		s.adopt(info.Generation, info.Host)
		s.history.noteCount(info.Saved.GetDigest())
	}
	return err
}

// Pause saves the sandbox and takes it off its host. Any call resumes it.
// Client.Pause also returns a warning if it was not restored on trial first.
func (s *Sandbox) Pause(ctx context.Context) error {
	return s.alone(ctx, s.client.Pause, Batch{})
}

// PauseAndHold is Pause, except that only Resume ends it. Other calls, but for Destroy, wait for that.
func (s *Sandbox) PauseAndHold(ctx context.Context) error {
	return s.alone(ctx, s.client.Pause, Batch{Hold: true})
}

// Resume starts a paused sandbox, takes a lost one back to its last acknowledged
// state, and leaves a live one as it is. Of the options it uses Host and Queue.
// If etcd has been restored from a backup, or a Pause came after a loss, and no call has yet failed for that, the next one does. Resume again after that.
// A raw call with Target does not count as that one.
// WithWarnings says where warnings about what the pause could not keep go.
func (s *Sandbox) Resume(ctx context.Context, options ...Options) error {
	o := only(options)
	return s.alone(ctx, s.client.Resume, Batch{Host: o.Host, Queue: o.Queue})
}

// Park moves the sandbox's memory to its host's disk. That is not a save.
func (s *Sandbox) Park(ctx context.Context) error {
	return s.alone(ctx, s.client.Park, Batch{})
}

// Destroy removes the sandbox, and succeeds if it is gone. It also removes one that Recover has made and has returned to nobody.
func (s *Sandbox) Destroy(ctx context.Context) error {
	if _, err := s.client.Destroy(ctx, Batch{Sandboxes: []*Sandbox{s}}); err != nil { // which ends a recovery that waits for a hold
		return err
	}
	heir, err := s.recovery.unclaimed(ctx)
	if heir == nil {
		return err
	}
	return heir.Destroy(ctx)
}

func (s *Sandbox) alone(ctx context.Context, do func(context.Context, Batch) ([]*api.Outcome, error), b Batch) error {
	b.Sandboxes = []*Sandbox{s}
	return s.during(ctx, func(ctx context.Context) error {
		outcomes, err := do(ctx, b)
		for _, outcome := range outcomes {
			for _, text := range outcome.Warnings {
				s.client.warn(s.ID, text)
			}
		}
		return err
	})
}
