package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/test/clustertest"
)

// containerDev makes /dev a copy in which no loop device ever appears, as in a privileged container.
const containerDev = `copy=$(mktemp -d -p "$1"); mount -t tmpfs dev "$copy"
	find /dev -maxdepth 1 -type c -exec cp -a -t "$copy" {} +; mount --move "$copy" /dev`

func TestDoctor(t *testing.T) {
	binary, err := clustertest.Binary()
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name, change, want string
		passes             bool
	}{
		{"as it is", "", "ok       creating, snapshotting and forking a sandbox", true},
		{"in a container", containerDev, "ok       creating, snapshotting and forking a sandbox", true},
		{"without FUSE", "mount --bind /dev/null /dev/fuse", "MISSING  FUSE", false},
		{"without mkfs", "mount --bind /dev/null $(realpath /sbin/mkfs.ext4)", "install e2fsprogs", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			script := c.change + "\n" + `exec "$0" doctor --dir "$1"`
			began := time.Now()
			out, err := exec.CommandContext(t.Context(), "unshare", "--mount", "bash", "-ec", script, binary, t.TempDir()).CombinedOutput()
			if took := time.Since(began); took > 3*time.Minute { // its own limit is for emulated machines
				t.Errorf("it took %v", took)
			}
			if (err == nil) != c.passes || !strings.Contains(string(out), c.want) {
				t.Errorf("%v:\n%s", err, out)
			}
		})
	}
}

func TestDoctorBesideARunningHost(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB")
	box, err := c.Create(t.Context(), "base")
	if err != nil {
		t.Fatal(err)
	}
	parent := t.TempDir()
	out, err := c.Command(t.Context(), "doctor", "--dir", filepath.Join(parent, "not/made/yet")).CombinedOutput()
	if left := must(os.ReadDir(parent))(t); len(left) > 0 {
		t.Errorf("it has left %v", left)
	}
	if err != nil || !strings.Contains(string(out), "ok       creating, snapshotting and forking a sandbox") {
		t.Errorf("%v:\n%s", err, out)
	}
	if _, err := box.Run(t.Context(), "true"); err != nil {
		t.Errorf("the host's own sandbox gives %v", err)
	}
}

func TestDoctorBlamesNoMachineForAWrongDirectory(t *testing.T) {
	binary := must(clustertest.Binary())(t)
	for _, dir := range []string{binary, filepath.Join(binary, "beneath"), "/proc/nothing/new"} {
		out, err := exec.CommandContext(t.Context(), binary, "doctor", "--dir", dir).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "--dir") || strings.Contains(string(out), "cannot be a host") {
			t.Errorf("%v:\n%s", err, out)
		}
	}
}
