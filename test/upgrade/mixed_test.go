package upgrade

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/cpuclass"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestOldAndNewRolesWorkTogether(t *testing.T) { testMixed(t, release) }

func TestRolesOfLevelThreeWorkWithNewOnes(t *testing.T) { testMixed(t, levelThreeBuild) }

// Each move takes a counter from the host of one build to that of the other, while both janitors collect.
func testMixed(t *testing.T, commit string) {
	m := startMixed(t, commit)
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
	t.Run("placement", func(t *testing.T) { testPlacement(t, m) })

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
	expectLevel(t, m.Cluster, levelAfter(commit))
	expectFormatsOf(t, m.Cluster, levelAfter(commit))
}

// No cluster has both a save of the top level and a host of the last release, so this only marks a snapshot as one, and then as one for no host.
func testPlacement(t *testing.T, m *mixed) {
	box := startCounter(t, m.Client, "host1")
	snapshot, err := box.Snapshot(t.Context())
	check(t, err)
	check(t, box.Destroy(t.Context()))
	records := ledgerOf(t, m.Cluster)
	mark := func(needs func(string) string) {
		await(t, "a commit", func() bool { // the snapshot may be being compacted
			record, err := records.GetSnapshot(t.Context(), snapshot.ID)
			check(t, err)
			record.Needs = needs(record.Needs)
			return records.CommitEach(t.Context(), []ledger.Commit{{Put: []ledger.Record{record}}})[0] == nil
		})
	}
	mark(func(needs string) string { return cpuclass.WithLevel(needs, level.Top) })
	for yard, name := range map[*client.Client]string{m.Client: fmt.Sprint("formats of level ", level.Top), m.old: "features that this version does not know"} {
		_, err := yard.Snapshot(snapshot.ID).Fork(t.Context(), 1, client.Options{Host: "host1"})
		if api.KindOf(err) != api.Incompatible || !strings.Contains(err.Error(), name) {
			t.Errorf("a fork on the old host gave %v", err)
		}
		for range 3 {
			child := forkOne(t, yard.Snapshot(snapshot.ID), client.Options{})
			if expectCount(t, child, 1); child.Host() != "host0" {
				t.Errorf("a child went to %s", child.Host())
			}
			check(t, child.Destroy(t.Context()))
		}
	}
	mark(func(needs string) string { return "otherkernel" + needs[strings.Index(needs, "-"):] })
	if _, err := snapshot.Fork(t.Context(), 1); api.KindOf(err) != api.Incompatible {
		t.Errorf("a fork for another kernel gave %v", err)
	}
	child := forkOne(t, snapshot, client.Options{Host: "host0", OrFilesOnly: true})
	sh(t, child, "test -e /counter.py")
	check(t, child.Destroy(t.Context()))
}

func testThisCommand(t *testing.T, m *mixed) {
	for _, url := range []string{m.URL, "http://" + m.gateway.address} {
		runCommands(t, buildOf(t, thisBuild), slices.Concat(m.Env, []string{"FORKYARD_URL=" + url}), "--host host1")
	}
}
