// Package programs shows on a running cluster that real programs do not notice being forked, parked or paused.
//
// Each is a script in testdata, which run.sh repeats until it is told to stop. Every round must print what an
// undisturbed one does.
package programs

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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

// A program is testdata/NAME.sh, and the Debian packages that it needs beyond the base image.
type program struct{ name, packages string }

var usual = []program{
	{"destroy", "default-jdk-headless"},
	{"go", ""},
	{"ipython", "python3-ipykernel python3-numpy"},
	{"java", "default-jdk-headless"},
	{"make", ""},
	{"node", "nodejs"},
	{"npm", "nodejs npm"},
	{"perl", ""},
	{"pip", ""},
	{"pipelines", ""},
	{"postgres", "postgresql"},
	{"psutil", "python3-psutil"},
	{"pytest", "python3-pytest"},
	{"python", ""},
	{"redis", "redis-tools"},
	{"rmtree", ""},
	{"samefile", "musl nodejs"},
	{"sqlite", ""},
	{"tmux", "tmux vim"},
	{"valgrind", "valgrind"},
}

var lessUsual = []program{
	{"agents", "openssh-client"},
	{"apt", ""},
	{"cargo", "cargo"},
	{"chromium", "chromium"},
	{"debuggers", "gdb libboost-regex1.74.0 strace"},
	{"git", ""},
	{"jupyter", "jupyter-notebook"},
	{"maven", "maven libsurefire-java junit4 default-jdk-headless"},
	{musl, ""},
	{"screen", "screen"},
	{"watchers", "inotify-tools nodejs"},
}

// musl is the one program that runs in an image of its own, which has musl and BusyBox and no glibc.
const musl = "musl"

const (
	shortCycles = 8
	// patience is for one round of a program, on a machine that is far too busy.
	patience = 5 * time.Minute
)

func TestPrograms(t *testing.T) {
	programs := usual
	if *long > 0 {
		programs = slices.Concat(usual, lessUsual)
	}
	cluster := clustertest.Start(t, "--hosts", "2", "--host-memory", "8GiB", "--host-cache", "1GiB")
	cluster.Close()
	// A capture that fails for a reason without a name is tried again, which would hide it. A long torture allows none.
	retrying := t.Log
	if *long > 0 {
		retrying = t.Error
	}
	var err error
	cluster.Client, err = client.New(cluster.URL, cluster.Key, client.WithPatience(time.Minute),
		client.WithRetryHook(func(err error) { retrying("retrying:", err) }))
	check(t, err)
	installed := install(t, cluster, programs)
	cluster.CollectMeanwhile()
	t.Run("size", func(t *testing.T) {
		t.Parallel()
		testSize(t, installed)
	})
	// Subtests run as many at once as there are cores, or as -parallel says.
	for _, p := range programs {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			installed := installed
			if p.name == musl {
				installed = importMusl(t, cluster)
			}
			undisturbed := start(t, cluster.Client, installed, p, "touch /tmp/stop")
			began := time.Now()
			want := undisturbed.finish()
			round := time.Since(began)
			if !strings.HasSuffix(want, "exit 0\n") {
				t.Fatalf("undisturbed, it printed:\n%s", want)
			}
			t.Logf("undisturbed, a round takes %v and prints %q", round.Round(time.Millisecond), want)
			t.Run("generations", func(t *testing.T) {
				testGenerations(start(t, cluster.Client, installed, p, "touch /tmp/hold"), round, want)
			})
			t.Run("torture", func(t *testing.T) { testTorture(start(t, cluster.Client, installed, p, ""), round, want) })
		})
	}
}

// testGenerations forks three generations deep: where the program says, or else in the course of one round.
func testGenerations(r *run, round time.Duration, want string) {
	script, err := os.ReadFile("testdata/" + r.name + ".sh")
	check(r, err)
	if bytes.Contains(script, []byte("\nmidway\n")) {
		sh(r, r.Box, "until [ -e /tmp/midway ]; do sleep 0.01; done")
		round = 100 * time.Millisecond
	}
	for range 3 {
		time.Sleep(rand.N(round / 4))
		check(r, r.Fork(r.Context()))
	}
	r.expect(want)
}

