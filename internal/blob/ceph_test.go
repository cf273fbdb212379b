//go:build ceph

package blob

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// startCeph runs a cluster for one test, and returns its directory and URL.
func startCeph(t *testing.T) (dir, url string) {
	// Below the ports that the kernel hands out, in a block whose first port this test holds.
	base := 21000
	for ; base < 30000; base += 100 {
		if l, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(base)); err == nil {
			t.Cleanup(func() { l.Close() })
			break
		}
	}
	run := func(args ...string) string {
		cmd := exec.Command("../../deploy/ceph.sh", args...)
		cmd.Env, cmd.Stderr = append(os.Environ(), "BASE_PORT="+strconv.Itoa(base+1)), os.Stderr
		out, err := cmd.Output()
		check(t, err)
		return strings.TrimSpace(string(out))
	}
	dir = t.TempDir()
	run("fetch")
	t.Cleanup(func() { run(dir, "stop") })
	run(dir, "up")
	return dir, run(dir, "url")
}

func TestCeph(t *testing.T) {
	dir, url := startCeph(t)
	s, err := Open(t.Context(), url)
	check(t, err)
	if !Replicated(s) {
		t.Error("Ceph is replicated")
	}
	t.Run("conforms", func(t *testing.T) { conform(t, s) })
	for _, daemon := range []string{"rgw0", "osd1"} {
		t.Run("conforms with "+daemon+" frozen", func(t *testing.T) {
			text, err := os.ReadFile(filepath.Join(dir, daemon+".pid"))
			check(t, err)
			pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
			check(t, err)
			check(t, syscall.Kill(pid, syscall.SIGSTOP))
			defer syscall.Kill(pid, syscall.SIGCONT)
			conform(t, Prefixed(s, daemon))
		})
	}
}
