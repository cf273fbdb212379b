package client

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// Result is what a command did. A non-zero exit is a result, not an error.
type Result struct {
	// Command is the id for Attach, Input, Signal and Resize.
	Command        string
	PID            uint32
	Stdout, Stderr []byte
	// Exit is nil for a command left in the background. It is also set beside the error of
	// one that has ended: api.Interrupted, api.CommandTimeout and the like.
	Exit *api.Exit
}

// Output says where a command's events go as they come. Any field may be nil.
// Output that has no writer is kept in the Result.
type Output struct {
	Stdout, Stderr io.Writer
	Started        func(*api.Started)
	// Leaves says that if the call ends before the command, nobody will come back for the rest. The command then need not wait for that.
	// So it is after ctx has ended or a writer has failed, in any case.
	Leaves bool
}

// Run runs a bash script and collects its output.
func (s *Sandbox) Run(ctx context.Context, script string) (*Result, error) {
	return s.Exec(ctx, &api.ExecRequest{Script: script}, Output{})
}

// Exec runs a command exactly once, and delivers each byte of its output exactly
// once, though the stream be cut or the sandbox paused and moved meanwhile.
// It fills in the target, but keeps a container and a key that are given there: calling again with
// that key finds the same command, and is api.AlreadyExists if it asks for another. The result holds what came before any error.
// If a fault of the cluster held the command up, the error is api.Interrupted, and the result is whole unless output had to be dropped.
// Cancelling ctx leaves the command running.
//
// Result.Exit.Stalled has the time that the platform took. With MaxLostUs or MaxLostShare, a command that loses more is api.Interrupted.
// A cluster that is too old to apply that bound gives api.Incompatible.
func (s *Sandbox) Exec(ctx context.Context, req *api.ExecRequest, out Output) (*Result, error) {
	result, err := s.exec(ctx, req, out)
	if hasBound(req) { // its caller has asked to be told
		return result, err
	}
	return result, s.client.unlessAccepted(err)
}

func (s *Sandbox) exec(ctx context.Context, req *api.ExecRequest, out Output) (*Result, error) {
	return s.execAs(ctx, req, "", out)
}

// execAs gives the command that id, unless it is empty or req has a key.
func (s *Sandbox) execAs(ctx context.Context, req *api.ExecRequest, id string, out Output) (*Result, error) {
	target, ownKey := s.Target(), req.Target.GetKey()
	target.Key = cmp.Or(ownKey, id, target.Key)
	target.Container = cmp.Or(req.Target.GetContainer(), target.Container)
	var call *pastCall
	if s.history != nil {
		asked := proto.CloneOf(req)
		if target.Container != "" { // for a replay
			asked.Target = &api.Target{Key: ownKey, Container: target.Container}
		}
		call = s.history.begin(asked, target, nil)
	}
	return s.follow(ctx, target, target.Key, out, req, call, func(ctx context.Context, stdout, stderr uint64, started *api.Started) (*execStream, error) {
		try := proto.CloneOf(req)
		try.Target, try.StdoutOffset, try.StderrOffset, try.Begun = target, stdout, stderr, started != nil
		try.CheckKey = req.CheckKey || ownKey != "" && !s.client.uncheckedKeys
		return s.client.Guest.Exec(ctx, try)
	})
}

func (c *Client) unlessAccepted(err error) error {
	if c.acceptsInterrupted {
		return api.Uninterrupted(err)
	}
	return err
}

// Attach follows a command that was started before, from the start of its output. If nobody had
// followed it and that is gone, the result has the rest and the exit, and the error is api.LimitExceeded.
func (s *Sandbox) Attach(ctx context.Context, command string, out Output) (*Result, error) {
	return s.attach(ctx, command, out, false)
}

// AttachFromNow is Attach without the output so far.
func (s *Sandbox) AttachFromNow(ctx context.Context, command string, out Output) (*Result, error) {
	return s.attach(ctx, command, out, true)
}

