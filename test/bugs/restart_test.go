//go:build known

package bugs

import (
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/test/clustertest"
)

// The warden holds the port, so a Reserve that is sent while the daemon restarts is answered by the next incarnation.
func TestAForkJustAfterADaemonCrashHasLiveChildren(t *testing.T) {
	if knownbug.MayShow(t, "PR-5", `the create succeeded after the crash.* lost`) {
		return
	}
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB")
	ctx := t.Context()
	sh(t, must(c.Create(ctx, "base"))(t), "true") // the control
	daemon := c.Part("host0", "daemon")
	check(t, syscall.Kill(daemon, syscall.SIGKILL))
	eventually(t, "the daemon is gone", func() bool { return !clustertest.Alive(daemon) })

	box := must(c.Create(ctx, "base"))(t) // nothing fails from here on
	began := time.Now()
	if _, err := box.Run(ctx, "true"); err != nil {
		t.Errorf("the create succeeded after the crash, and its first command ended after %v with: %v", time.Since(began).Round(time.Second), err)
	}
}

// A create that begins after a host's daemon has died may wait or fail. If it succeeds, its sandbox must run.
// No call names a host.
func TestCreateBesideARestartedHost(t *testing.T) {
	if knownbug.MayShow(t, "PR-5", `after a crash: \S+ was created on .* lost`) {
		return
	}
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
	if knownbug.MayShow(t, "CHK-2", `after a crash: the drain succeeded, and its sandbox is still`) {
		return
	}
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
	crash(t, c, "host0")
	for len(statesOf(ctx, t, c, "host0")) < 2 {
		time.Sleep(50 * time.Millisecond)
	}
	drain("after a crash", "host0", func() {
		for states := statesOf(ctx, t, c, "host0"); len(states) > 1 && !slices.Contains(states, "dead"); states = statesOf(ctx, t, c, "host0") {
			time.Sleep(50 * time.Millisecond)
		}
	})
	drain("control, with no crash", "host1", func() {})
}
