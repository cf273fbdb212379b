package e2e

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// spoilParked parks a sandbox that has a file open, and removes that from outside, so that its processes cannot be restored.
func spoilParked(t *testing.T, c *clustertest.Cluster, box *client.Sandbox) {
	t.Helper()
	sh(t, box, "echo latest >/file; touch /held; sleep 10000 3</held >/dev/null 2>&1 & until [ -e /proc/$!/fd/3 ]; do :; done")
	var root *os.File
	for _, pid := range c.Processes() {
		if dir := fmt.Sprintf("/proc/%d/root", pid); root == nil && unix.Access(dir+"/held", unix.F_OK) == nil {
			root = must(os.Open(dir))(t)
		}
	}
	defer root.Close()
	must(c.Park(t.Context(), client.Batch{Sandboxes: []*client.Sandbox{box}}))(t)
	check(t, unix.Unlinkat(int(root.Fd()), "held", 0))
}

func wantFilesAlone(t *testing.T, c *clustertest.Cluster, box *client.Sandbox) {
	t.Helper()
	ctx := t.Context()
	_, err := box.Run(ctx, "true")
	wantKind(t, "a call", err, api.Incompatible)
	wantKind(t, "a resume", box.Resume(ctx), api.Incompatible)

	stale, before := c.SandboxAt(box.ID, box.Generation()), must(box.Get(ctx))(t)
	outcome := must(c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}, OrFilesOnly: true}))(t)[0]
	if outcome.Generation != before.Generation+1 || !strings.Contains(fmt.Sprint(outcome.Warnings), "files alone") {
		t.Errorf("the loss of its processes was reported as %v", outcome)
	}
	if saved := must(box.Get(ctx))(t).Saved; saved.Digest != before.Saved.Digest {
		t.Errorf("its saved state went from %v to %v", before.Saved, saved)
	}
	_, err = stale.Run(ctx, "true")
	wantKind(t, "a call from before", err, api.SandboxLost)
	wantOutput(t, box, "cat /file; cat /proc/[0-9]*/comm | grep -c sleep || true", "latest\n0")
	check(t, box.Pause(ctx))
	wantOutput(t, box, "cat /file", "latest")
}

func TestProcessesThatCannotBeRestoredLeaveTheFiles(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--monitor")
	ctx := t.Context()

	t.Run("AWake", func(t *testing.T) {
		box := must(c.Create(ctx, "base"))(t)
		sh(t, box, "echo earlier >/file")
		check(t, box.Pause(ctx))
		spoilParked(t, c, box)
		wantKind(t, "a pause", box.Pause(ctx), api.Uncapturable)
		wantFilesAlone(t, c, box)
	})
	t.Run("AResume", func(t *testing.T) {
		// The host has no room to try so much shared memory.
		box := must(c.Create(ctx, "base"))(t)
		sh(t, box, "yes | head -c 350M >/dev/.shm/large")
		spoilParked(t, c, box)
		if snap := must(box.Snapshot(ctx))(t); snap.Info.Untried == "" || must(snap.Get(ctx))(t).Untried == "" {
			t.Errorf("the snapshot %v does not say that it is untried", snap.Info)
		}
		for _, call := range []func(context.Context, client.Batch) ([]*api.Outcome, error){c.Park, c.Pause} {
			if outcome := must(call(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}}))(t)[0]; !strings.Contains(fmt.Sprint(outcome.Warnings), "on trial") {
				t.Errorf("%v does not say that it is untried", outcome)
			}
		}
		if saved := must(box.Get(ctx))(t).Saved; saved.Untried == "" {
			t.Errorf("%v does not say that it is untried", saved)
		}
		wantFilesAlone(t, c, box)
	})
	t.Run("ASnapshotBeyondItsLimits", func(t *testing.T) {
		crowded := must(c.Create(ctx, "base"))(t)
		sh(t, crowded, "echo crowded >/file; for i in $(seq 20); do sleep 10000 >/dev/null 2>&1 & done")
		box := must(c.Create(ctx, "base", client.Options{Spec: &api.Spec{Limits: &api.Limits{Processes: 16}}}))(t)
		snap := must(crowded.Snapshot(ctx))(t)
		check(t, box.Write(ctx, "/root/own", []byte("kept")))
		wantKind(t, "a rollback", box.Rollback(ctx, snap), api.LimitExceeded)
		if got := must(box.Read(ctx, "/root/own"))(t); string(got) != "kept" {
			t.Errorf("after a rollback that failed it has %q", got)
		}
		wantKind(t, "a forced rollback", box.ForceRollback(ctx, snap), api.LimitExceeded)
		must(c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}, OrFilesOnly: true}))(t)
		wantOutput(t, box, "cat /file; echo later >/file", "crowded")
		wantKind(t, "a rollback to what it has the files of", box.Rollback(ctx, snap), api.LimitExceeded) // RK-1
		wantOutput(t, box, "cat /file", "later")
	})
	t.Run("OthersKeepTheirProcesses", func(t *testing.T) {
		box := must(c.Create(ctx, "base"))(t)
		sh(t, box, "sleep 10000 >/dev/null 2>&1 & echo $! >/pid")
		check(t, box.Pause(ctx))
		must(c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}, OrFilesOnly: true}))(t)
		wantOutput(t, box, "kill -0 $(cat /pid) && echo alive", "alive")
	})
	for _, outcome := range []string{"restored", "refused", "no_room"} {
		if !strings.Contains(hostMetrics(t, c), `forkyard_trial_restores_total{outcome="`+outcome+`"}`) {
			t.Errorf("no trial was counted as %s", outcome)
		}
	}
}
