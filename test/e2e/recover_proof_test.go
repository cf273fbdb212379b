package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/proctest"
	"github.com/forkyard/forkyard/test/clustertest"
)

// client/testdata/losses.json has the cases of the rule that these apply on a cluster.
func TestRecoverNeedsProof(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, "--hosts", "2", "--host-memory", "1GiB", "--host-lease", "5m"), t.Context()
	replay := client.Recovery{Replay: true}
	// watching returns a client that shows each answer to a unary call to see.
	watching := func(t *testing.T, see func(answer any), options ...client.Option) *client.Client {
		options = append(options, client.WithInterceptor(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
			return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
				res, err := next(ctx, req)
				if err == nil {
					see(res.Any())
				}
				return res, err
			}
		})))
		yard := must(client.New(c.URL, c.Key, options...))(t)
		t.Cleanup(yard.Close)
		return yard
	}
	wantDiverged := func(t *testing.T, box *client.Sandbox, why string) []client.LostCall {
		t.Helper()
		_, lost, err := box.Recover(ctx, replay)
		if !errors.Is(err, client.ErrDiverged) || !strings.Contains(err.Error(), why) {
			t.Errorf("a replay gives %v", err)
		}
		return lost
	}

	// LEA-3
	t.Run("OfAHandleThatHasSeenNoCall", func(t *testing.T) {
		keyed := client.Options{Key: "seen"}
		sh(t, must(c.Create(ctx, "base", keyed))(t), "touch /theirs")
		wantDiverged(t, must(c.Create(ctx, "base", keyed))(t), "other handles")
		wantDiverged(t, c.Sandbox(must(c.Create(ctx, "base"))(t).ID), "other handles")
		_, _, err := must(c.Create(ctx, "base", client.Options{Key: "new"}))(t).Recover(ctx, replay)
		check(t, err)
	})

	// LEA-8, LED-3
	t.Run("OfACommandThatWasCaughtHalfway", func(t *testing.T) {
		old := ""
		box := must(watching(t, func(answer any) {
			if fork, ok := answer.(*api.ForkResponse); ok && old != "" { // it ends before the recovery's first call
				must(c.Sandbox(fork.Sandboxes[0].Id).Run(ctx, "while pgrep -f '[S]RANDOM'; do sleep 0.05; done"))(t)
			}
		}).Create(ctx, "base"))(t)
		old = box.ID
		script := fmt.Sprintf("until [ -e /go ] || [ $(domainname) != %s ]; do sleep 0.05; done; echo $SRANDOM", box.ID)
		job := must(box.Exec(ctx, &api.ExecRequest{Script: script, Background: true}, client.Output{}))(t)
		must(box.Snapshot(ctx))(t)
		check(t, box.Write(ctx, "/go", nil))
		must(box.Attach(ctx, job.Command, client.Output{}))(t)
		if lost := wantDiverged(t, box, "another output"); lost[0].Description != "the end of command "+job.Command {
			t.Errorf("it has lost %v", lost)
		}
	})

	// REC-3
	t.Run("OfASaveOfFilesAlone", func(t *testing.T) {
		warned := ""
		box := must(watching(t, func(answer any) {
			if fork, ok := answer.(*api.ForkResponse); ok {
				fork.Sandboxes[0].Saved.FilesOnly = true
			}
		}, client.WithWarnings(func(_, text string) { warned = text })).Create(ctx, "base"))(t)
		check(t, box.Pause(ctx))
		if wantDiverged(t, box, "only its files"); !strings.Contains(warned, "none of its processes") {
			t.Errorf("its warning is %q", warned)
		}
	})

	// CON-2
	t.Run("OfCallsInDifferentSeconds", func(t *testing.T) {
		box := must(c.Create(ctx, "base"))(t)
		for _, name := range []string{"/a", "/b", "/c"} {
			sh(t, box, "touch "+name)
			time.Sleep(1050 * time.Millisecond)
		}
		heir, _, err := box.Recover(ctx, replay)
		check(t, err)
		wantOutput(t, heir, "touch /d; printf $(stat -c %Y /a /b /c /d | uniq | wc -l)", "4")
	})

	// SDK-10
	t.Run("OfACallerThatHasGone", func(t *testing.T) {
		for _, then := range []string{"recover", "destroy"} {
			short, cancel := context.WithCancel(ctx)
			labels := map[string]string{"then": then}
			box := must(watching(t, func(answer any) {
				if _, ok := answer.(*api.ListCommandsResponse); ok {
					cancel()
				}
			}).Create(ctx, "base", client.Options{Labels: labels}))(t)
			sh(t, box, "sleep 0.2; printf a >>/log")
			if _, _, err := box.Recover(short, replay); !errors.Is(err, context.Canceled) {
				t.Errorf("the first call gives %v", err)
			}
			if then == "recover" {
				heir, _, err := box.Recover(ctx, replay)
				check(t, err)
				wantOutput(t, heir, "cat /log", "a")
				box = heir
			}
			check(t, box.Destroy(ctx))
			if left := must(c.ListSandboxes(ctx, labels))(t); len(left) > 0 {
				t.Errorf("after a %s there is %v", then, left)
			}
		}
	})

	// SDK-4
	t.Run("OfOpenReads", func(t *testing.T) {
		box := must(c.Create(ctx, "base", client.Options{Host: "host0"}))(t)
		snap := must(box.Snapshot(ctx))(t)
		daemon := c.Part("host0", "daemon")
		check(t, proctest.Stop(daemon))
		defer syscall.Kill(daemon, syscall.SIGCONT)
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		var open sync.WaitGroup
		for name, call := range map[string]func() error{
			"a read":     func() error { return box.Download(ctx, "/etc/passwd", io.Discard) },
			"an archive": func() error { return box.ReadArchive(ctx, "/etc", io.Discard) },
			"a stat":     func() error { _, err := box.Stat(ctx, "/etc"); return err },
			"a listing":  func() error { _, err := box.ListDir(ctx, "/etc"); return err },
			"a snapshot": func() error { _, err := box.Snapshot(ctx); return err },
			"a rollback": func() error { return box.Rollback(ctx, snap) },
			"a wait":     func() error { _, err := box.Attach(ctx, "any", client.Output{}); return err },
		} {
			open.Go(func() {
				if err := call(); api.KindOf(err) != api.SandboxLost || ctx.Err() != nil {
					t.Errorf("%s gives %v", name, err)
				}
			})
		}
		check(t, box.AwaitSilence(ctx))
		_, _, err := box.Recover(ctx, client.Recovery{})
		open.Wait()
		check(t, err)
	})
}

// LEA-11
func TestLostCallsOutlastTheLossOfTheNewSandbox(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, "--hosts", "2", "--host-memory", "1GiB"), t.Context()
	forks := 0
	yard := must(client.New(c.URL, c.Key, client.WithInterceptor(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
			res, err := next(ctx, req)
			if _, isFork := req.Any().(*api.ForkRequest); isFork && err == nil {
				if forks++; forks == 2 {
					err = syscall.Kill(c.Part(res.Any().(*api.ForkResponse).Sandboxes[0].Host, "daemon"), syscall.SIGKILL)
				}
			}
			return res, err
		}
	}))))(t)
	defer yard.Close()
	box := must(yard.Create(ctx, "base"))(t)
	sh(t, box, "touch /turn")
	heir, lost, err := box.Recover(ctx, client.Recovery{})
	if check(t, err); !slices.Equal(lost, []client.LostCall{{Description: "ExecRequest touch /turn", Answered: true}}) {
		t.Errorf("it has lost %v", lost)
	}
	sh(t, heir, "true")
}
