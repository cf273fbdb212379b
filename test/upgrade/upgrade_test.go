// Package upgrade runs the last two releases beside this build, and earlier ones before it, on one cluster. scripts/released.sh
// builds them from the history.
package upgrade

import (
	"bytes"
	"cmp"
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/test/clustertest"
)

// These commits made levels 1 to 4. Only the last two, 0.2.0 and 0.3.0, run beside this build.
const levelOneBuild, levelTwoBuild, levelThreeBuild, release = "4cffd5c6", "afa1f0ce", "7865d2df", "8c5bf625"

// levelAfter returns the level of a cluster that a commit has made, once this build has started in it.
func levelAfter(commit string) level.Level {
	if commit == release {
		return level.Four
	}
	return level.Oldest
}

// patience is for a machine that is far too busy.
const patience = 5 * time.Minute

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// treeOf returns a directory with a commit's source, and its bin/forkyard.
func treeOf(t testing.TB, commit string) string {
	t.Helper()
	var complaints bytes.Buffer
	script := exec.CommandContext(t.Context(), filepath.Join(clustertest.Checkout(), "scripts/released.sh"), commit)
	script.Stderr = &complaints
	out, err := script.Output()
	if err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, &complaints)
	}
	return strings.TrimSpace(string(out))
}

func buildOf(t testing.TB, commit string) string {
	t.Helper()
	if commit == thisBuild {
		binary, err := clustertest.Binary()
		check(t, err)
		return binary
	}
	return filepath.Join(treeOf(t, commit), "bin/forkyard")
}

// startAs starts a new cluster of a commit's build. Its client accepts interruptions, as restarts make them: results are what count.
func startAs(t *testing.T, commit string, flags ...string) *clustertest.Cluster {
	t.Helper()
	// The gateway keeps its address. Otherwise each restart would leave one listed that holds up raise-level.
	flags = append(flags, "--listen", roleAddress(t), "--host-memory", "4GiB", "--host-cache", "1GiB")
	return clustertest.StartBuild(t, buildOf(t, commit), flags...).AcceptInterrupted()
}

// thisBuild stands for the binary under test.
const thisBuild = ""

// restartAs stops a cluster, which pauses its sandboxes, and starts it again with a binary.
func restartAs(c *clustertest.Cluster, build string) {
	c.Stop()
	c.Build = build
	c.Start()
}

// cli runs this build's command, and returns what it printed.
func cli(t testing.TB, c *clustertest.Cluster, args ...string) (string, error) {
	out, err := c.Command(t.Context(), args...).CombinedOutput()
	return string(out), err
}

func expectLevel(t testing.TB, c *clustertest.Cluster, want level.Level) {
	t.Helper()
	status, err := c.Status(t.Context(), true)
	check(t, err)
	if level.Level(status.Level) != want {
		t.Fatalf("the cluster is at level %d, not %d", status.Level, want)
	}
}

func raise(t testing.TB, c *clustertest.Cluster, flags ...string) {
	t.Helper()
	if out, err := cli(t, c, append([]string{"raise-level"}, flags...)...); err != nil {
		t.Fatalf("raise-level: %v\n%s", err, out)
	}
	expectLevel(t, c, level.Top)
}

func sh(t testing.TB, box *client.Sandbox, script string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	res, err := box.Run(ctx, "set -e; "+script)
	check(t, err)
	if res.Exit.Code != 0 {
		t.Fatalf("%s: exit %d\n%s", script, res.Exit.Code, res.Stderr)
	}
	return string(res.Stdout)
}

func forkOne(t testing.TB, snapshot *client.Snapshot, o client.Options) *client.Sandbox {
	t.Helper()
	o.Queue = cmp.Or(o.Queue, patience)
	children, err := snapshot.Fork(t.Context(), 1, o)
	check(t, err)
	return children[0]
}

// await fails the test unless done comes to hold.
func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s has not happened in %v", what, patience)
		}
	}
}

// expectWhole collects and compacts, and then reads all that is stored.
func expectWhole(t testing.TB, yard *client.Client) {
	t.Helper()
	_, err := yard.Collect(t.Context())
	check(t, err)
	res, err := client.Call(t.Context(), yard, yard.Yard.Fsck, new(api.FsckRequest))
	check(t, err)
	if len(res.Missing)+len(res.Damaged) > 0 {
		t.Fatalf("fsck finds %q missing and %q damaged", res.Missing, res.Damaged)
	}
}
