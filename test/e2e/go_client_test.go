package e2e

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// slowInput holds each piece of input for that long before it is sent.
func slowInput(delay time.Duration) client.Option {
	return client.WithInterceptor(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			if input, ok := req.Any().(*api.InputRequest); ok && len(input.Data) > 0 {
				time.Sleep(delay)
			}
			return next(ctx, req)
		}
	}))
}

// feeding runs a command, and calls feed beside it once it has started.
func feeding(t *testing.T, box *client.Sandbox, req *api.ExecRequest, feed func(command string)) (*client.Result, error) {
	fed := make(chan struct{})
	req.KeepStdin = true
	result, err := box.Exec(t.Context(), req, client.Output{Started: func(started *api.Started) {
		go func() {
			defer close(fed)
			feed(started.Command)
		}()
	}})
	if result.Command != "" {
		<-fed
	}
	return result, err
}

// followerWasCut attaches to a command, and returns what its host says of the others that have followed it.
func followerWasCut(t *testing.T, box *client.Sandbox, command string) (cut bool) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := box.Attach(ctx, command, client.Output{Started: func(started *api.Started) {
		cut = started.FollowerCut
		cancel()
	}})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("attaching gave %v", err)
	}
	return cut
}

func TestGoClient(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB")
	ctx := t.Context()
	connectWith := func(t *testing.T, options ...client.Option) *client.Client {
		other := must(client.New(c.URL, c.Key, options...))(t)
		t.Cleanup(other.Close)
		return other
	}
	create := func(t *testing.T) *client.Sandbox {
		box := must(c.Create(ctx, "base"))(t)
		t.Cleanup(func() { check(t, box.Destroy(ctx)) })
		return box
	}

	t.Run("a used key refuses another script", func(t *testing.T) {
		box := create(t)
		run := func(script string) (*client.Result, error) {
			return box.Exec(ctx, &api.ExecRequest{Target: &api.Target{Key: "step"}, Script: script}, client.Output{})
		}
		for range 2 {
			if out := string(must(run("echo >>/runs; wc -l </runs"))(t).Stdout); out != "1\n" {
				t.Errorf("it has run %q times", out)
			}
		}
		_, err := run("echo other")
		wantKind(t, "another script", err, api.AlreadyExists)
	})

	// CW-5. The command gets its input late and goes on, so it may end before its host hears of that.
	t.Run("slow input is lost time", func(t *testing.T) {
		const delay = 600 * time.Millisecond
		slow, id := connectWith(t, slowInput(delay), client.AcceptInterrupted()), create(t).ID
		feed := func(command string) { _ = slow.Sandbox(id).Input(ctx, command, []byte("late\n"), false) } // by another handle
		result, err := feeding(t, slow.Sandbox(id), &api.ExecRequest{Script: "read line"}, feed)
		if lost := time.Duration(result.Exit.GetStalled().GetTotalUs()) * time.Microsecond; err != nil || lost < delay {
			t.Errorf("without a bound it has lost %v, and gives %v", lost, err)
		}
		_, err = feeding(t, slow.Sandbox(id), &api.ExecRequest{Script: "read line", MaxLostUs: new(delay.Microseconds() / 2)}, feed)
		wantKind(t, "with a bound", err, api.Interrupted)
	})

	t.Run("what a solution leaves running voids no grade", func(t *testing.T) {
		req := &api.ExecRequest{Script: "true | sleep 1h & echo wrong; exit 1", MaxLostUs: new(time.Hour.Microseconds())}
		result := must(must(create(t).Snapshot(ctx))(t).Grade(ctx, req, client.Grading{}))(t)
		if string(result.Stdout) != "wrong\n" || result.Exit.Code != 1 || !result.Exit.OutputCut {
			t.Errorf("it gave %q and %v", result.Stdout, result.Exit)
		}
	})

	t.Run("a grade is made again in a clean fork", func(t *testing.T) {
		task, rollout, labels := must(create(t).Snapshot(ctx))(t), create(t), map[string]string{"role": "grader"}
		sh(t, rollout, "echo 42 >/answer")
		answer := &api.Graft{Path: "/answer", Source: &api.Graft_Snapshot{Snapshot: must(rollout.Snapshot(ctx))(t).ID}}
		var attempts, toDisturb atomic.Int32
		// A pause takes more time from the command than its bound.
		grader := connectWith(t, client.AcceptInterrupted(), client.WithInterceptor(onStart(func(sandbox string) {
			box := c.Sandbox(sandbox)
			if attempts.Add(1) <= toDisturb.Load() {
				check(t, box.Pause(ctx))
				time.Sleep(2 * api.GradingMaxLost)
			}
			check(t, box.Write(ctx, "/go", nil))
		}))).Snapshot(task.ID)
		req := &api.ExecRequest{Script: "cat /answer; ls /dirty 2>/dev/null; : >/dirty; until [ -e /go ]; do sleep 0.05; done; exit 3"}
		how := client.Grading{Options: client.Options{Labels: labels, Grafts: []*api.Graft{answer}}, Attempts: 1}

		toDisturb.Store(2)
		_, err := grader.Grade(ctx, req, how)
		wantKind(t, "one attempt", err, api.Interrupted)
		how.Attempts = 10 // a busy machine can interrupt more than are disturbed
		result := must(grader.Grade(ctx, req, how))(t)
		if string(result.Stdout) != "42\n" || result.Exit.Code != 3 || result.Exit.Stalled.GetMaxLostUs() < api.GradingMaxLost.Microseconds() || attempts.Load() < 3 {
			t.Errorf("attempt %d gave %q and %v", attempts.Load(), result.Stdout, result.Exit)
		}
		if left := must(c.ListSandboxes(ctx, labels))(t); len(left) > 0 {
			t.Errorf("it has left %v", left)
		}
	})

	// CW-5. No attempt fails, so only the gateway can know that the host was out of reach.
	t.Run("input that a partition holds up interrupts", func(t *testing.T) {
		// The second command has yet to take all of its input when the gateway's report arrives.
		for script, input := range map[string]string{
			"read -t 1 line || read line":          "late\n",
			"read -t 1 line || read line; sleep 2": strings.Repeat("late\n", 1<<18),
		} {
			box := create(t)
			_, err := feeding(t, box, &api.ExecRequest{Script: script}, func(command string) {
				defer time.AfterFunc(2*time.Second, c.Deafen("host0")).Stop()
				check(t, box.Input(ctx, command, []byte(input), false))
			})
			wantKind(t, script, err, api.Interrupted)
		}
	})

	// CW-8.
	t.Run("a host tells a gateway's end from a close", func(t *testing.T) {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
			box := create(t)
			command := must(box.Exec(ctx, &api.ExecRequest{Script: "sleep 1000", Background: true}, client.Output{}))(t).Command
			for range 3 { // the first calls open the shared connection to the host
				if followerWasCut(t, box, command) {
					t.Fatal("a follower that has left counts as cut")
				}
			}
			stream := must(c.Guest.Attach(ctx, &api.AttachRequest{Target: box.Target(), Command: command}))(t)
			stream.Receive()
			check(t, syscall.Kill(c.PID("gateway"), signal))
			for stream.Receive() {
			}
			if !followerWasCut(t, box, command) {
				t.Errorf("after %v, the follower does not count as cut", signal)
			}
		}
	})
}

// onStart is an interceptor that is called with a command's sandbox, before its caller hears that the command has started.
type onStart func(sandbox string)

func (onStart) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc { return next }

func (onStart) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

func (f onStart) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		if !strings.HasSuffix(spec.Procedure, "/Exec") {
			return next(ctx, spec)
		}
		return &startWatcher{StreamingClientConn: next(ctx, spec), started: f}
	}
}

type startWatcher struct {
	connect.StreamingClientConn
	started onStart
	req     *api.ExecRequest
}

func (w *startWatcher) Send(message any) error {
	w.req = message.(*api.ExecRequest)
	return w.StreamingClientConn.Send(message)
}

func (w *startWatcher) Receive(message any) error {
	err := w.StreamingClientConn.Receive(message)
	if err == nil && message.(*api.ExecEvent).GetStarted() != nil && !w.req.Begun {
		w.started(w.req.Target.Sandbox)
	}
	return err
}
