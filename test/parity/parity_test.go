// Package parity shows that the test suites of real projects give the same results in a sandbox as in a container.
//
// Each project's suite runs three ways on the same files: under runc, in a sandbox that is left alone, and in one that is
// forked, parked or paused every second. Any test whose result differs from the container's fails the check, unless
// testdata/differences.txt expects it to, for a bug that is open.
package parity

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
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
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/test/clustertest"
)

var (
	// Off, as it takes too long for CI. It finds differences that the short form misses; `make parity` turns it on after a change to
	// capture or restore. journal/parity.md has what it found.
	long   = flag.Bool("long", false, "run every project, and all of its tests")
	every  = flag.Duration("every", time.Second, "how long a suite runs between two moves")
	packed = flag.String("packed", "", "what pack.sh wrote on another machine")
)

// A project is testdata/projects/NAME.sh.
type project struct {
	name string
	// The container must pass at least this many tests, or else the suite has not really run. A project without a figure
	// for the short form is left out of it.
	leastShort, leastLong int
}

var projects = []project{
	{"commons-io", 100, 3400},
	{"commons-net", 0, 380},
	{"cpython", 0, 7000},
	{"fastify", 0, 1900},
	{"pexpect", 0, 240},
	{"psutil", 0, 450},
	{"requests", 0, 570},
	{"sonic-boom", 0, 55},
	{"tar-fs", 12, 12},
	{"tornado", 150, 1100},
	{"watchdog", 0, 160},
}

func (p project) least() int {
	if *long {
		return p.leastLong
	}
	return p.leastShort
}

func (p project) script() string {
	return fmt.Sprintf("cd /projects/%s && LONG=%t bash /guest/project.sh run %[1]s >/log 2>&1", p.name, *long)
}

// A way is how a sandbox is treated while it runs a suite.
type way string

const (
	alone    way = "alone"
	captured way = "captured"
)

// patience is for one suite, on a machine that is far too busy.
const patience = 30 * time.Minute

func TestParity(t *testing.T) {
	chosen := slices.DeleteFunc(slices.Clone(projects), func(p project) bool { return p.least() == 0 })
	cluster := clustertest.Start(t, "--hosts", "2", "--host-memory", "8GiB", "--host-cache", "1GiB")
	root, installed := install(t, cluster, chosen)
	cluster.CollectMeanwhile()
	known := readDifferences(t)
	for _, p := range chosen {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			want := runInContainer(t, root, p)
			if want.count(passed) < p.least() {
				t.Fatalf("the container passed fewer than %d tests:\n%s", p.least(), want.log)
			}
			for _, way := range []way{alone, captured} {
				t.Run(string(way), func(t *testing.T) {
					got := runInSandbox(t, cluster, installed, p, way)
					compare(t, want, got, known.of(p.name, way))
				})
			}
		})
	}
}