func testTorture(r *run, round time.Duration, want string) {
	cycles, gap := shortCycles, round/shortCycles
	if *long > 0 {
		cycles, gap = *long, 100*time.Millisecond
	}
	moves := []func(context.Context) error{r.Fork, r.Park, r.Pause}
	began := time.Now()
	for cycle := range cycles {
		time.Sleep(rand.N(gap))
		var err error
		if rand.N(3) == 0 { // the program then brings some of its memory back, and the capture finds the rest offloaded
			check(r, r.Offload(r.Context()))
			time.Sleep(rand.N(gap))
		}
		if rand.N(4) == 0 {
			err = r.Snapshot(r.Context())
		}
		if err == nil {
			err = moves[rand.N(len(moves))](r.Context())
		}
		if api.KindOf(err) == api.Uncapturable {
			r.Errorf("cycle %d: %v", cycle, err)
		} else if err != nil {
			r.Fatalf("cycle %d: %v", cycle, err)
		}
	}
	each := time.Since(began) / time.Duration(cycles)
	r.Logf("%d cycles of %v, in %d rounds", cycles, each.Round(time.Millisecond), r.expect(want))
}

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

// install returns a snapshot of the base image with the programs added. They come from this machine, so that the
// test needs no network.
func install(t *testing.T, cluster *clustertest.Cluster, programs []program) *client.Snapshot {
	box, err := cluster.Create(t.Context(), "base")
	check(t, err)
	var packages []string
	for _, p := range programs {
		packages = append(packages, strings.Fields(p.packages)...)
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

func importMusl(t *testing.T, cluster *clustertest.Cluster) *client.Snapshot {
	readArchive(t, musl, nil, "", func(archive io.Reader) error {
		_, err := cluster.ImportImage(t.Context(), musl, nil, archive)
		return err
	})
	box, err := cluster.Create(t.Context(), musl)
	check(t, err)
	snapshot, err := box.Snapshot(t.Context())
	check(t, err)
	check(t, box.Destroy(t.Context()))
	return snapshot
}

// readArchive passes to use the tar that the script NAME.sh writes.
func readArchive(t *testing.T, name string, args []string, stdin string, use func(io.Reader) error) {
	script := exec.CommandContext(t.Context(), "./"+name+".sh", args...)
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

// A run is a program at work, and the sandbox that it has got to.
type run struct {
	*testing.T
	program
	clustertest.Mover
	command string
}

func start(t *testing.T, cluster *client.Client, installed *client.Snapshot, p program, setUp string) *run {
	boxes, err := installed.Fork(t.Context(), 1, client.Options{Queue: patience})
	check(t, err)
	r := &run{T: t, program: p, Mover: clustertest.Mover{Client: cluster, Box: boxes[0]}}
	t.Cleanup(func() { check(t, r.Box.Destroy(context.Background())) })
	sh(t, r.Box, setUp)
	script := fmt.Sprintf("LONG=%d $(command -v bash || echo sh) /guest/run.sh %s", *long, p.name)
	res, err := r.Box.Exec(t.Context(), &api.ExecRequest{Script: script, Background: true}, client.Output{})
	check(t, err)
	r.command = res.Command
	return r
}

// finish waits for the program to stop, and returns all that it has printed in this sandbox and its ancestors.
func (r *run) finish() string {
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	var output strings.Builder
	res, err := r.Box.Attach(ctx, r.command, client.Output{Stdout: &output, Stderr: &output})
	// Redis's jemalloc keeps a thread waiting for a time on the wall clock. The output must be right all the same.
	stalled := res.Exit.GetStalled()
	if r.name == "redis" && strings.HasPrefix(stalled.GetReason(), "a time on the wall clock") && stalled.PauseUs > 1e6 {
		err = api.Uninterrupted(err)
	}
	if err != nil {
		r.Fatalf("%v, after:\n%s\n%s", err, &output, sh(r, r.Box, "ps -eLo pid,ppid,stat,wchan:20,args"))
	}
	return output.String()
}

// expect lets the round under way be the last, checks every round, and returns how many there were.
func (r *run) expect(want string) (rounds int) {
	sh(r, r.Box, "touch /tmp/stop; rm -f /tmp/hold")
	got := r.finish()
	if rounds = strings.Count(got, want); rounds == 0 || got != strings.Repeat(want, rounds) {
		r.Errorf("undisturbed, it printed:\n%sbut here, with those rounds as dots:\n%s", want, strings.ReplaceAll(got, want, "."))
	}
	return rounds
}