func (s *Sandbox) attach(ctx context.Context, command string, out Output, fromNow bool) (*Result, error) {
	result, err := s.attachStrictly(ctx, command, out, fromNow)
	return result, s.client.unlessAccepted(err)
}

func (s *Sandbox) attachStrictly(ctx context.Context, command string, out Output, fromNow bool) (*Result, error) {
	target := s.Target()
	return s.follow(ctx, target, command, out, &api.ExecRequest{}, nil, func(ctx context.Context, stdout, stderr uint64, started *api.Started) (*execStream, error) {
		return s.client.Guest.Attach(ctx, &api.AttachRequest{
			Target: target, Command: command, StdoutOffset: stdout, StderrOffset: stderr,
			FromNow: fromNow && started == nil, Begun: started != nil, Cut: started.GetCut(),
		})
	})
}

type execStream = connect.ServerStreamForClient[api.ExecEvent]

// tap counts what it passes on, so that a new stream knows where to begin.
type tap struct {
	to     io.Writer
	kept   bytes.Buffer
	offset uint64
	sum    sums
}

func (t *tap) write(p []byte) (err error) {
	t.offset += uint64(len(p))
	if t.to == nil {
		_, err = t.kept.Write(p)
	} else {
		_, err = t.to.Write(p)
	}
	return err
}

// follow is given the request that starts the command with its place in the history, or an empty one and nil.
func (s *Sandbox) follow(ctx context.Context, target *api.Target, command string, out Output, req *api.ExecRequest, call *pastCall,
	open func(ctx context.Context, stdout, stderr uint64, started *api.Started) (*execStream, error),
) (*Result, error) {
	result, stdout, stderr := &Result{}, tap{to: out.Stdout}, tap{to: out.Stderr}
	stdout.sum.ignored, stderr.sum.ignored = s.client.replayIgnores, s.client.replayIgnores
	var started *api.Started
	tries, cutByFault, background, bounded := 0, false, req.Background, false
	began, skipped, writeFailed := time.Now(), false, false
	seen := func(givenUp bool) progress {
		return progress{command: command, generation: target.Generation, stdout: stdout.sum.exact, stderr: stderr.sum.exact, whole: !skipped, givenUp: givenUp, from: began}
	}
	pass := func(t *tap, p []byte) error {
		t.sum.add(p)
		if t.to != nil { // before its caller can act on it
			s.history.noteProgress(seen(false))
		}
		err := t.write(p)
		writeFailed = err != nil
		return err
	}
	err := s.retry(ctx, func(ctx context.Context, progressed func()) error {
		tries++
		stream, err := open(ctx, stdout.offset, stderr.offset, started)
		if err != nil {
			return err
		}
		err = receive(stream, func(event *api.ExecEvent) error {
			switch e := event.Event.(type) {
			case *api.ExecEvent_Started:
				// From here on a retry must find this very state, or it would run the command again.
				target.Generation = e.Started.Generation
				s.observe(e.Started.Generation)
				s.history.noteAnswer(call, e.Started.Generation, e.Started.Number, e.Started.FirstNumber)
				result.Command, result.PID = e.Started.Command, e.Started.Pid
				if started == nil && hasBound(req) && lacksBound(e.Started.Stalled) {
					return api.Errorf(api.Incompatible, "command %s was started without its bound on lost time, as a gateway or host is too old for that", result.Command)
				}
				bounded = bounded || e.Started.Stalled != nil && e.Started.Stalled.MaxLostUs != nil
				if started == nil && out.Started != nil {
					out.Started(e.Started)
				}
				cutByFault = cutByFault || tries > 1 && e.Started.Cut && !started.GetCut()
				started = e.Started
				skipped = skipped || started.StdoutOffset > stdout.offset || started.StderrOffset > stderr.offset
				stdout.offset, stderr.offset = max(stdout.offset, started.StdoutOffset), max(stderr.offset, started.StderrOffset)
			case *api.ExecEvent_Stdout:
				progressed()
				return pass(&stdout, e.Stdout)
			case *api.ExecEvent_Stderr:
				progressed()
				return pass(&stderr, e.Stderr)
			case *api.ExecEvent_Exit:
				result.Exit = e.Exit
			case nil: // the gateway is alive, and waiting
				if started != nil {
					progressed()
				}
			}
			return nil
		})
		done := result.Exit != nil || background && started != nil
		switch {
		case done && api.KindOf(err) == api.Unavailable:
			return nil
		case tries > 1 && api.KindOf(err) == api.Refused:
			return api.Errorf(api.Unavailable, "an earlier try may have started the command, and now %s", api.FailureOf(err).Message)
		case !done && err == nil:
			return api.Errorf(api.Unavailable, "the stream ended before the command did")
		}
		return err
	})
	if failure := api.FailureOf(err); cutByFault && failure.GetKind() == api.LimitExceeded {
		failure.Kind, failure.Message = api.Interrupted, failure.Message+", and a fault kept this caller from that"
		err = failure.Err()
	}
	if (out.Leaves || writeFailed || ctx.Err() != nil && !background) && started != nil && result.Exit == nil && api.FailureOf(err).GetExit() == nil {
		s.client.abandoning.Add(1)
		go s.leave(context.WithoutCancel(ctx), target, started.Command, !out.Leaves)
	}
	result.Stdout, result.Stderr = stdout.kept.Bytes(), stderr.kept.Bytes()
	if exit := api.FailureOf(err).GetExit(); exit != nil {
		result.Exit = exit
	}
	if result.Exit == nil {
		onlyReads := call == nil && (out.Stdout != nil || out.Stderr != nil)
		if !background && !onlyReads && api.KindOf(err) != api.SandboxLost && (started != nil || isFault(err)) {
			s.history.noteProgress(seen(true))
		}
		return result, s.history.end(call, nil, err)
	}
	interrupted := s.reviewInput(ctx, result.Command, result.Exit)
	if bounded && lacksBound(result.Exit.Stalled) {
		result.Exit.Stalled = cmp.Or(result.Exit.Stalled, &api.Stalled{})
		result.Exit.Stalled.Interrupted, result.Exit.Stalled.Reason = true, "it has lost its bound on lost time, in a save below level 4 or on an old host"
		interrupted = true
	}
	if interrupted {
		err = api.Verdict(result.Exit, api.FailureOf(err))
	}
	end := seen(false)
	end.code, end.stdout, end.stderr = result.Exit.Code, stdout.sum.final(), stderr.sum.final()
	end.ran = time.Duration(result.Exit.GetTiming().GetRunUs()) * time.Microsecond
	end.saved = result.Exit.Snapshot.GetDigest()
	return result, s.history.end(call, &end, err)
}

