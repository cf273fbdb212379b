package e2e

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/test/clustertest"
)

func startWithTheDefaultLease(t *testing.T) *clustertest.Cluster {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-lease", ledger.DefaultLease.String())
	current := must(c.Status(t.Context(), true))(t).Hosts[0].Incarnation
	eventually(t, "the host has enrolled", func() bool {
		return len(must(filepath.Glob(filepath.Join(c.Dir, "store/*/term", current, "enrolled-*")))(t)) > 0
	})
	time.Sleep(3 * ledger.RenewInterval) // it takes the long lease with a renewal after the next
	return c
}

// HS-1. With the short lease, the kernel would have killed its sandboxes, and the janitor would have fenced it.
func TestAHostThatStandsStillKeepsItsSandboxes(t *testing.T) {
	t.Parallel()
	c := startWithTheDefaultLease(t)
	box := must(c.Create(t.Context(), "base"))(t)
	sh(t, box, "echo kept >/unsaved")
	signal := func(s syscall.Signal) {
		check(t, syscall.Kill(c.PID("host0"), s))
		check(t, syscall.Kill(c.Part("host0", "daemon"), s))
	}
	signal(syscall.SIGSTOP)
	time.Sleep(3 * ledger.ShortTerm)
	signal(syscall.SIGCONT)
	wantOutput(t, box, "cat /unsaved", "kept")
}

// No janitor runs, so the loss cannot be known by waiting out the lease.
func TestAKilledHostIsTakenOverAsSoonAsItIsBack(t *testing.T) {
	t.Parallel()
	c := startWithTheDefaultLease(t)
	box := must(c.Create(t.Context(), "base"))(t)
	sh(t, box, "touch /unsaved")
	janitor := c.PID("janitor")
	check(t, syscall.Kill(janitor, syscall.SIGSTOP))
	defer syscall.Kill(janitor, syscall.SIGCONT)
	processes := clustertest.Watch(clustertest.Descendants(c.PID("host0")))
	old := must(c.Status(t.Context(), true))(t).Hosts[0].Incarnation
	check(t, syscall.Kill(c.PID("host0"), syscall.SIGKILL))
	eventually(t, "the old incarnation has gone", func() bool {
		hosts := must(c.Status(t.Context(), false))(t).Hosts
		return len(hosts) == 1 && hosts[0].Incarnation != old
	})
	_, err := box.Run(t.Context(), "true")
	wantKind(t, "a command", err, api.SandboxLost)
	if left := processes(); len(left) > 0 {
		t.Errorf("processes %v have outlived the loss", left)
	}
	check(t, syscall.Kill(janitor, syscall.SIGCONT))
	check(t, box.Resume(t.Context()))
	wantOutput(t, box, "ls /unsaved || echo gone", "gone")
}

func TestALeaseOutOfRangeIsRefused(t *testing.T) {
	t.Parallel()
	for _, lease := range []string{"1s", "1h", "30"} {
		out, err := new(clustertest.Cluster).Command(t.Context(), "up", "--dir", t.TempDir(), "--host-lease", lease).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "must be a time from 5s to 5m0s") {
			t.Errorf("a lease of %s gives %v: %s", lease, err, out)
		}
	}
}
