package fds_test

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/lazyfstest"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// The tests run in whole sandboxes: much of what can go wrong comes from the overlay and the id mapping.

func TestMain(m *testing.M) { lazyfstest.Main(m) }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A yard starts sandboxes from the base image, with testdata in /guest.
type yard struct {
	runtime *sandbox.Runtime
	spec    *api.Spec
	root    snapshot.Root
}

func newYard(t testing.TB) *yard {
	env := lazyfstest.Start(t)
	path, spec, err := image.Base(t.Context())
	check(t, err)
	archive, err := os.Open(path)
	check(t, err)
	defer archive.Close()
	y := &yard{spec: spec}
	y.root, err = image.Import(t.Context(), archive, env.Sink)
	check(t, err)
	y.runtime, err = sandbox.NewRuntime(t.Context(), sandbox.Config{
		Dir: t.TempDir(), Ceiling: jailtest.Ceiling(t, 6<<30), Files: env.Files, Chunks: env.Chunks, Scratch: env.Scratch})
	check(t, err)
	t.Cleanup(func() { check(t, y.runtime.Close()) })
	b := y.start(t, y.root)
	b.install("tar -C testdata --transform 's,^,guest/,' -c .")
	y.root = b.snapshot()
	return y
}

type box struct {
	*sandbox.Sandbox
	yard *yard
	t    testing.TB
}

func (y *yard) start(t testing.TB, root snapshot.Root) box {
	t.Helper()
	s, err := y.runtime.Start(t.Context(), root, sandbox.Options{Spec: y.spec, Child: true})
	check(t, err)
	t.Cleanup(s.Destroy)
	return box{s, y, t}
}

// install unpacks the archive that a script writes on this machine.
func (b box) install(script string) {
	b.t.Helper()
	archive, err := exec.Command("bash", "-c", script).Output()
	check(b.t, err)
	const most = 8 << 20
	for at := 0; at < len(archive); at += most {
		piece := archive[at:min(at+most, len(archive))]
		check(b.t, b.Files().WriteFile(b.t.Context(), &api.WriteFileRequest{Path: "/tmp/archive", Data: piece, Offset: uint64(at), Keep: true}))
	}
	b.sh("tar -C / --skip-old-files --keep-directory-symlink -xf /tmp/archive; rm /tmp/archive")
}

func (b box) snapshot() snapshot.Root {
	b.t.Helper()
	c, err := b.Snapshot(b.t.Context())
	check(b.t, err)
	b.t.Cleanup(c.Release)
	return c.Root
}

func (b box) fork() box {
	b.t.Helper()
	return b.yard.start(b.t, b.snapshot())
}

// descendant returns a grandchild, whose parent was parked and woken on the way.
func (b box) descendant() box {
	b.t.Helper()
	child := b.fork()
	check(b.t, child.Park(b.t.Context()))
	check(b.t, child.Wake(b.t.Context()))
	defer child.Destroy()
	return child.fork()
}

// output gathers a command's events.
type output struct {
	strings.Builder
	command string
	code    int32
	exit    *api.Exit
}

func (o *output) take(e *api.ExecEvent) error {
	o.Write(e.GetStdout())
	o.Write(e.GetStderr())
	if started := e.GetStarted(); started != nil {
		o.command = started.Command
	}
	o.code = e.GetExit().GetCode()
	if e.GetExit() != nil {
		o.exit = e.GetExit()
	}
	return nil
}

// patience ends a test that hangs. On an emulated machine one case takes minutes to set itself up.
var patience = jailtest.Patience(time.Minute)

func (b box) exec(req *api.ExecRequest) *output {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.t.Context(), patience)
	defer cancel()
	o := &output{}
	if err := b.Commands().Exec(ctx, req, o.take); err != nil || o.code != 0 {
		b.t.Fatalf("%s: exit %d, %v\n%s", req.Script, o.code, err, o)
	}
	return o
}

func (b box) sh(script string) string {
	b.t.Helper()
	return strings.TrimSpace(b.exec(&api.ExecRequest{Script: "set -e\n" + script}).String())
}

func (b box) background(script string) (command string) {
	b.t.Helper()
	return b.exec(&api.ExecRequest{Script: script, Background: true}).command
}

// await waits until a shell condition holds.
func (b box) await(condition string) {
	b.t.Helper()
	b.sh("until " + condition + "; do sleep 0.01; done")
}

// wait returns all that a command has written, once it has ended.
func (b box) wait(command string) string {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.t.Context(), patience)
	defer cancel()
	o := &output{}
	if err := b.Commands().Attach(ctx, &api.AttachRequest{Command: command}, o.take); err != nil {
		b.t.Fatalf("%v\n%s", err, o)
	}
	b.t.Logf("the command ended: %v", o.exit)
	return strings.TrimSpace(o.String())
}
