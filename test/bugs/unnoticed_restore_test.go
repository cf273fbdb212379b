//go:build known

package bugs

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/forkyard/forkyard/test/clustertest"
)

// stepAndRestore backs etcd up, pauses a sandbox at the next step, and restores the backup.
// It returns the step that a handle from before the restore then reads, or its error.
func stepAndRestore(t *testing.T, c *clustertest.Cluster, id string, collect bool) (string, error) {
	ctx := t.Context()
	live, backup := filepath.Join(c.Dir, "etcd"), filepath.Join(t.TempDir(), "etcd")
	box := c.Sandbox(id)
	check(t, box.Resume(ctx))
	sh(t, box, "echo 1 >/step")
	c.Stop()
	check(t, exec.Command("cp", "-a", live, backup).Run())

	c.Start()
	box = c.SandboxAt(id, box.Generation())
	sh(t, box, "echo 2 >/step")
	check(t, box.Pause(ctx))
	if collect {
		_, err := c.Collect(ctx)
		t.Log("the collection gave ", err)
	}
	c.Stop()
	check(t, os.RemoveAll(live))
	check(t, exec.Command("cp", "-a", backup, live).Run())

	c.Start()
	res, err := c.SandboxAt(id, box.Generation()).Run(ctx, "cat /step")
	if err != nil {
		return "", err
	}
	return string(res.Stdout), nil
}

func TestARestoreWithNoCollectionSinceTheBackupIsReported(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB")
	box := must(c.Create(t.Context(), "base"))(t)
	if step, err := stepAndRestore(t, c, box.ID, false); err == nil && step != "2\n" {
		t.Errorf("its pause at step 2 was acknowledged, and it reads step %q with no error", step)
	}
}

// The second backup is taken before fsck has cleared the first restore.
func TestASecondRestoreBeforeFsckIsReported(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB")
	box := must(c.Create(t.Context(), "base"))(t)
	if _, err := stepAndRestore(t, c, box.ID, true); err == nil {
		t.Fatal("the first restore was not reported")
	}
	if step, err := stepAndRestore(t, c, box.ID, true); err == nil && step != "2\n" {
		t.Errorf("its pause at step 2 was acknowledged, and it reads step %q with no error", step)
	}
}