// leave makes one try. If that fails, the host stops waiting after a minute.
func (s *Sandbox) leave(ctx context.Context, target *api.Target, command string, mayReturn bool) {
	defer s.client.abandoning.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	stream, err := s.client.Guest.Attach(ctx, &api.AttachRequest{Target: target, Command: command, FromNow: true, Begun: true, Leave: true, MayReturn: mayReturn})
	if err != nil {
		return
	}
	defer stream.Close()
	for stream.Receive() && stream.Msg().GetStarted() == nil {
	}
}

// Signal sends a signal to a command.
func (s *Sandbox) Signal(ctx context.Context, command string, signal int32) error {
	_, err := changeCall(ctx, s, s.client.Guest.Signal, &api.SignalRequest{Target: s.Target(), Command: command, Signal: signal})
	return err
}

// SignalAlone is Signal for the command's first process, without the rest of its group.
func (s *Sandbox) SignalAlone(ctx context.Context, command string, signal int32) error {
	_, err := changeCall(ctx, s, s.client.Guest.Signal, &api.SignalRequest{Target: s.Target(), Command: command, Signal: signal, Alone: true})
	return err
}

// Resize sets the size of a command's pty.
func (s *Sandbox) Resize(ctx context.Context, command string, window *api.Window) error {
	_, err := changeCall(ctx, s, s.client.Guest.Resize, &api.ResizeRequest{Target: s.Target(), Command: command, Window: window})
	return err
}
