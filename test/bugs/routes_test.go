//go:build known

package bugs

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// The sandbox is in storage. The host that it was last on renews its term, but gateways cannot reach it.
func TestAWrongHintCostsOnlyADetour(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "3", "--host-memory", "1GiB", "--host-cache", "256MiB")
	ctx := t.Context()
	box := must(c.Create(ctx, "base", client.Options{Host: "host0"}))(t)
	check(t, box.Pause(ctx))
	// Another handle brings it back elsewhere, as a resume by label does, and the gateway is restarted.
	check(t, c.Sandbox(box.ID).Resume(ctx, client.Options{Host: "host1"}))
	gateway := c.PID("gateway")
	check(t, syscall.Kill(gateway, syscall.SIGKILL))
	eventually(t, "the gateway is back", func() bool { return c.PID("gateway") != gateway && c.PID("gateway") != 0 })
	must(c.Status(ctx, true))(t)
	defer c.Deafen("host0")()

	patient, cancel := context.WithTimeout(ctx, 50*time.Second)
	defer cancel()
	_, err := box.Run(patient, "true")
	if err != nil {
		t.Errorf("the sandbox is healthy on host1, but a handle that last saw it on %s got, after 50 s: %v", box.Host(), err)
	}
	sh(t, c.Sandbox(box.ID), "true") // the control: a handle with no hint
}

// One host of two is cut off from the store, and has said so in its reports.
func TestAHostWithoutTheStoreGetsNoNewSandboxes(t *testing.T) {
	store := newBucket()
	sound, cut := store.listen(t), store.listen(t)
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--store", sound.url)
	ctx := t.Context()
	addHost(t, c, "cut", cut.url)
	status := func() *api.StatusResponse { return must(c.Status(ctx, true))(t) }
	eventually(t, "the second host has joined", func() bool { return len(status().Hosts) == 2 })
	const tasks = 6
	var snaps []*client.Snapshot
	var paused []*client.Sandbox
	for i := range tasks {
		box := must(c.Create(ctx, "base", client.Options{Host: "host0"}))(t)
		sh(t, box, fmt.Sprintf("echo %d >/task", i))
		snaps = append(snaps, must(box.Snapshot(ctx))(t))
		sh(t, box, "echo more >>/task")
		check(t, box.Pause(ctx))
		paused = append(paused, box)
	}
	// The control, which also gives the sound host something to do.
	check(t, must(snaps[0].Fork(ctx, 1, client.Options{Host: "cut"}))(t)[0].Destroy(ctx))
	must(snaps[0].Fork(ctx, 32, client.Options{Host: "host0"}))(t)

	cut.fault.Store(new(neverAnswer))
	defer cut.fault.Store(nil)
	eventually(t, "the host has reported its problem", func() bool { return strings.Contains(strings.Join(status().Problems, ""), "store") })
	t.Logf("problems: %q", status().Problems)

	patient, cancel := context.WithTimeout(ctx, 45*time.Second)
	defer cancel()
	var all sync.WaitGroup
	for i := range tasks {
		all.Go(func() {
			if _, err := snaps[i].Fork(patient, 1); err != nil {
				t.Errorf("a fork was not decided in 45 s, beside a sound host with room: %v", err)
			}
		})
		all.Go(func() {
			if err := paused[i].Resume(patient); err != nil {
				t.Errorf("a resume was not decided in 45 s, beside a sound host with room: %v", err)
			}
		})
	}
	all.Wait()
}
