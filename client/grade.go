package client

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// Grading shapes a call of Grade. The zero value is the default.
type Grading struct {
	// Options are those of each fork, and have no Key. Grafts bring in the files that are to be graded.
	// The TTL is a day by default, and matters only if the caller dies.
	Options
	// Attempts is 3 by default.
	Attempts int
}

// Grade runs a command in a fresh fork of the snapshot, with a bound on the time that it may lose, and destroys the fork.
// Unless req has a bound, that is a second, or a tenth of the command's time if that is more.
//
// After api.Interrupted or api.SandboxLost it tries again in another fork, and returns that error once it has made all its
// attempts. AcceptInterrupted does not apply. Any other outcome is final.
func (s *Snapshot) Grade(ctx context.Context, req *api.ExecRequest, how Grading) (result *Result, err error) {
	switch {
	case how.Attempts < 0:
		return nil, api.Errorf(api.Invalid, "a grade cannot have %d attempts", how.Attempts)
	case how.Key != "" || req.Target != nil:
		return nil, api.Errorf(api.Invalid, "a grade takes no key and no target, as each attempt needs a new fork")
	case req.Background || req.KeepStdin:
		return nil, api.Errorf(api.Invalid, "a grader runs in the foreground, and all its input is in the request")
	}
	req = proto.CloneOf(req)
	if !hasBound(req) {
		req.MaxLostUs, req.MaxLostShare = new(api.GradingMaxLost.Microseconds()), new(api.GradingMaxLostShare)
	}
	how.TTL = cmp.Or(how.TTL, 24*time.Hour)
	for range cmp.Or(how.Attempts, 3) {
		result, err = s.gradeOnce(ctx, req, how.Options)
		if kind := api.KindOf(err); kind != api.Interrupted && kind != api.SandboxLost {
			break
		}
	}
	return result, err
}

func (s *Snapshot) gradeOnce(ctx context.Context, req *api.ExecRequest, options Options) (*Result, error) {
	forks, err := s.Fork(ctx, 1, options)
	if err != nil {
		return nil, err
	}
	defer forks[0].discard(ctx)
	return forks[0].exec(ctx, req, Output{})
}

// discard destroys a sandbox. It returns when that is done or ctx ends, and in the second case goes on in the background.
func (s *Sandbox) discard(ctx context.Context) {
	done := make(chan struct{})
	s.client.abandoning.Add(1)
	go func() {
		defer s.client.abandoning.Add(-1)
		defer close(done)
		if err := s.Destroy(context.WithoutCancel(ctx)); err != nil {
			slog.Warn("a grader's fork is left to expire", "sandbox", s.ID, "error", err)
		}
	}()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

func hasBound(req *api.ExecRequest) bool { return req.MaxLostUs != nil || req.MaxLostShare != nil }

// lacksBound reports whether a host has left out the bound that it was asked for, as one of 0.2.0 does.
// A command that is interrupted anyway needs none.
func lacksBound(stalled *api.Stalled) bool {
	return stalled == nil || stalled.MaxLostUs == nil && !stalled.Interrupted
}
