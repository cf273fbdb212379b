package bugs

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestARestoredEtcdRollsNothingBackSilently(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB")
	ctx := t.Context()
	live, backup := filepath.Join(c.Dir, "etcd"), filepath.Join(t.TempDir(), "etcd")
	box := must(c.Create(ctx, "base"))(t)
	sh(t, box, "head -c 1M /dev/urandom >/data; echo 1 >/step")
	c.Stop()
	check(t, exec.Command("cp", "-a", live, backup).Run())

	c.Start()
	box = c.SandboxAt(box.ID, box.Generation())
	sh(t, box, "echo 2 >/step")
	check(t, box.Pause(ctx)) // acknowledged
	must(c.Collect(ctx))(t)  // so that the restore can be noticed
	c.Stop()
	check(t, os.RemoveAll(live))
	check(t, exec.Command("cp", "-a", backup, live).Run())

	c.Start()
	if _, err := c.SandboxAt(box.ID, box.Generation()).Run(ctx, "cat /step"); api.KindOf(err) != api.SandboxLost {
		t.Errorf("at once, a handle of the same generation gets %v", err)
	}
	if _, err := c.Sandbox(box.ID).Run(ctx, "cat /step"); api.KindOf(err) != api.SandboxLost || must(c.Sandbox(box.ID).Get(ctx))(t).State != api.Sandbox_LOST {
		t.Errorf("before any resume it is not lost, and a new handle gets %v", err)
	}
	unaware, told := c.SandboxAt(box.ID, box.Generation()), c.SandboxAt(box.ID, box.Generation())
	if out := must(c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{unaware}}))(t); !strings.Contains(strings.Join(out[0].Warnings, ""), "backup") {
		t.Errorf("a resume warns of %q", out[0].Warnings)
	}
	for _, handle := range []*client.Sandbox{unaware, told} {
		if _, err := handle.Run(ctx, "true"); api.KindOf(err) != api.SandboxLost {
			t.Errorf("the first command of a handle gets %v", err)
		}
		check(t, handle.Resume(ctx))
		sh(t, handle, "true")
	}
	if _, err := c.Collect(ctx); err == nil || !strings.Contains(err.Error(), "restored") {
		t.Fatalf("the restore was not noticed: %v", err)
	}
	if problems := must(c.Status(ctx, true))(t).Problems; !strings.Contains(strings.Join(problems, ""), "restored") {
		t.Errorf("the problems are %q", problems)
	}
	report := must(client.Call(ctx, c.Client, c.Yard.Fsck, &api.FsckRequest{}))(t)
	t.Logf("fsck: missing %q, damaged %q", report.Missing, report.Damaged)
	res, err := c.SandboxAt(box.ID, box.Generation()).Run(ctx, "cat /step")
	if err == nil && string(res.Stdout) != "2\n" {
		t.Errorf("its pause at step 2 was acknowledged; a handle of the same generation now reads step %q, with no error", res.Stdout)
	}
	if got := sh(t, c.Sandbox(box.ID), "cat /step"); got != "1" {
		t.Errorf("a new handle reads step %q", got)
	}
}

// Nothing is collected or saved after the backup, and no role outlives the restore. The second backup is from before any fsck.
func TestARestoreIsNoticedFromAResumeAlone(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB")
	ctx := t.Context()
	live := filepath.Join(c.Dir, "etcd")
	box := must(c.Create(ctx, "base"))(t)
	for round := range 2 {
		backup := filepath.Join(t.TempDir(), "etcd")
		sh(t, box, "echo 1 >/step")
		c.Stop()
		check(t, exec.Command("cp", "-a", live, backup).Run())

		c.Start()
		sh(t, c.SandboxAt(box.ID, box.Generation()), "echo 2 >/step")
		c.Kill()
		check(t, os.RemoveAll(live))
		check(t, os.Rename(backup, live))

		c.Start()
		if res, err := c.SandboxAt(box.ID, box.Generation()).Run(ctx, "cat /step"); api.KindOf(err) != api.SandboxLost {
			t.Fatalf("after restore %d, a handle that wrote step 2 gets %+v, %v", round, res, err)
		}
		box = c.Sandbox(box.ID)
		check(t, box.Resume(ctx))
	}
}

// The host still has in its cache what was collected after the backup. A save that leant on that could be restored nowhere else.
func TestNothingStartsFromWhatWasCollectedSinceABackup(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB")
	ctx := t.Context()
	live, backup := filepath.Join(c.Dir, "etcd"), filepath.Join(t.TempDir(), "etcd")
	gone, kept := must(c.Create(ctx, "base"))(t), must(c.Create(ctx, "base"))(t)
	sh(t, kept, "echo kept >/data")
	check(t, kept.Pause(ctx))
	sh(t, gone, "head -c 1M /dev/urandom >/data")
	snap := must(gone.Snapshot(ctx))(t)
	check(t, gone.Pause(ctx))
	c.Stop()
	check(t, exec.Command("cp", "-a", live, backup).Run())

	c.Start()
	sh(t, c.Sandbox(gone.ID), "cat /data >/dev/null")
	check(t, c.Sandbox(gone.ID).Destroy(ctx))
	check(t, c.Snapshot(snap.ID).Delete(ctx))
	must(c.Collect(ctx))(t)
	c.Stop()
	check(t, os.RemoveAll(live))
	check(t, os.Rename(backup, live))

	c.Start()
	for _, orFiles := range []bool{false, true} {
		batch := client.Batch{Sandboxes: []*client.Sandbox{c.Sandbox(gone.ID)}, OrFilesOnly: orFiles}
		if _, err := c.Resume(ctx, batch); api.KindOf(err) != api.Corrupt {
			t.Errorf("a resume with OrFilesOnly %v gives %v", orFiles, err)
		}
	}
	if _, err := c.Snapshot(snap.ID).Fork(ctx, 1); api.KindOf(err) != api.Corrupt {
		t.Errorf("a fork gives %v", err)
	}
	kept = c.Sandbox(kept.ID)
	check(t, kept.Resume(ctx))
	if got := sh(t, kept, "cat /data"); got != "kept" {
		t.Errorf("a sandbox whose packs are all there reads %q", got)
	}
}

func TestARollbackToASnapshotThatHasLostItsPacksChangesNothing(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "2", "--host-memory", "1GiB", "--host-cache", "256MiB")
	ctx := t.Context()
	source := must(c.Create(ctx, "base", client.Options{Host: "host0"}))(t)
	sh(t, source, "echo theirs >/data")
	var snap *client.Snapshot
	for path := range packsFrom(t, c, func() { snap = must(source.Snapshot(ctx))(t) }) {
		check(t, os.RemoveAll(path))
	}
	box := must(c.Create(ctx, "base", client.Options{Host: "host1"}))(t)
	sh(t, box, "echo precious >/data")
	if err := box.Rollback(ctx, snap); api.KindOf(err) != api.Corrupt {
		t.Errorf("the rollback gives %v", err)
	}
	if got := sh(t, box, "cat /data"); got != "precious" {
		t.Errorf("afterwards the sandbox reads %q", got)
	}
}
