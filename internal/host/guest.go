package host

import (
	"context"
	"errors"
	"hash/crc32"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

// guest implements the Guest service. It touches neither etcd nor the store for
// a sandbox that is here already.
type guest struct{ *Host }

// call runs fn on target's sandbox, and returns its generation.
func (h *Host) call(ctx context.Context, target *api.Target, fn func(*instance) error) (generation uint64, err error) {
	if err := h.mayAnswer(ctx); err != nil {
		return 0, err
	}
	in := h.running(target.GetSandbox())
	if in == nil {
		err = h.withRunning(ctx, target, func(_ *box, found *instance) error {
			in = found
			return nil
		})
	} else {
		err = in.began.Check(target.Generation)
	}
	if err != nil {
		return 0, err
	}
	err = fn(in)
	if err != nil && in.Err() != nil && !errors.Is(in.Err(), sandbox.ErrClosed) {
		// It has failed as a whole. Say so only once the ledger does.
		if lost := h.withRunning(ctx, target, func(*box, *instance) error { return errMoved }); lost != nil {
			return 0, lost
		}
	}
	if fenced := h.mayAnswer(ctx); fenced != nil {
		return 0, fenced
	}
	return in.began.Generation, err
}

func (h *Host) change(ctx context.Context, target *api.Target, fn func(context.Context, *instance) error) (*api.GuestResponse, error) {
	ctx, number := command.Numbered(ctx)
	generation, err := h.call(ctx, target, func(in *instance) error {
		defer in.followers().Overtake(time.Now())
		return fn(ctx, in)
	})
	return &api.GuestResponse{Generation: generation, Number: number.Own, FirstNumber: number.First}, err
}

// events passes a command's events on while this host may answer. awaited says that the caller only waits for its end,
// and fromNow that it does not want all the output.
func (h *Host) events(ctx context.Context, in *instance, key string, out *connect.ServerStream[api.ExecEvent], awaited, fromNow bool) (send func(*api.ExecEvent) error, end func()) {
	began, unfollow, noteEnd := time.Now(), func() {}, func(bool) {}
	send = func(event *api.ExecEvent) error {
		if started := event.GetStarted(); started != nil {
			started.Generation = in.began.Generation
			unfollow = in.followers().Add(began, awaited)
			started.FollowerCut, noteEnd = in.cutFollowers.begin(follower{started.Command, key})
		}
		if err := h.mayAnswer(ctx); err != nil {
			return err
		}
		// An interruption takes the place of Exit, so that no client can see the one and miss the other.
		if err := api.Verdict(event.GetExit(), nil); err != nil {
			return err
		}
		return out.Send(event)
	}
	return send, func() {
		unfollow()
		noteEnd(!fromNow && ctx.Err() != nil && gatewayIsGone(ctx))
	}
}

func (g guest) Exec(ctx context.Context, req *api.ExecRequest, out *connect.ServerStream[api.ExecEvent]) error {
	ctx, number := command.Numbered(phase.Begin(ctx))
	_, err := g.call(ctx, req.Target, func(in *instance) error {
		began := time.Now()
		// A retry starts nothing, and its command may be waiting for it.
		if !in.Commands().HasStarted(req.Target.GetKey()) {
			if req.Snapshot { // a refusal says that nothing has happened
				if err := g.snapshotRefusal(); err != nil {
					return err
				}
			}
			var done func()
			err := in.Commands().AwaitWith(ctx, &req.Stdin, func() (err error) {
				done, err = g.governor.AdmitCommand(ctx, in.Sandbox, req)
				return err
			})
			if done != nil {
				defer done()
			}
			if err != nil {
				return err
			}
			if waited := time.Since(began); in.Sandbox != nil && waited >= api.LeastQueued {
				in.Sandbox.Commands().Tally.NoteQueued(waited)
			}
		}
		queued := time.Since(began)
		send, unfollow := g.events(ctx, in, req.Target.GetKey(), out, !req.KeepStdin && req.Pty == nil, false)
		var exit *api.ExecEvent
		err := in.Commands().Exec(ctx, req, func(event *api.ExecEvent) error {
			if started := event.GetStarted(); started != nil {
				started.Number, started.FirstNumber = number.Own, number.First
				req.Stdin = nil // the sandbox has it now, in a pool that is bounded
			}
			if event.GetExit() == nil {
				return send(event)
			}
			exit = event
			return nil
		})
		unfollow()
		in.followers().Overtake(began)
		if exit == nil {
			return api.AmendExit(err, func(end *api.Exit) {
				end.Timing = phase.Report(ctx, end.Timing)
				end.Timing.QueueUs += queued.Microseconds()
			})
		}
		end := exit.GetExit()
		end.Timing = phase.Report(ctx, end.Timing)
		end.Timing.QueueUs += queued.Microseconds()
		if req.Snapshot && err == nil {
			target := &api.Target{Sandbox: req.Target.Sandbox, Generation: in.began.Generation}
			if target.Key, err = in.Commands().SnapshotKey(req.Target.Key); err == nil {
				end.Snapshot, err = g.TakeSnapshot(ctx, &api.TakeSnapshotRequest{Target: target, Labels: req.SnapshotLabels})
			}
			if err != nil {
				return withoutSnapshot(end, err)
			}
		}
		return errors.Join(send(exit), err)
	})
	return err
}

// withoutSnapshot is the error of a command whose snapshot has failed. An interruption comes first, as no later call would tell of it.
func withoutSnapshot(end *api.Exit, err error) error {
	if !end.GetStalled().GetInterrupted() {
		return err
	}
	failure := api.FailureOf(err)
	if failure.Kind == api.Moved {
		failure.Kind = api.Unavailable
	}
	return api.Verdict(end, failure)
}

func (g guest) Attach(ctx context.Context, req *api.AttachRequest, out *connect.ServerStream[api.ExecEvent]) error {
	_, err := g.call(ctx, req.Target, func(in *instance) error {
		send, unfollow := g.events(ctx, in, req.Target.GetKey(), out, false, req.FromNow)
		defer unfollow()
		return in.Commands().Attach(ctx, req, send)
	})
	return err
}

func (g guest) ReadFile(ctx context.Context, req *api.ReadFileRequest, out *connect.ServerStream[api.ReadFileResponse]) error {
	_, err := g.call(ctx, req.Target, func(in *instance) error {
		checksum := req.Checksum
		return in.Files(req.Target).ReadFile(ctx, req, func(data []byte) error {
			if err := g.mayAnswer(ctx); err != nil {
				return err
			}
			checksum = crc32.Update(checksum, crc32.IEEETable, data)
			return out.Send(&api.ReadFileResponse{Data: data, Generation: in.began.Generation, Checksum: checksum})
		})
	})
	return err
}

func (g guest) Input(ctx context.Context, req *api.InputRequest) (*api.GuestResponse, error) {
	began := time.Now()
	var amended *api.Stalled
	res, err := g.change(ctx, req.Target, func(ctx context.Context, in *instance) (err error) {
		if req.DelayedUs > 0 && in.Sandbox != nil {
			amended, err = in.Sandbox.Commands().ReportDelay(ctx, req)
			onlyReports := len(req.Data) == 0 && !req.Close && req.Offset == nil && req.HeldUs == 0
			if err != nil || onlyReports {
				return err
			}
		}
		return in.Commands().Input(ctx, req)
	})
	res.HandledUs, res.Stalled = new(time.Since(began).Microseconds()), amended
	return res, err
}

func (g guest) Signal(ctx context.Context, req *api.SignalRequest) (*api.GuestResponse, error) {
	return g.change(ctx, req.Target, func(ctx context.Context, in *instance) error { return in.Commands().Signal(ctx, req) })
}

func (g guest) Resize(ctx context.Context, req *api.ResizeRequest) (*api.GuestResponse, error) {
	return g.change(ctx, req.Target, func(ctx context.Context, in *instance) error { return in.Commands().Resize(ctx, req) })
}

func (g guest) WriteFile(ctx context.Context, req *api.WriteFileRequest) (*api.GuestResponse, error) {
	return g.write(ctx, req.Target, &req.Data, func(ctx context.Context, in *instance) error { return in.Files(req.Target).WriteFile(ctx, req) })
}

// write is change for a call that writes *body. That is charged to one pool while it waits, and to another until it has been written.
func (h *Host) write(ctx context.Context, target *api.Target, body *[]byte, fn func(context.Context, *instance) error) (*api.GuestResponse, error) {
	return h.change(ctx, target, func(ctx context.Context, in *instance) error {
		size, giveBack := len(*body), func() {}
		defer func() { giveBack() }()
		if err := in.Commands().AwaitWith(ctx, body, func() (err error) {
			if err = h.governor.AwaitRelease(ctx, in.Sandbox); err == nil {
				giveBack, err = in.Files().AwaitRoom(ctx, size)
			}
			return err
		}); err != nil {
			return err
		}
		return fn(ctx, in)
	})
}

func (g guest) MakeDir(ctx context.Context, req *api.PathRequest) (*api.GuestResponse, error) {
	return g.change(ctx, req.Target, func(ctx context.Context, in *instance) error { return in.Files(req.Target).MakeDir(ctx, req) })
}

func (g guest) Remove(ctx context.Context, req *api.PathRequest) (*api.GuestResponse, error) {
	return g.change(ctx, req.Target, func(ctx context.Context, in *instance) error { return in.Files(req.Target).Remove(ctx, req) })
}

func (g guest) Move(ctx context.Context, req *api.MoveRequest) (*api.GuestResponse, error) {
	return g.change(ctx, req.Target, func(ctx context.Context, in *instance) error { return in.Files(req.Target).Move(ctx, req) })
}

func (g guest) ListCommands(ctx context.Context, target *api.Target) (res *api.ListCommandsResponse, err error) {
	res = &api.ListCommandsResponse{}
	res.Generation, err = g.call(ctx, target, func(in *instance) (err error) {
		if in.Sandbox != nil && target.AwaitJobsUs > 0 {
			if err := command.AwaitJobs(ctx, in.Sandbox.Commands(), time.Duration(target.AwaitJobsUs)*time.Microsecond); err != nil {
				return err
			}
		}
		res.Commands, err = in.Commands().ListCommands(ctx)
		res.Ended = in.Commands().ListEnded()
		if in.Sandbox != nil {
			res.StartedFrom = in.Sandbox.Commands().Numbers.StartedFrom()
			res.Containers = in.Sandbox.Commands().Containers.Statuses()
		}
		return err
	})
	return res, err
}

func (g guest) Stat(ctx context.Context, req *api.PathRequest) (res *api.StatResponse, err error) {
	generation, err := g.call(ctx, req.Target, func(in *instance) (err error) {
		res, err = in.Files(req.Target).Stat(ctx, req)
		return err
	})
	if err == nil {
		res.Generation = generation
	}
	return res, err
}

func (g guest) ListDir(ctx context.Context, req *api.PathRequest) (res *api.ListDirResponse, err error) {
	generation, err := g.call(ctx, req.Target, func(in *instance) (err error) {
		res, err = in.Files(req.Target).ListDir(ctx, req)
		return err
	})
	if err == nil {
		res.Generation = generation
	}
	return res, err
}

func (in *instance) followers() *sandbox.Followers {
	if in.Sandbox == nil { // a paper one is never saved unasked
		return new(sandbox.Followers)
	}
	return &in.Followers
}
