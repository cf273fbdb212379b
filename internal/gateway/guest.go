package gateway

import (
	"context"
	"errors"
	"io"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

// guest forwards the Guest service to each sandbox's host.
type guest struct {
	*Gateway
	largeReads readSlots
}

// ask makes a call with one answer on the host of target.
func ask[Res any](ctx context.Context, g *Gateway, target *api.Target, call func(context.Context, *peer) (*Res, error)) (res *Res, err error) {
	err = g.forward(ctx, target, nil, func(ctx context.Context, p *peer) (err error) {
		res, err = call(ctx, p)
		return err
	})
	return res, orCrowded(ctx, err)
}

// relay passes on a host's stream, until the host is known to be dead.
func relay[T any](p *peer, stream *connect.ServerStreamForClient[T], send func(*T) error) error {
	defer stream.Close()
	for stream.Receive() {
		if err := p.alive(); err != nil {
			return err
		}
		if err := send(stream.Msg()); err != nil {
			return err
		}
	}
	return stream.Err()
}

func (g guest) Exec(ctx context.Context, req *api.ExecRequest, out *connect.ServerStream[api.ExecEvent]) error {
	pin := func() {}
	if req.Target.GetKey() != "" && !req.CheckKey {
		pin = func() { g.pin(ctx, req.Target) }
		g.pinEarly(ctx, req.Target)
	}
	if req.CheckKey {
		if err := g.pinOwnKey(ctx, req.Target); err != nil {
			return err
		}
	}
	if req.Target != nil && req.Target.Key == "" {
		req.Target.Key = newKey() // so that we can follow the command if its sandbox moves
	}
	if err := checkLabels(req.SnapshotLabels); err != nil {
		return err
	}
	f := follower{target: req.Target, stdout: &req.StdoutOffset, stderr: &req.StderrOffset, begun: req.Begun, starts: true}
	req.HasItsStdin = true
	f.onStarted = func(*api.Started) {
		req.Stdin, req.HasItsStdin = nil, false // no retry needs it
		releaseBody(ctx)
	}
	return orCrowded(ctx, g.follow(ctx, &f, out, func(ctx context.Context, p *peer) (*events, error) {
		pin() // etcd may be back
		return p.guest.Exec(ctx, req)
	}))
}

func (g guest) Attach(ctx context.Context, req *api.AttachRequest, out *connect.ServerStream[api.ExecEvent]) error {
	f := follower{target: req.Target, stdout: &req.StdoutOffset, stderr: &req.StderrOffset, begun: req.Begun}
	f.onStarted = func(started *api.Started) {
		if req.FromNow || started.Cut {
			req.StdoutOffset, req.StderrOffset = started.StdoutOffset, started.StderrOffset
		}
		req.FromNow, req.Cut = false, started.Cut
	}
	return g.follow(ctx, &f, out, func(ctx context.Context, p *peer) (*events, error) { return p.guest.Attach(ctx, req) })
}

type events = connect.ServerStreamForClient[api.ExecEvent]

// follow passes on a command's events from whichever host has its sandbox.
func (g guest) follow(ctx context.Context, f *follower, out *connect.ServerStream[api.ExecEvent], open func(context.Context, *peer) (*events, error)) error {
	f.out = keepAlive(out.Send, &api.ExecEvent{})
	defer f.out.close()
	ctx = phase.Begin(ctx)
	err := g.forward(ctx, f.target, &f.begun, func(ctx context.Context, p *peer) error {
		stream, err := open(ctx, p)
		if err != nil {
			return err
		}
		// A command that was running already has lost nothing by this try's wait.
		starts := f.starts && !f.begun
		complete := func(exit *api.Exit) {
			exit.Timing = phase.Report(ctx, exit.Timing)
			if starts && exit.Stalled != nil && exit.Timing.QueueUs >= api.LeastQueued.Microseconds() {
				exit.Stalled.QueueUs += exit.Timing.QueueUs
			}
			if exit.Stalled != nil { // it also covers the wait to start, and a host that is too old to add up
				exit.Stalled.TotalUs = max(exit.Stalled.TotalUs, exit.Stalled.Excused().Microseconds())
			}
		}
		err = relay(p, stream, func(event *api.ExecEvent) error {
			if exit := event.GetExit(); exit != nil {
				complete(exit)
			}
			return f.send(event)
		})
		return api.AmendExit(err, complete)
	})
	if failure := api.FailureOf(err); f.begun && failure.GetKind() == api.Refused {
		// A refusal says that nothing has happened, and invites a second run.
		failure.Kind, failure.Message = api.Unavailable, "the command has started, but "+failure.Message
		return failure.Err()
	}
	return err
}

// follower advances a request as output passes, so that repeating it on another
// host carries on where the last one stopped.
type follower struct {
	out            *liveStream[api.ExecEvent]
	target         *api.Target
	stdout, stderr *uint64
	// started says that this stream has had Started, and begun that it or an earlier try has.
	started, begun bool
	// starts says that the request starts the command, unless an earlier try has.
	starts bool
	// onStarted, if set, is called for the first Started.
	onStarted func(*api.Started)
}

func (f *follower) send(event *api.ExecEvent) error {
	if started := event.GetStarted(); started != nil {
		if f.started {
			return nil
		}
		// Output must never be pieced together from two generations.
		f.started, f.begun, f.target.Generation = true, true, started.Generation
		if f.onStarted != nil {
			f.onStarted(started)
		}
	}
	*f.stdout += uint64(len(event.GetStdout()))
	*f.stderr += uint64(len(event.GetStderr()))
	return f.out.send(event)
}

func (g guest) ReadFile(ctx context.Context, req *api.ReadFileRequest, out *connect.ServerStream[api.ReadFileResponse]) error {
	done := false
	return g.forward(ctx, req.Target, nil, func(ctx context.Context, p *peer) error {
		if done {
			return nil
		}
		return g.largeReads.read(ctx, p, req, func(res *api.ReadFileResponse) error {
			n := uint64(len(res.Data))
			req.Target.Generation, req.Offset = res.Generation, req.Offset+n
			req.Received, req.Checksum = req.Received+n, res.Checksum
			if req.Length > 0 {
				req.Length -= min(n, req.Length)
				done = req.Length == 0
			}
			return out.Send(res)
		})
	})
}

func (g guest) Dial(ctx context.Context, client *connect.BidiStream[api.DialRequest, api.DialResponse]) error {
	first, err := client.Receive()
	if err != nil {
		return err
	}
	connected := false
	return g.forward(ctx, first.Target, nil, func(ctx context.Context, p *peer) error {
		if connected {
			return api.Errorf(api.Unavailable, "the connection was reset: its sandbox has moved")
		}
		host, err := p.guest.Dial(ctx)
		if err != nil {
			return err
		}
		// HTTP/2 does not see ctx end while a Send waits for the sandbox to read.
		hangUp := func() { _ = host.CloseResponse() }
		defer hangUp()
		defer context.AfterFunc(ctx, hangUp)()
		// A connection ends with p, and cannot be made again as other calls are. So p's successor must not take it.
		first.Incarnation = string(p.id)
		status, _ := g.members.Get(p.id)
		first.Beats = status.Level >= level.Four // an older host would take beats for data, and never end a half-closed connection
		if err := host.Send(first); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		for {
			res, err := host.Receive()
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err == nil {
				err = p.alive()
			}
			if err != nil {
				_ = host.CloseRequest() // the stream has failed already
				return err
			}
			if !connected {
				connected = true
				go passToHost(client, host, first.Beats, hangUp)
			}
			if err := client.Send(res); err != nil {
				return err
			}
		}
	})
}

// passToHost copies what the caller of Dial sends.
func passToHost(client *connect.BidiStream[api.DialRequest, api.DialResponse], host *connect.BidiStreamForClientSimple[api.DialRequest, api.DialResponse], beats bool, hangUp func()) {
	defer func() { _ = host.CloseRequest() }()
	send := host.Send
	if beats {
		sender := keepBeating(host.Send)
		defer sender.stop()
		send = sender.send
	}
	for {
		req, err := client.Receive()
		if err == nil {
			err = send(req)
		}
		if err != nil && !errors.Is(err, io.EOF) {
			hangUp() // first, or the host would take this for the end of an older client's data
		}
		if err != nil {
			return
		}
	}
}

func (g guest) Input(ctx context.Context, req *api.InputRequest) (*api.GuestResponse, error) {
	if feedsCommand(req) { // it may have waited in a socket while this process stood still
		req.HeldUs = max(req.HeldUs, g.stillness.justEnded().Microseconds())
	}
	return g.change(ctx, req.Target, func(ctx context.Context, p *peer) (*api.GuestResponse, error) { return g.inputOn(ctx, p, req) })
}

func (g guest) Signal(ctx context.Context, req *api.SignalRequest) (*api.GuestResponse, error) {
	return g.change(ctx, req.Target, func(ctx context.Context, p *peer) (*api.GuestResponse, error) { return p.guest.Signal(ctx, req) })
}

func (g guest) Resize(ctx context.Context, req *api.ResizeRequest) (*api.GuestResponse, error) {
	return g.change(ctx, req.Target, func(ctx context.Context, p *peer) (*api.GuestResponse, error) { return p.guest.Resize(ctx, req) })
}

func (g guest) ListCommands(ctx context.Context, req *api.Target) (*api.ListCommandsResponse, error) {
	return ask(ctx, g.Gateway, req, func(ctx context.Context, p *peer) (*api.ListCommandsResponse, error) {
		return p.guest.ListCommands(ctx, req)
	})
}

func (g guest) WriteFile(ctx context.Context, req *api.WriteFileRequest) (*api.GuestResponse, error) {
	return g.change(ctx, req.Target, func(ctx context.Context, p *peer) (*api.GuestResponse, error) { return p.guest.WriteFile(ctx, req) })
}

func (g guest) Stat(ctx context.Context, req *api.PathRequest) (*api.StatResponse, error) {
	return ask(ctx, g.Gateway, req.Target, func(ctx context.Context, p *peer) (*api.StatResponse, error) { return p.guest.Stat(ctx, req) })
}

func (g guest) ListDir(ctx context.Context, req *api.PathRequest) (*api.ListDirResponse, error) {
	return ask(ctx, g.Gateway, req.Target, func(ctx context.Context, p *peer) (*api.ListDirResponse, error) { return p.guest.ListDir(ctx, req) })
}

func (g guest) MakeDir(ctx context.Context, req *api.PathRequest) (*api.GuestResponse, error) {
	return g.change(ctx, req.Target, func(ctx context.Context, p *peer) (*api.GuestResponse, error) { return p.guest.MakeDir(ctx, req) })
}

func (g guest) Remove(ctx context.Context, req *api.PathRequest) (*api.GuestResponse, error) {
	return g.change(ctx, req.Target, func(ctx context.Context, p *peer) (*api.GuestResponse, error) { return p.guest.Remove(ctx, req) })
}

func (g guest) Move(ctx context.Context, req *api.MoveRequest) (*api.GuestResponse, error) {
	return g.change(ctx, req.Target, func(ctx context.Context, p *peer) (*api.GuestResponse, error) { return p.guest.Move(ctx, req) })
}
