package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestAReplayKeepsCallsAndJobsInOrder(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-lease", "5m")
	create := func(t *testing.T) *client.Sandbox { return must(c.Create(t.Context(), "base"))(t) }

	// CF-3
	t.Run("WaitsForAJobThatItsCallerHadSleptFor", func(t *testing.T) {
		boxes := []*client.Sandbox{create(t), create(t), create(t)}
		for i, box := range boxes {
			job := &api.ExecRequest{Script: "(sleep 2; printf a >>/log) >&- 2>&- &", Snapshot: i == 0} // VCL-7
			must(box.Exec(t.Context(), job, client.Output{}))(t)
		}
		must(boxes[2].Snapshot(t.Context()))(t)
		time.Sleep(6 * time.Second)
		for i, box := range boxes {
			for { // through another handle, so that this one sees nothing of the job
				if _, err := c.Sandbox(box.ID).Stat(t.Context(), "/log"); api.KindOf(err) != api.NotFound {
					break
				}
				time.Sleep(time.Second)
			}
			sh(t, box, "printf b >>/log")
			heir, _, err := box.Recover(t.Context(), client.Recovery{Replay: true})
			check(t, err)
			if text := must(heir.Read(t.Context(), "/log"))(t); string(text) != "ab" {
				t.Errorf("log %d is %q", i, text)
			}
		}
	})

	// UCN-2
	t.Run("LosesNoneOfItsWaitToAHold", func(t *testing.T) {
		ctx, run := t.Context(), map[string]string{"run": "held"}
		box := must(c.Create(ctx, "base", client.Options{Labels: run}))(t)
		// Only in the replay does the job wait, for a file that comes after the hold.
		sh(t, box, "(touch /began; until [ $(domainname) = "+box.ID+" -o -e /go ]; do sleep 0.05; done; touch /ready) >&- 2>&- &")
		await := func(id, path string) {
			for _, err := c.Sandbox(id).Stat(ctx, path); api.KindOf(err) == api.NotFound; _, err = c.Sandbox(id).Stat(ctx, path) {
				time.Sleep(20 * time.Millisecond)
			}
		}
		await(box.ID, "/ready")
		must(box.Stat(ctx, "/ready"))(t)
		recovered := make(chan error, 1)
		go func() {
			_, _, err := box.Recover(ctx, client.Recovery{Replay: true, Queue: 6 * time.Second})
			recovered <- err
		}()
		heir := box
		for ; heir.ID == box.ID; time.Sleep(20 * time.Millisecond) {
			for _, info := range must(c.ListSandboxes(ctx, run))(t) {
				heir = c.Sandbox(info.Id)
			}
		}
		await(heir.ID, "/began")
		must(c.Pause(ctx, client.Batch{Sandboxes: []*client.Sandbox{heir}, Hold: true}))(t)
		time.Sleep(10 * time.Second)
		must(c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{heir}}))(t)
		check(t, heir.Write(ctx, "/go", nil))
		check(t, <-recovered)
	})

	// LR-4
	t.Run("WaitsForNoAnswerFromBeforeTheSave", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		for _, save := range []string{"a pause", "a snapshot with a key", "another handle's"} {
			box, queue := create(t), 10*time.Minute
			sh(t, box, "mkfifo /go; (read </go; touch /done) >&- 2>&- &")
			_, err := box.Stat(ctx, "/done")
			wantKind(t, "a stat", err, api.NotFound)
			sh(t, c.Sandbox(box.ID), "echo >/go; until [ -e /done ]; do sleep 0.01; done")
			must(box.Stat(ctx, "/done"))(t)
			switch save {
			case "a pause":
				check(t, box.Pause(ctx))
			case "a snapshot with a key":
				must(box.Snapshot(ctx, client.Options{Key: "once"}))(t)
			default: // only this takes the replay its Queue
				queue = 5 * time.Second
				must(c.Sandbox(box.ID).Snapshot(ctx))(t)
			}
			check(t, box.Write(ctx, "/later", nil))
			heir, _, err := box.Recover(ctx, client.Recovery{Replay: true, Queue: queue})
			if err != nil {
				t.Fatalf("after %s a replay gives %v", save, err)
			}
			must(heir.Stat(ctx, "/later"))(t)
		}
	})
}
