// Package attack plays a hostile sandbox, image and caller against `forkyard up`.
// It runs in a network namespace with no way out. journal/runs/attack-review.md has the story.
package attack

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestMain(m *testing.M) {
	// Building either may need the network.
	binary, err := clustertest.Binary()
	if err == nil {
		_, _, err = image.Base(context.Background())
	}
	if err == nil {
		err = os.Setenv("FORKYARD_BINARY", binary)
	}
	if err == nil {
		jailtest.Isolate()
		err = netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}})
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
	m.Run()
}

// patience is how long anything may take before it counts as hung.
const patience = 90 * time.Second

type attack func(*testing.T, *clustertest.Cluster)

// runAll runs attacks side by side on one host, whose daemon must outlive them.
func runAll(t *testing.T, groups ...map[string]attack) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "4GiB")
	daemon := c.Part("host0", "daemon")
	t.Cleanup(func() {
		if !clustertest.Alive(daemon) {
			t.Error("the daemon has died")
		}
	})
	for _, group := range groups {
		for name, run := range group {
			t.Run(name, func(t *testing.T) { t.Parallel(); run(t, c) })
		}
	}
}

func TestHostileSandboxes(t *testing.T) {
	t.Parallel()
	runAll(t, confinement, deputies, greed, callers)
}

func TestHostileSandboxesOnOlderKernels(t *testing.T) {
	t.Setenv("FORKYARD_MAP_LAYERS", "1")
	runAll(t, confinement)
}

func soon(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// must is used as must(f())(t), since a call's results cannot share an argument list.
func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		check(t, err)
		return value
	}
}

func wantKind(t testing.TB, err error, kind api.Failure_Kind) {
	t.Helper()
	if api.KindOf(err) != kind {
		t.Errorf("got %v (%.300v), want %v", api.KindOf(err), err, kind)
	}
}

// create returns a sandbox that has the named files of testdata in its root.
func create(t testing.TB, c *clustertest.Cluster, spec *api.Spec, files ...string) *client.Sandbox {
	t.Helper()
	box := must(c.Create(soon(t), image.BaseName, client.Options{Spec: spec, Queue: patience}))(t)
	t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		check(t, box.Destroy(ctx))
	})
	for _, name := range files {
		check(t, box.Write(soon(t), "/"+name, must(os.ReadFile("testdata/"+name))(t)))
	}
	return box
}

// sh returns the output of a script that must succeed.
func sh(t testing.TB, box *client.Sandbox, script string) string {
	t.Helper()
	res := must(box.Run(soon(t), script))(t)
	if res.Exit.Code != 0 {
		t.Fatalf("%.60q exits with %d: %s%s", script, res.Exit.Code, res.Stdout, res.Stderr)
	}
	return strings.TrimSpace(string(res.Stdout))
}

func wantOutput(t testing.TB, box *client.Sandbox, script, want string) {
	t.Helper()
	if got := sh(t, box, script); got != want {
		t.Errorf("%.60q gives %q, want %q", script, got, want)
	}
}

// launch starts a command in the background, and waits until it has made /ready.
func launch(t testing.TB, box *client.Sandbox, command string) {
	t.Helper()
	sh(t, box, command+" >/log 2>&1 &\nuntil [ -e /ready ]; do kill -0 $! || { cat /log; exit 1; }; sleep 0.05; done")
}

// pauseBeside pauses box in one batch with an innocent sandbox, which must be saved, and returns box's outcome.
func pauseBeside(t *testing.T, c *clustertest.Cluster, box *client.Sandbox) (err error) {
	t.Helper()
	innocent := create(t, c, nil)
	outcomes, batchErr := c.Pause(soon(t), client.Batch{Sandboxes: []*client.Sandbox{box, innocent}})
	if state := must(innocent.Get(soon(t)))(t).State; state != api.Sandbox_PAUSED {
		t.Fatalf("its neighbour is %v after a pause: %v", state, batchErr)
	}
	for _, outcome := range outcomes {
		if outcome.Id == box.ID && outcome.Failure == nil {
			return nil
		}
	}
	return batchErr
}

var quiet = client.Output{Stdout: io.Discard, Stderr: io.Discard}

func seconds(n time.Duration) *durationpb.Duration { return durationpb.New(n * time.Second) }

func eventually(t testing.TB, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it did not happen in time")
		}
	}
}

// flagOf returns a flag that `up` gave to a role.
func flagOf(t *testing.T, c *clustertest.Cluster, role, flag string) string {
	t.Helper()
	args := strings.Split(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", c.PID(role))))(t)), "\x00")
	for i, arg := range args {
		if arg == flag {
			return args[i+1]
		}
	}
	t.Fatalf("%s has no %s in %q", role, flag, args)
	return ""
}
