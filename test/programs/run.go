// Package programs shows on a running cluster that real programs do not notice being forked, parked or paused.
//
// Each is a script in testdata, which run.sh repeats until it is told to stop. Every round must print what an
// undisturbed one does.
package programs

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

var (
	long   = flag.Int("long", 0, "torture each program for this many cycles, and add the less usual programs")
	packed = flag.String("packed", "", "a directory with what pack.sh and musl.sh wrote on another machine, as pack.tar and musl.tar")
)

// patience is for one round of a program, on a machine that is far too busy.
const patience = 5 * time.Minute

// A Program is testdata/SCRIPT.sh, and the Debian packages that it needs beyond the base image.
type Program struct{ Script, Packages string }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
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

// Install returns a snapshot of the base image with the programs added. They come from this machine, so that the
// test needs no network.
func Install(t testing.TB, cluster *clustertest.Cluster, programs []Program) *client.Snapshot {
	box, err := cluster.Create(t.Context(), "base")
	check(t, err)
	var packages []string
	for _, p := range programs {
		packages = append(packages, strings.Fields(p.Packages)...)
	}
	there := sh(t, box, `dpkg-query -Wf '${Package}\n'`)
	readArchive(t, "pack", packages, there, func(archive io.Reader) error {
		return box.Upload(t.Context(), "/archive", archive, 0)
	})
	sh(t, box, "tar -C / -xif /archive --skip-old-files --keep-directory-symlink --no-same-owner; rm /archive; ldconfig")
	snapshot, err := box.Snapshot(t.Context())
	check(t, err)
	check(t, box.Destroy(t.Context()))
	return snapshot
}

// readArchive passes to use the tar that the script NAME.sh writes.
func readArchive(t testing.TB, name string, args []string, stdin string, use func(io.Reader) error) {
	script := exec.CommandContext(t.Context(), "./"+name+".sh", args...)
	script.Dir = filepath.Join(clustertest.Checkout(), "test/programs")
	if *packed != "" {
		script = exec.CommandContext(t.Context(), "cat", filepath.Join(*packed, name+".tar"))
	}
	script.Stdin = strings.NewReader(stdin)
	script.Stderr = os.Stderr
	archive, err := script.StdoutPipe()
	check(t, err)
	check(t, script.Start())
	check(t, use(archive))
	check(t, script.Wait())
}

// A Run is a program at work, and the sandbox that it has got to.
type Run struct {
	*testing.T
	Program
	clustertest.Mover
	// Command is the id of the command that runs it.
	Command string
}

// Start forks installed, runs the script setUp there, and then starts p. The sandbox is destroyed when the test ends.
func Start(t *testing.T, cluster *client.Client, installed *client.Snapshot, p Program, setUp string) *Run {
	boxes, err := installed.Fork(t.Context(), 1, client.Options{Queue: patience})
	check(t, err)
	r := &Run{T: t, Program: p, Mover: clustertest.Mover{Client: cluster, Box: boxes[0]}}
	t.Cleanup(func() { check(t, r.Box.Destroy(context.Background())) })
	sh(t, r.Box, setUp)
	script := fmt.Sprintf("LONG=%d $(command -v bash || echo sh) /guest/run.sh %s", *long, p.Script)
	res, err := r.Box.Exec(t.Context(), &api.ExecRequest{Script: script, Background: true}, client.Output{})
	check(t, err)
	r.Command = res.Command
	return r
}

// Finish waits for the program to stop, and returns all that it has printed in this sandbox and its ancestors.
func (r *Run) Finish() string {
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	var output strings.Builder
	res, err := r.Box.Attach(ctx, r.Command, client.Output{Stdout: &output, Stderr: &output})
	// Redis's jemalloc keeps a thread waiting for a time on the wall clock. The output must be right all the same.
	stalled := res.Exit.GetStalled()
	if r.Script == "redis" && strings.HasPrefix(stalled.GetReason(), "a time on the wall clock") && stalled.PauseUs > 1e6 {
		err = api.Uninterrupted(err)
	}
	if err != nil {
		r.Fatalf("%v, after:\n%s\n%s", err, &output, sh(r, r.Box, "ps -eLo pid,ppid,stat,wchan:20,args"))
	}
	return output.String()
}

// Expect lets the round under way be the last, checks every round, and returns how many there were.
func (r *Run) Expect(want string) (rounds int) {
	sh(r, r.Box, "touch /tmp/stop; rm -f /tmp/hold")
	got := r.Finish()
	if rounds = strings.Count(got, want); rounds == 0 || got != strings.Repeat(want, rounds) {
		r.Errorf("undisturbed, it printed:\n%sbut here, with those rounds as dots:\n%s", want, strings.ReplaceAll(got, want, "."))
	}
	return rounds
}

// AwaitMidway waits until the program is in the state that it says is worth forking in. It reports false if it has none.
func (r *Run) AwaitMidway() bool {
	script, err := os.ReadFile(filepath.Join(clustertest.Checkout(), "test/programs/testdata", r.Script+".sh"))
	check(r, err)
	has := strings.Contains(string(script), "\nmidway\n")
	if has {
		sh(r, r.Box, "until [ -e /tmp/midway ]; do sleep 0.01; done")
	}
	return has
}
