//go:build ceph

package blob

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestCephTakesNoStrangers(t *testing.T) {
	dir, url := startCeph(t)
	if _, err := Open(t.Context(), url); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(t.Context(), regexp.MustCompile(`:\w+@`).ReplaceAllString(url, ":forkyard-secret@")); err == nil {
		t.Error("S3 takes the secret of a cluster without keys")
	}
	stranger := t.TempDir()
	layout, err := os.ReadFile(filepath.Join(dir, "layout"))
	check(t, err)
	check(t, os.WriteFile(filepath.Join(stranger, "layout"), layout, 0o600))
	cli := exec.CommandContext(t.Context(), "../../../deploy/ceph.sh", stranger, "cli", "osd", "stat")
	cli.Env = append(os.Environ(), "INSECURE=1")
	if out, err := cli.CombinedOutput(); err == nil || !strings.Contains(string(out), "errno") {
		t.Errorf("a client with no key is told %q, %v", out, err)
	}
}
