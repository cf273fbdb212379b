package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/proctest"
	"github.com/forkyard/forkyard/test/clustertest"
)

// TestRetries repeats calls with their keys, after other things have happened.
func TestRetries(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "2", "--host-memory", "1GiB")
	ctx := t.Context()
	wantState := func(t *testing.T, box *client.Sandbox, want api.Sandbox_State) {
		t.Helper()
		if got := must(box.Get(ctx))(t).State; got != want {
			t.Errorf("it is %v, not %v", got, want)
		}
	}

	t.Run("a crashed daemon gets no children", func(t *testing.T) {
		syscall.Kill(c.PID("host1"), syscall.SIGKILL) // with its warden, or the next daemon would retire it
		for incarnations := 0; incarnations < 3; time.Sleep(10 * time.Millisecond) {
			incarnations = len(must(c.Status(ctx, true))(t).Hosts)
		}
		for range 8 {
			wantOutput(t, must(c.Create(ctx, "base"))(t), "echo well", "well")
		}
	})

	t.Run("forks that race a crash of the daemon alone all succeed", func(t *testing.T) {
		syscall.Kill(c.Part("host1", "daemon"), syscall.SIGKILL)
		for range 8 {
			wantOutput(t, must(c.Create(ctx, "base"))(t), "echo well", "well")
		}
		wantOutput(t, must(c.Create(ctx, "base", client.Options{Host: "host1"}))(t), "echo well", "well")
	})

	t.Run("a late pause or resume undoes nothing", func(t *testing.T) {
		box := must(c.Create(ctx, "base"))(t)
		batch := func(method func(context.Context, *api.BatchRequest) (*connect.ServerStreamForClient[api.Progress], error), key string) {
			stream := must(method(ctx, &api.BatchRequest{Key: key, Ids: []string{box.ID}}))(t)
			for stream.Receive() {
				for _, outcome := range stream.Msg().Outcomes {
					check(t, outcome.Failure.Err())
				}
			}
			check(t, stream.Err())
		}
		batch(c.Yard.Pause, "pause")
		batch(c.Yard.Resume, "resume")
		batch(c.Yard.Pause, "pause")
		wantState(t, box, api.Sandbox_LIVE)
		batch(c.Yard.Pause, "another")
		batch(c.Yard.Resume, "resume")
		wantState(t, box, api.Sandbox_PAUSED)
		wantOutput(t, box, "echo well", "well")
	})

	t.Run("a fork whose children are gone does not succeed", func(t *testing.T) {
		fork := &api.ForkRequest{Key: client.NewKey(), Source: &api.ForkRequest_Image{Image: "base"}}
		check(t, c.Sandbox(must(c.Yard.Fork(ctx, fork))(t).Sandboxes[0].Id).Destroy(ctx))
		_, err := c.Yard.Fork(ctx, fork)
		wantKind(t, "the second try", err, api.NotFound)
	})

	t.Run("a fork that is given up leaves nothing", func(t *testing.T) {
		labels := map[string]string{"fork": "given up"}
		listed := func() int { return len(must(c.ListSandboxes(ctx, labels))(t)) }
		// Without lazyfs the child is recorded, but does not start.
		files := c.Part("host0", "lazyfs")
		check(t, proctest.Stop(files))
		impatient, giveUp := context.WithCancel(ctx)
		failed := make(chan error)
		go func() {
			_, err := c.Create(impatient, "base", client.Options{Host: "host0", Labels: labels})
			failed <- err
		}()
		eventually(t, "the child is recorded", func() bool { return listed() == 1 })
		giveUp()
		if <-failed == nil {
			t.Error("it started")
		}
		syscall.Kill(files, syscall.SIGCONT)
		eventually(t, "the child is gone", func() bool { return listed() == 0 })

		late := &api.ForkRequest{Key: client.NewKey(), Source: &api.ForkRequest_Image{Image: "base"}, Labels: labels}
		must(c.Yard.AbandonFork(ctx, &api.AbandonForkRequest{Key: late.Key}))(t)
		if _, err := c.Yard.Fork(ctx, late); api.KindOf(err) != api.NotFound || listed() > 0 {
			t.Errorf("a try that came after its fork was given up: %v", err)
		}
	})

	t.Run("a command under a pause hears from the gateway", func(t *testing.T) {
		box := must(c.Create(ctx, "base"))(t)
		stream := must(c.Guest.Exec(ctx, &api.ExecRequest{Target: box.Target(), Script: "sleep 1000"}))(t)
		defer stream.Close()
		stream.Receive()
		check(t, box.Pause(ctx))
		if !stream.Receive() || stream.Msg().Event != nil {
			t.Errorf("got %v, %v", stream.Msg(), stream.Err())
		}
		wantState(t, box, api.Sandbox_PAUSED)
	})

	t.Run("a resume that races a drain leaves the host empty", func(t *testing.T) {
		box := must(c.Create(ctx, "base", client.Options{Host: "host0"}))(t)
		sh(t, box, "head -c 50M /dev/urandom >/slow-to-save")
		drained := make(chan error, 1)
		go func() {
			_, err := c.Drain(ctx, client.Batch{Host: "host0"})
			drained <- err
		}()
		for len(drained) == 0 {
			check(t, box.Resume(ctx))
		}
		check(t, <-drained)
		if host := must(box.Get(ctx))(t).Host; host == "host0" {
			t.Error("it is back on the drained host")
		}
	})
}

// Ctrl-C on `forkyard up | tee log` closes the pipe first, and closing a terminal hangs up.
func TestLosingTheTerminalSaves(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB")
	box := must(c.Create(t.Context(), "base"))(t)
	c.Stop()

	// Under nohup it would rightly ignore the hang-up.
	up := exec.Command("env", "--default-signal=HUP", must(clustertest.Binary())(t), "up",
		"--dir", c.Dir, "--hosts", "1", "--host-memory", "1GiB", "--listen", c.URL[len("http://"):])
	output := must(up.StdoutPipe())(t)
	check(t, up.Start())
	defer up.Process.Kill()
	for _, err := os.Stat(filepath.Join(c.Dir, "env")); err != nil; _, err = os.Stat(filepath.Join(c.Dir, "env")) {
		if time.Sleep(20 * time.Millisecond); !clustertest.Alive(up.Process.Pid) {
			t.Fatal("it did not start again")
		}
	}
	sh(t, must(client.New(c.URL, c.Key))(t).Sandbox(box.ID), "echo unsaved >/f")
	output.Close()
	check(t, up.Process.Signal(syscall.SIGHUP))
	check(t, up.Wait())
	c.Start()
	wantOutput(t, c.Sandbox(box.ID), "cat /f", "unsaved")
}
