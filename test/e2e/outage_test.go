package e2e

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestCommandsGoOnWhileEtcdIsAway(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB")
	ctx := t.Context()
	box, other := must(c.Create(ctx, "base"))(t), must(c.Create(ctx, "base"))(t)
	sh(t, box, "while sleep 0.2; do :; done >&- 2>&- &")
	sh(t, other, "echo kept >/note")
	eventually(t, "the host has enrolled", func() bool {
		return len(must(filepath.Glob(filepath.Join(c.Dir, "store/*/term/*/enrolled-*")))(t)) > 0
	})
	// A new gateway knows no routes.
	old := c.PID("gateway")
	check(t, syscall.Kill(old, syscall.SIGKILL))
	eventually(t, "the gateway has ended", func() bool { return !clustertest.Alive(old) })
	must(c.Status(ctx, true))(t)

	etcd := c.Processes()[0]
	check(t, syscall.Kill(etcd, syscall.SIGSTOP))
	var waiting sync.WaitGroup
	defer waiting.Wait()
	defer syscall.Kill(etcd, syscall.SIGCONT)
	waiting.Go(func() {
		snap, err := box.Snapshot(ctx)
		if err == nil {
			_, err = snap.Fork(ctx, 1, client.Options{})
		}
		if err != nil {
			t.Errorf("a snapshot and a fork that had to wait: %v", err)
		}
	})
	wantOutput(t, box, "sleep 8; echo through", "through")
	wantOutput(t, box, "echo again", "again")
	wantOutput(t, c.Sandbox(other.ID), "cat /note", "kept") // this handle knows no host
}

// No janitor runs, so the loss cannot be known by waiting out a term.
func TestACrashIsKnownAsSoonAsItsHostIsBack(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB")
	box := must(c.Create(t.Context(), "base"))(t)
	janitor := c.PID("janitor")
	check(t, syscall.Kill(janitor, syscall.SIGSTOP))
	defer syscall.Kill(janitor, syscall.SIGCONT)
	for _, part := range []string{"daemon", "lazyfs"} {
		sh(t, box, "touch /unsaved; sleep 1000 >&- 2>&- &")
		pid, processes := c.Part("host0", part), clustertest.Watch(clustertest.Descendants(c.Part("host0", "daemon")))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var crashed time.Time
		_, err := box.Exec(ctx, &api.ExecRequest{Script: "sleep 1000"}, client.Output{Started: func(*api.Started) {
			crashed = time.Now()
			syscall.Kill(pid, syscall.SIGKILL)
		}})
		wantKind(t, "a command under a crash of "+part, err, api.SandboxLost)
		t.Logf("a crash of %s was known after %v", part, time.Since(crashed))
		if left := processes(); len(left) > 0 {
			t.Errorf("processes %v have outlived the loss", left)
		}
		check(t, box.Resume(ctx))
		wantOutput(t, box, "ls /unsaved || echo gone", "gone")
	}
}

func TestNothingResumesAfterARestoreUntilEarlierHostsAreWaitedOut(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB"), t.Context()
	earlier := func() []string { return must(filepath.Glob(filepath.Join(c.Dir, "store/*/term/*/enrolled-0")))(t) }
	box := must(c.Create(ctx, "base"))(t)
	check(t, box.Pause(ctx))
	eventually(t, "the host has enrolled", func() bool { return len(earlier()) > 0 })
	old := must(c.Status(ctx, true))(t).Hosts[0].Incarnation

	must(client.Call(ctx, c.Client, c.Yard.DeclareRestore, &api.DeclareRestoreRequest{}))(t)
	eventually(t, "the host has started afresh", func() bool {
		return slices.ContainsFunc(must(c.Status(ctx, true))(t).Hosts, func(h *api.HostStatus) bool { return h.Incarnation != old && h.State == "live" })
	})
	// A new sandbox need not wait. Its save shows the host that witnesses are quick.
	check(t, must(c.Create(ctx, "base", client.Options{Queue: time.Minute}))(t).Pause(ctx))
	check(t, box.Resume(ctx, client.Options{Queue: time.Minute}))
	if left := earlier(); len(left) > 0 {
		t.Errorf("it runs, and the store still has %v", left)
	}
	// OP-2: the restore may have forgotten a fork with this key, whose child had the same id.
	for range 2 {
		keyed := must(c.Create(ctx, "base", client.Options{Key: "key"}))(t)
		sh(t, keyed, "true")
		_, err := c.SandboxAt(keyed.ID, 1).Run(ctx, "true")
		wantKind(t, "a call by a handle from before the restore", err, api.SandboxLost)
	}
}
