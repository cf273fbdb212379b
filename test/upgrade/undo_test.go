package upgrade

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
	"github.com/forkyard/forkyard/test/clustertest"
)

// useEverything makes the calls that can store a field which an earlier release lacks. Add one for each new field.
// It leaves box paused, with a command that has yet to end, and restarts the cluster.
func useEverything(t *testing.T, c *clustertest.Cluster, box *client.Sandbox) {
	ctx := t.Context()
	useDocker(t, c)
	useContainers(t, c)
	useTheOutside(t, c)
	named, err := c.Create(ctx, "base", client.Options{Spec: &api.Spec{RunOptions: &api.RunOptions{Hostname: "named"}}, Queue: patience})
	if err == nil {
		check(t, named.Pause(ctx))
	} else if !strings.Contains(err.Error(), "raise-level") {
		t.Fatal(err)
	}
	sh(t, box, "head -c 8M /dev/urandom >/large; echo out; echo err >&2")
	sh(t, box, `rm -f /filled*; python3 -c '
import os, signal
os.fork(); own = os.urandom(8 << 20); open(f"/filled{os.getpid()}", "w"); signal.pause()' >/dev/null 2>&1 &
until [ $(ls / | grep -c ^filled) = 2 ]; do sleep 0.01; done`)
	bound := new(patience.Microseconds())
	_, err = box.Exec(ctx, &api.ExecRequest{Target: &api.Target{Key: client.NewKey()}, Script: "sleep 0.1", MaxLostUs: bound}, client.Output{})
	check(t, err)
	reading, err := box.Exec(ctx, &api.ExecRequest{Script: "read", Background: true, KeepStdin: true, MaxLostUs: bound}, client.Output{})
	check(t, err)
	_, err = client.Call(ctx, c.Client, c.Guest.Input, &api.InputRequest{Target: box.Target(), Command: reading.Command, DelayedUs: 1})
	check(t, err)
	snapshot, err := box.Snapshot(ctx, client.Options{Labels: map[string]string{"kept": "1"}, TTL: time.Hour})
	check(t, err)
	children, err := snapshot.Fork(ctx, 3, client.Options{TTL: time.Hour, Queue: patience})
	check(t, err)
	check(t, children[0].Rollback(ctx, snapshot))
	check(t, children[1].Park(ctx))
	sh(t, children[1], "true")
	check(t, children[2].PauseAndHold(ctx))
	_, err = c.Hold(ctx, client.Batch{Labels: map[string]string{"kept": "nothing"}})
	check(t, err)
	_, err = c.Pause(ctx, client.Batch{Sandboxes: append(children[:2], box)})
	check(t, err)
	restartAs(c, thisBuild) // a host that stops leaves its name
}

// useTheOutside leaves a snapshot of a program that has a connection to the outside.
func useTheOutside(t *testing.T, c *clustertest.Cluster) {
	box, err := c.Create(t.Context(), "base", client.Options{Spec: &api.Spec{Network: &api.Network{Allow: []string{jailtest.ServerAddr}}}, Queue: patience})
	check(t, err)
	sh(t, box, "exec 3<>/dev/tcp/"+jailtest.ServerAddr+"/7 && echo >&3 && read <&3 && { sleep 1h &>/dev/null & }")
	snapshot, err := box.Snapshot(t.Context())
	check(t, err)
	if len(snapshot.Info.OutsideConnections) == 0 {
		t.Error("the snapshot has no outside connection")
	}
	check(t, box.Destroy(t.Context()))
}

// useContainers leaves a paused sandbox in which a container has ended, if the cluster's level allows that.
func useContainers(t *testing.T, c *clustertest.Cluster) {
	file := filepath.Join(t.TempDir(), "compose.yaml")
	check(t, os.WriteFile(file, []byte("services: {job: {image: base, command: 'true'}, main: {image: base, healthcheck: {test: 'true', interval: 1s}, depends_on: {job: {condition: service_completed_successfully}}}}"), 0o600))
	box, err := c.CreateCompose(t.Context(), []string{file}, client.Options{Queue: patience})
	if api.KindOf(err) == api.Invalid && strings.Contains(err.Error(), "raise-level") {
		return
	}
	check(t, err)
	check(t, box.Pause(t.Context()))
}

func TestAnUpgradeCanBeUndoneUntilTheLevelIsRaised(t *testing.T) { testUndo(t, release) }

func TestAnUpgradeFromLevelThreeCanBeUndone(t *testing.T) { testUndo(t, levelThreeBuild) }

func testUndo(t *testing.T, commit string) {
	if ranIsolated(t, commit) {
		return
	}
	jailtest.StartOutside(t)
	c := startAs(t, commit, "--hosts", "1")
	box := startCounter(t, c.Client, "")
	count := 0
	resume := func() {
		t.Helper()
		box, count = c.Sandbox(box.ID), count+1
		check(t, box.Resume(t.Context(), client.Options{Queue: patience}))
		expectCount(t, box, count)
	}

	restartAs(c, thisBuild)
	expectLevel(t, c, levelAfter(commit))
	resume()
	useEverything(t, c, box)
	expectFormatsOf(t, c, levelAfter(commit))
	// The same search must find what level 3 added, in a record and in a save, or it has proved nothing.
	found := storedBeyond(t, c, level.Two)
	for _, field := range []string{"forkyard.ledger.v1.Sandbox.undone_until", "forkyard.sandbox.CommandState.turns"} {
		if !slices.Contains(found, field) {
			t.Errorf("%s is not among the fields that level 2 lacks: %v", field, found)
		}
	}

	restartAs(c, buildOf(t, commit))
	resume()
	expectWhole(t, c.Client)

	restartAs(c, thisBuild)
	raise(t, c)
	awaitTopLevel(t, c)
	resume()
	useEverything(t, c, box)
	added := storedBeyond(t, c, levelAfter(commit))
	t.Logf("level %d has added %v", level.Top, added)
	for _, what := range []string{"forkyard.ledger.v1.Snapshot.outside_connections", "the key fy/departed/"} {
		if !slices.Contains(added, what) {
			t.Errorf("no call has stored %s", what)
		}
	}
	resume()
	expectWhole(t, c.Client)
}
