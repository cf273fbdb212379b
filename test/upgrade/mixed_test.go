package upgrade

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/test/clustertest"
)

// Each move takes a counter from the host of one build to that of the other, while both janitors collect.
func TestOldAndNewRolesWorkTogether(t *testing.T) {
	m := startMixed(t)
	t.Run("moves", func(t *testing.T) {
		for name, yard := range map[string]*client.Client{"new gateway": m.Client, "old gateway": m.old} {
			for _, host := range []string{"host0", "host1"} {
				t.Run(fmt.Sprintf("%s, from %s", name, host), func(t *testing.T) {
					t.Parallel()
					mover := &clustertest.Mover{Client: yard, Box: startCounter(t, yard, host)}
					for i, move := range []func(context.Context) error{
						mover.Fork, mover.Park, mover.Pause, mover.Offload, mover.Pause, mover.Fork, mover.Snapshot, mover.Fork, mover.Pause,
					} {
						check(t, move(t.Context()))
						expectCount(t, mover.Box, i+1)
						_, err := yard.Collect(t.Context())
						check(t, err)
					}
					check(t, mover.Box.Destroy(t.Context()))
				})
			}
		}
	})

	t.Run("command", func(t *testing.T) { testThisCommand(t, m) })

	// A rollback to the other build's snapshot, and then a failover from the old host to the new.
	parent := startCounter(t, m.old, "host0")
	expectCount(t, parent, 1)
	snapshot, err := parent.Snapshot(t.Context())
	check(t, err)
	box := forkOne(t, m.Snapshot(snapshot.ID), client.Options{Host: "host1"})
	expectCount(t, box, 2)
	check(t, box.Rollback(t.Context(), snapshot))
	expectCount(t, box, 2)
	m.host.quit()
	if _, err := box.Run(t.Context(), "true"); api.KindOf(err) != api.SandboxLost {
		t.Fatalf("a call to a sandbox of the dead host gave %v", err)
	}
	check(t, box.Resume(t.Context(), client.Options{Queue: patience}))
	expectCount(t, box, 2)

	expectWhole(t, m.old)
	expectWhole(t, m.Client)
	expectLevel(t, m.Cluster, level.Oldest)
}

func testThisCommand(t *testing.T, m *mixed) {
	for _, url := range []string{m.URL, "http://" + m.gateway.address} {
		runCommands(t, buildOf(t, thisBuild), slices.Concat(m.Env, []string{"FORKYARD_URL=" + url}), "--host host1")
	}
}