func compare(t *testing.T, want, got report, expected differences) {
	shown := map[*difference]bool{}
	all := maps.Clone(want.tests)
	maps.Copy(all, got.tests)
	for _, test := range slices.Sorted(maps.Keys(all)) {
		want, got := want.tests[test], got.tests[test]
		if want.status == got.status {
			continue
		}
		difference := fmt.Sprintf("%s: %v in the container, and %v here", test, want.status, got.status)
		if d := expected.find(test); d != nil {
			shown[d] = true
			t.Logf("%s shows: %s (%s)", d.bug, difference, d.reason)
		} else {
			t.Errorf("%s\n%.1500s%.1500s", difference, want.detail, got.detail)
		}
	}
	for _, d := range expected {
		switch {
		case shown[d] || !*long:
		case d.always:
			t.Errorf("%s: %s no longer differs; if the bug is fixed, remove its line", d.bug, d.tests)
		default:
			t.Logf("%s did not show this time: %s", d.bug, d.tests)
		}
	}
	if t.Failed() {
		t.Logf("its output ended with:\n%s", got.log)
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// host runs a command on this machine.
func host(t *testing.T, name string, args ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if output, err := exec.CommandContext(ctx, name, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", name, err, output)
	}
}

// guest runs a script in a sandbox.
func guest(t *testing.T, box *client.Sandbox, script string) []byte {
	t.Helper()
	res, err := box.Run(t.Context(), script)
	check(t, err)
	if res.Exit.Code != 0 {
		t.Fatalf("%s: exit %d\n%s", script, res.Exit.Code, res.Stderr)
	}
	return res.Stdout
}

// install adds the projects to the base image. It returns the same files as a directory and as a snapshot.
func install(t *testing.T, cluster *clustertest.Cluster, chosen []project) (string, *client.Snapshot) {
	const unpack = "tar -xif %s -C %s --skip-old-files --keep-directory-symlink --no-same-owner"
	box, err := cluster.Create(t.Context(), image.BaseName)
	check(t, err)
	archive := *packed
	if archive == "" {
		archive = pack(t, chosen, guest(t, box, `dpkg-query -Wf '${Package}\n'`))
	}
	file, err := os.Open(archive)
	check(t, err)
	defer file.Close()
	check(t, box.Upload(t.Context(), "/archive", file, 0))
	guest(t, box, fmt.Sprintf(unpack+" && rm /archive && ldconfig", "/archive", "/"))
	snapshot, err := box.Snapshot(t.Context())
	check(t, err)
	check(t, box.Destroy(t.Context()))

	base, _, err := image.Base(t.Context())
	check(t, err)
	root := t.TempDir()
	host(t, "tar", "-xf", base, "-C", root, "--xattrs", "--numeric-owner")
	host(t, "sh", "-c", fmt.Sprintf(unpack, `"$0"`, `"$1"`), archive, root)
	host(t, "chroot", root, "ldconfig")
	return root, snapshot
}

func pack(t *testing.T, chosen []project, alreadyThere []byte) string {
	archive, err := os.Create(filepath.Join(t.TempDir(), "archive"))
	check(t, err)
	script := exec.CommandContext(t.Context(), "./pack.sh")
	for _, p := range chosen {
		script.Args = append(script.Args, p.name)
	}
	script.Stdin = bytes.NewReader(alreadyThere)
	script.Stdout = archive
	script.Stderr = os.Stderr
	check(t, script.Run())
	check(t, archive.Close())
	return archive.Name()
}

func runInContainer(t *testing.T, root string, p project) report {
	dir := t.TempDir()
	began := time.Now()
	// The outer shell stands in for Docker's init, and reaps orphans.
	host(t, "unshare", "--mount", "--net", "./container.sh", root, dir, "bash", "-c", "("+p.script()+"); true")
	r := readReport(t, filepath.Join(dir, "upper"))
	t.Logf("in the container: %v, in %v", r, time.Since(began).Round(time.Second))
	return r
}

func runInSandbox(t *testing.T, cluster *clustertest.Cluster, installed *client.Snapshot, p project, way way) report {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	boxes, err := installed.Fork(ctx, 1, client.Options{Queue: patience})
	check(t, err)
	m := &clustertest.Mover{Client: cluster.Client, Box: boxes[0]}
	defer func() { check(t, m.Box.Destroy(t.Context())) }()
	began := time.Now()
	started, err := m.Box.Exec(ctx, &api.ExecRequest{Script: p.script() + "; touch /ended", Background: true}, client.Output{})
	check(t, err)
	moves := 0
	if way == captured {
		moves = moveUntilEnded(ctx, t, m)
	} else {
		_, err = m.Box.Attach(ctx, started.Command, client.Output{})
		check(t, err)
	}
	took := time.Since(began)

	dir := t.TempDir()
	unpack := exec.CommandContext(ctx, "tar", "-xC", dir)
	unpack.Stdin = bytes.NewReader(guest(t, m.Box, "tar -cC / results log"))
	check(t, unpack.Run())
	r := readReport(t, dir)
	t.Logf("%v, in %v and %d moves", r, took.Round(time.Second), moves)
	return r
}

// moveUntilEnded lets the suite run between two moves, and returns how many it made. The first comes
// sooner, so that a short suite has one too.
func moveUntilEnded(ctx context.Context, t *testing.T, m *clustertest.Mover) (count int) {
	moves := []func(context.Context) error{m.Fork, m.Park, m.Pause}
	for gap := rand.N(200 * time.Millisecond); ; gap = *every {
		time.Sleep(gap)
		if strings.TrimSpace(string(guest(t, m.Box, "ls /ended 2>/dev/null || true"))) != "" {
			return count
		}
		if ctx.Err() != nil {
			t.Fatalf("it has not ended:\n%s", guest(t, m.Box, "ps -eLo pid,ppid,stat,wchan:20,args; tail -c 1000 /log"))
		}
		count++
		if err := moves[rand.N(len(moves))](t.Context()); api.KindOf(err) == api.Uncapturable {
			t.Errorf("move %d: %v", count, err)
		} else if err != nil {
			t.Fatalf("move %d: %v", count, err)
		}
	}
}
