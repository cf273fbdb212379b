package bugs

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// The warden holds the port, so a Reserve that is sent while the daemon restarts is answered by the next incarnation.
func TestAForkJustAfterADaemonCrashHasLiveChildren(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB")
	ctx := t.Context()
	sh(t, must(c.Create(ctx, "base"))(t), "true") // the control
	crash(t, c, "host0")

	box := must(c.Create(ctx, "base"))(t) // nothing fails from here on
	began := time.Now()
	if _, err := box.Run(ctx, "true"); err != nil {
		t.Errorf("the create succeeded after the crash, and its first command ended after %v with: %v", time.Since(began).Round(time.Second), err)
	}
}

// Forks and resumes reach the emptier host before it can know that it is cut from the store.
func TestWorkLeavesAHostThatHasJustLostTheStore(t *testing.T) {
	store := newBucket()
	sound, cut := store.listen(t), store.listen(t)
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--store", sound.url)
	ctx := t.Context()
	addHost(t, c, "cut", cut.url)
	eventually(t, "the second host has joined", func() bool { return len(must(c.Status(ctx, true))(t).Hosts) == 2 })
	box := must(c.Create(ctx, "base", client.Options{Host: "host0"}))(t)
	sh(t, box, "echo forked >/task")
	snap := must(box.Snapshot(ctx))(t)
	sh(t, box, "echo paused >/task")
	check(t, box.Pause(ctx))

	cut.fault.Store(new(neverAnswer))
	defer cut.fault.Store(nil)
	patient, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var resuming sync.WaitGroup
	defer resuming.Wait()
	resuming.Go(func() {
		if _, err := c.Resume(patient, client.Batch{Sandboxes: []*client.Sandbox{box}, Host: "cut", OrElsewhere: true}); err != nil {
			t.Errorf("the resume: %v", err)
		}
	})
	for _, child := range must(snap.Fork(patient, 48))(t) { // in two groups
		if child.Host() != "host0" || child.Generation() != 1 {
			t.Fatalf("a child is on %q, in generation %d", child.Host(), child.Generation())
		}
	}
	resuming.Wait()
	if got := sh(t, box, "cat /task"); got != "paused" {
		t.Errorf("it reads %q", got)
	}
}

func TestAHostWhoseDiskFailsTakesNoWorkAndGivesUpItsOwn(t *testing.T) {
	c := clustertest.StartOnSmallDisk(t, 4000, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--wedged-after", "8s")
	ctx := t.Context()
	box := must(c.Create(ctx, "base"))(t)
	// The cluster's directory is on the machine's disk, and only hosts/ is not.
	addHostIn(t, c, "sound", filepath.Join(c.Dir, "sound"), filepath.Join(c.Dir, "store"))
	eventually(t, "the second host has joined", func() bool { return len(must(c.Status(ctx, true))(t).Hosts) == 2 })

	const shutDown = `import fcntl, os, sys; fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587D, bytes([2, 0, 0, 0]))`
	shut := exec.Command("python3", "-c", shutDown, c.HostsDir())
	shut.Stderr = os.Stderr
	check(t, shut.Run())
	eventually(t, "the host has reported its disk", func() bool {
		return strings.Contains(fmt.Sprint(must(c.Status(ctx, true))(t).Problems), "its disk fails")
	})
	for range 6 {
		if other := must(c.Create(ctx, "base"))(t); other.Host() != "sound" {
			t.Fatalf("a sandbox was created on %s", other.Host())
		}
	}
	eventually(t, "its sandbox is lost", func() bool { return must(box.Get(ctx))(t).State == api.Sandbox_LOST })
	if slices.ContainsFunc(must(c.Status(ctx, true))(t).Hosts, func(h *api.HostStatus) bool { return h.Name == "host0" && h.State == "live" }) {
		t.Error("it has joined again")
	}
}
