//go:build known

package bugs

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func twoHosts(t *testing.T) (*clustertest.Cluster, context.Context) {
	c := clustertest.Start(t, "--hosts", "2", "--host-memory", "2GiB", "--host-cache", "256MiB").AcceptInterrupted()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return c, ctx
}

func statesOf(ctx context.Context, t *testing.T, c *clustertest.Cluster, host string) (states []string) {
	status, err := c.Status(ctx, true)
	if err != nil {
		t.Fatal(err)
	}
	for _, h := range status.Hosts {
		if h.Name == host {
			states = append(states, h.State)
		}
	}
	return states
}

// A create that begins after a host's daemon has died may wait or fail. If it succeeds, its sandbox must run.
// No call names a host.
func TestCreateBesideARestartedHost(t *testing.T) {
	c, ctx := twoHosts(t)
	creates := func(what string) (lost int) {
		var mu sync.Mutex
		var all sync.WaitGroup
		made := 0
		for range 100 {
			all.Go(func() {
				box, err := c.Create(ctx, "base")
				if err != nil {
					return
				}
				_, err = box.Run(ctx, "true")
				_ = box.Destroy(ctx)
				mu.Lock()
				defer mu.Unlock()
				if made++; err != nil {
					lost++
					t.Errorf("%s: %s was created on %s, and then: %v", what, box.ID, box.Host(), err)
				}
			})
			time.Sleep(15 * time.Millisecond)
		}
		all.Wait()
		t.Logf("%s: %d of %d were lost from the start", what, lost, made)
		return lost
	}
	creates("control, with no crash")
	for range 6 { // it depends on when the gateway last read the members
		crash(t, c, "host0")
		if creates("after a crash") > 0 {
			return
		}
		for !slices.Equal(statesOf(ctx, t, c, "host0"), []string{"live"}) {
			time.Sleep(200 * time.Millisecond)
		}
	}
}

// A drain that succeeds must have paused the host's sandboxes, also while an earlier incarnation of it is being waited out.
func TestDrainOfARestartedHost(t *testing.T) {
	c, ctx := twoHosts(t)
	drain := func(what, host string, ready func()) {
		box, err := c.Create(ctx, "base", client.Options{Host: host})
		if err == nil {
			_, err = box.Run(ctx, "echo unsaved >/note")
		}
		if err != nil {
			t.Fatal(err)
		}
		ready()
		outcomes, err := c.Drain(ctx, client.Batch{Host: host})
		info, getErr := box.Get(ctx)
		if getErr != nil {
			t.Fatal(getErr)
		}
		t.Logf("%s: the drain gave %v, %v; the sandbox is %v", what, outcomes, err, info.State)
		if err == nil && info.State != api.Sandbox_PAUSED {
			t.Errorf("%s: the drain succeeded, and its sandbox is still %v on %s", what, info.State, info.Host)
		}
	}
	check(t, syscall.Kill(c.PID("host0"), syscall.SIGKILL)) // under the same warden, the next daemon would retire the last at once
	for len(statesOf(ctx, t, c, "host0")) < 2 {
		time.Sleep(50 * time.Millisecond)
	}
	drain("after a crash", "host0", func() {
		for states := statesOf(ctx, t, c, "host0"); len(states) > 1 && !slices.Contains(states, "dead"); states = statesOf(ctx, t, c, "host0") {
			time.Sleep(50 * time.Millisecond)
		}
	})
	drain("control, with no crash", "host1", func() {})

	eventually(t, "host1 is seen to drain", func() bool { return slices.Equal(statesOf(ctx, t, c, "host1"), []string{"draining"}) })
	last := ""
	isAfresh := func() bool {
		return slices.ContainsFunc(must(c.Status(ctx, true))(t).Hosts, func(h *api.HostStatus) bool {
			fresh := h.Name == "host1" && h.State == "live" && h.Incarnation != last
			if fresh {
				last = h.Incarnation
			}
			return fresh
		})
	}
	check(t, syscall.Kill(c.PID("host1"), syscall.SIGTERM)) // only a restart ends a drain
	eventually(t, "host1 has restarted", isAfresh)
	check(t, must(c.Create(ctx, "base", client.Options{Host: "host1"}))(t).Destroy(ctx)) // it is ready
	crash(t, c, "host1")
	eventually(t, "host1 has started afresh", isAfresh)
	drain("after a crash of the daemon alone", "host1", func() {})
}
