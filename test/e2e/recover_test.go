package e2e

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/proctest"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestRecover(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, "--hosts", "2", "--host-memory", "1GiB", "--host-lease", "5m"), t.Context()
	replay := client.Recovery{Replay: true}
	create := func(t *testing.T) *client.Sandbox {
		return must(c.Create(ctx, "base", client.Options{Host: "host0"}))(t)
	}

	t.Run("ReplaysWhatTheSaveLacks", func(t *testing.T) {
		box := create(t)
		sh(t, box, "printf a >>/log")
		check(t, c.Sandbox(box.ID).Pause(ctx)) // of which the handle does not know
		check(t, box.Write(ctx, "/written", []byte("w")))
		wantKind(t, "a removal", box.Remove(ctx, "/missing"), api.NotFound)
		reader := must(box.Exec(ctx, &api.ExecRequest{Script: "cat >>/log; echo fed; exit 3", Background: true, KeepStdin: true}, client.Output{}))(t)
		check(t, box.Input(ctx, reader.Command, []byte("b"), true))
		must(box.Attach(ctx, reader.Command, client.Output{}))(t)
		sh(t, box, "cat /written >>/log; cat /log")
		for range 2 {
			heir, lost, err := box.Recover(ctx, replay)
			if check(t, err); len(lost) != 5 || heir.ID == box.ID {
				t.Errorf("%s has lost %v", heir.ID, lost)
			}
			_, err = box.Run(ctx, "true")
			wantKind(t, "a call to the old sandbox", err, api.SandboxLost)
			_, err = box.Get(ctx)
			for _, err := range []error{err, box.Pause(ctx), box.PauseAndHold(ctx), box.Resume(ctx), box.Park(ctx)} {
				wantKind(t, "a call on the old sandbox's record", err, api.SandboxLost)
			}
			check(t, box.Destroy(ctx))
			if text := must(heir.Read(ctx, "/log"))(t); string(text) != "abw" {
				t.Errorf("its log is %q", text)
			}
			box = heir
		}
	})

	t.Run("ReplaysEveryPieceOfAnUpload", func(t *testing.T) {
		box, data := create(t), make([]byte, 7<<20)
		rand.Read(data)
		check(t, box.Upload(ctx, "/file", bytes.NewReader(data), 0o644))
		check(t, box.WriteArchive(ctx, client.Place{Path: "/tmp"}, func(add client.AddFunc) error {
			return add(&tar.Header{Name: "entry", Mode: 0o644, Size: int64(len(data))}, bytes.NewReader(data))
		}))
		heir, lost, err := box.Recover(ctx, replay)
		if check(t, err); len(lost) < 4 {
			t.Errorf("it has lost only %v", lost)
		}
		for _, path := range []string{"/file", "/tmp/entry"} {
			if !bytes.Equal(must(heir.Read(ctx, path))(t), data) {
				t.Errorf("%s differs", path)
			}
		}
	})

	t.Run("ReportsADifference", func(t *testing.T) {
		for name, spoil := range map[string]func(*client.Sandbox){
			"another output":        func(box *client.Sandbox) { sh(t, box, "head -c 16 /dev/urandom | od") },
			"another handle's call": func(box *client.Sandbox) { sh(t, c.Sandbox(box.ID), "touch /theirs") },
		} {
			box := create(t)
			spoil(box)
			sh(t, box, "true")
			heir, _, err := box.Recover(ctx, replay)
			if !errors.Is(err, client.ErrDiverged) || api.KindOf(err) != api.SandboxLost {
				t.Errorf("%s gives %v", name, err)
			}
			check(t, heir.Destroy(ctx))
		}
	})

	// begin returns once its command has started, and ended gives the call's error.
	begin := func(ctx context.Context, box *client.Sandbox, script string) (ended chan error) {
		started, ended := make(chan struct{}), make(chan error, 1)
		go func() {
			_, err := box.Exec(ctx, &api.ExecRequest{Script: script}, client.Output{Started: func(*api.Started) { close(started) }})
			ended <- err
		}()
		<-started
		return ended
	}
	withCancelledCall := func(t *testing.T) *client.Sandbox {
		box := create(t)
		ctx, cancel := context.WithCancel(ctx)
		ended := begin(ctx, box, "printf a >>/log; sleep 1000")
		cancel()
		<-ended
		return box
	}

	// CF-2
	t.Run("LetsNoCallOvertakeACancelledOne", func(t *testing.T) {
		for name, goOn := range map[string]func(*client.Sandbox){
			"an open call":     func(box *client.Sandbox) { begin(ctx, box, "printf b >>/log; sleep 1000") },
			"an answered call": func(box *client.Sandbox) { sh(t, box, "printf b >>/log") },
		} {
			box := withCancelledCall(t)
			goOn(box)
			heir, _, err := box.Recover(ctx, replay)
			if !errors.Is(err, client.ErrDiverged) || !strings.Contains(err.Error(), "how far") {
				t.Errorf("%s gives %v", name, err)
			}
			check(t, heir.Destroy(ctx))
		}
	})

	t.Run("WaitsForTheOutputThatItsCallerHadSeen", func(t *testing.T) {
		for greeting, want := range map[string]error{"ready": nil, "$SRANDOM$SRANDOM | md5sum": client.ErrDiverged} {
			box := create(t)
			script := "sleep 1; printf a >>/log; echo " + greeting + "; sleep 1000"
			job := must(box.Exec(ctx, &api.ExecRequest{Script: script, Background: true}, client.Output{}))(t)
			reader, writer := io.Pipe()
			go box.Attach(ctx, job.Command, client.Output{Stdout: writer})
			must(bufio.NewReader(reader).ReadString('\n'))(t)
			sh(t, box, "printf b >>/log")
			for range 2 {
				heir, _, err := box.Recover(ctx, replay)
				if box = heir; !errors.Is(err, want) {
					t.Errorf("%s gives %v", greeting, err)
				}
				if err != nil {
					break
				}
				wantOutput(t, box, "cat /log", "ab")
			}
			check(t, box.Destroy(ctx))
		}
	})

	// CF-3
	t.Run("WaitsForTheFileThatItsCallerHadSeen", func(t *testing.T) {
		for name, look := range map[string]func(*client.Sandbox){
			"a read":    func(box *client.Sandbox) { must(box.Read(ctx, "/done/file"))(t) },
			"a stat":    func(box *client.Sandbox) { must(box.Stat(ctx, "/done"))(t) },
			"a listing": func(box *client.Sandbox) { must(box.ListDir(ctx, "/done"))(t) },
			"a failure": func(box *client.Sandbox) {
				_, err := box.Stat(ctx, "/begun")
				wantKind(t, "a stat", err, api.NotFound)
			},
		} {
			box := create(t)
			sh(t, box, "mkdir /begun; touch /begun/file; (sleep 1; printf a >>/log; mv /begun /done) >&- 2>&- &")
			for { // through another handle, so that the replay has no passing state to catch
				if _, err := c.Sandbox(box.ID).Stat(ctx, "/done"); api.KindOf(err) != api.NotFound {
					break
				}
				time.Sleep(50 * time.Millisecond)
			}
			look(box)
			sh(t, box, "printf b >>/log")
			for range 2 {
				heir, _, err := box.Recover(ctx, replay)
				check(t, err)
				box = heir
			}
			if text := must(box.Read(ctx, "/log"))(t); string(text) != "ab" {
				t.Errorf("after %s its log is %q", name, text)
			}
			check(t, box.Destroy(ctx))
		}
	})

	t.Run("ComparesWhatItsCallerHadRead", func(t *testing.T) {
		for name, read := range map[string]func(*client.Sandbox) error{
			"a read":     func(box *client.Sandbox) error { return box.Download(ctx, "/tmp/name", io.Discard) },
			"an archive": func(box *client.Sandbox) error { return box.ReadArchive(ctx, "/tmp", io.Discard) },
		} {
			box := create(t)
			sh(t, box, "domainname >/tmp/name")
			check(t, read(box))
			heir, _, err := box.Recover(ctx, client.Recovery{Replay: true, Queue: 5 * time.Second})
			if !errors.Is(err, client.ErrDiverged) {
				t.Fatalf("%s gives %v", name, err)
			}
			check(t, heir.Destroy(ctx))
		}
	})

	// CF-4
	t.Run("ListsNoRetriedCallThatWasSaved", func(t *testing.T) {
		box, req := create(t), &api.ExecRequest{Script: "printf a >>/log", Target: &api.Target{Key: "once"}}
		must(c.Sandbox(box.ID).Exec(ctx, req, client.Output{}))(t) // the try whose answer is lost
		must(box.Exec(ctx, req, client.Output{}))(t)
		check(t, box.Pause(ctx))
		heir, lost, err := box.Recover(ctx, replay)
		if err != nil || len(lost) > 0 {
			t.Fatalf("it has lost %v, and gives %v", lost, err)
		}
		wantOutput(t, heir, "cat /log", "a")
	})

	t.Run("RefusesAReplayIfACallerMayHaveGoneOn", func(t *testing.T) {
		box := withCancelledCall(t)
		must(box.Read(ctx, "/etc/passwd"))(t)
		heir, _, err := box.Recover(ctx, replay)
		if !errors.Is(err, client.ErrDiverged) {
			t.Errorf("it gives %v", err)
		}
		check(t, heir.Destroy(ctx))
	})

	t.Run("ReplaysNothingAfterAConnection", func(t *testing.T) {
		box := create(t)
		_, _ = box.Dial(ctx, 1)
		_, _, err := box.Recover(ctx, replay)
		wantKind(t, "a replay", err, api.Invalid)
		heir, _, err := box.Recover(ctx, client.Recovery{})
		check(t, err)
		sh(t, heir, "true")
	})

	t.Run("WaitsForNoSilentHost", func(t *testing.T) {
		box := create(t)
		sh(t, box, "printf a >>/log")
		daemon := c.Part("host0", "daemon")
		check(t, proctest.Stop(daemon))
		defer syscall.Kill(daemon, syscall.SIGCONT)
		open := make(chan error, 1)
		go func() {
			_, err := box.Run(context.WithoutCancel(ctx), "printf b >>/log")
			open <- err
		}()
		check(t, box.AwaitSilence(ctx))
		if len(open) > 0 {
			t.Fatal("the notice has ended a call")
		}
		heir, _, err := box.Recover(ctx, replay)
		check(t, err)
		wantKind(t, "the open call", <-open, api.SandboxLost)
		wantOutput(t, heir, "printf b >>/log; cat /log", "ab")
	})

	// CF-5
	t.Run("EndsALoopIfTheSaveHasAHarmedJob", func(t *testing.T) {
		box := must(c.Create(ctx, "base", client.Options{Host: "host1"}))(t)
		sh(t, box, "while :; do sleep 0.05; done >&- 2>&- &")
		daemon := c.Part("host1", "daemon")
		check(t, proctest.Stop(daemon))
		time.Sleep(4 * time.Second)
		check(t, syscall.Kill(daemon, syscall.SIGCONT))
		_, err := box.Read(ctx, "/etc/passwd")
		wantKind(t, "a read", err, api.Interrupted)
		must(box.Snapshot(ctx))(t)

		heir, _, err := box.Recover(ctx, replay)
		if !errors.Is(err, client.ErrDiverged) {
			t.Errorf("a replay gives %v", err)
		}
		_, err = heir.Read(ctx, "/etc/passwd")
		wantKind(t, "the new sandbox's first read", err, api.Interrupted)
		_, _, err = heir.Recover(ctx, client.Recovery{})
		wantKind(t, "a second recovery", err, api.Invalid)
		must(heir.Read(ctx, "/etc/passwd"))(t)
		check(t, heir.Destroy(ctx))
	})
}
