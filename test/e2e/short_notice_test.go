package e2e

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// The store denies packs for a while, so every save fails, and a hold can be answered only by a host that does not wait for one.
func TestHostsFinishAHoldWithNoCaller(t *testing.T) {
	t.Parallel()
	var denies atomic.Bool
	bucket := clustertest.NewBucket()
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if denies.Load() && r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/packs/") {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		bucket.ServeHTTP(w, r)
	}))
	t.Cleanup(store.Close)
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--store", "s3://key:secret@"+store.Listener.Addr().String()+"/bucket?tls=0").AcceptInterrupted()
	ctx, run := t.Context(), map[string]string{"run": "preempted"}
	create := func(note string) *client.Sandbox {
		box := must(c.Create(ctx, "base", client.Options{Labels: run}))(t)
		sh(t, box, "echo "+note+" >/note; sleep 1000 &>/dev/null &")
		return box
	}
	boxes := map[string]*client.Sandbox{}
	for _, note := range []string{"running", "parked", "paused", "rolled-back", "called-off", "destroyed"} {
		boxes[note] = create(note)
	}
	boxes["forked"] = must(must(boxes["running"].Snapshot(ctx))(t).Fork(ctx, 1))(t)[0]
	sh(t, boxes["forked"], "echo forked >/note")
	earlier := must(boxes["rolled-back"].Snapshot(ctx))(t)
	sh(t, boxes["rolled-back"], "echo later >/note")
	check(t, boxes["parked"].Park(ctx))
	check(t, boxes["paused"].Pause(ctx))
	info := func(note string) *api.Sandbox { return must(boxes[note].Get(ctx))(t) }
	hold := func() {
		stream := must(c.Yard.Hold(ctx, &api.BatchRequest{Key: "notice", Ids: []string{boxes["called-off"].ID}}))(t)
		for stream.Receive() {
		}
		check(t, stream.Err())
	}

	denies.Store(true)
	hold()
	held := []string{"running", "parked", "paused", "forked", "rolled-back"}
	batch := client.Batch{Sandboxes: []*client.Sandbox{boxes["destroyed"]}}
	for _, note := range held {
		batch.Sandboxes = append(batch.Sandboxes, boxes[note])
	}
	if outcomes := must(c.Hold(ctx, batch))(t); len(outcomes) != 6 {
		t.Fatalf("the hold has answered %v", outcomes)
	}
	if info("running").State != api.Sandbox_LIVE || !info("paused").OnHold {
		t.Fatalf("before any save there are %v and %v", info("running"), info("paused"))
	}
	check(t, boxes["called-off"].Resume(ctx))
	check(t, boxes["destroyed"].Destroy(ctx))
	check(t, boxes["rolled-back"].Rollback(ctx, earlier))
	denies.Store(false)
	hold() // a late try

	for _, note := range held {
		eventually(t, note+" is held", func() bool { return info(note).OnHold })
	}
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := boxes["running"].Read(brief, "/note"); err == nil {
		t.Error("a call has ended the hold")
	}
	wantOutput(t, boxes["called-off"], "cat /note", "called-off")
	if got := info("called-off"); got.State != api.Sandbox_LIVE {
		t.Errorf("after its resume and a late try there is %v", got)
	}

	// A pause follows a hold's saves.
	must(c.Resume(ctx, client.Batch{Labels: run}))(t)
	must(c.Hold(ctx, client.Batch{Labels: run}))(t)
	if outcomes := must(c.Pause(ctx, client.Batch{Labels: run}))(t); len(outcomes) != 6 {
		t.Errorf("the pause has answered %v", outcomes)
	}
	for _, note := range append(held, "called-off") {
		if !info(note).OnHold {
			t.Errorf("after the pause there is %v", info(note))
		}
		check(t, boxes[note].Resume(ctx))
		wantOutput(t, boxes[note], "cat /note; pgrep -c sleep", note+"\n1")
	}
}
