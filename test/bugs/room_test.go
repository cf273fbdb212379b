//go:build known

package bugs

import (
	"context"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// withRoomFor starts one host that has descriptors for so many sandboxes. It lowers the limit of this
// process for good, so its tests each need a process of their own.
func withRoomFor(t *testing.T, sandboxes uint64) *clustertest.Cluster {
	must(clustertest.Binary())(t)
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 16 * sandboxes, Max: 16 * sandboxes}))
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "2GiB", "--host-cache", "256MiB")
	if most := must(c.Status(t.Context(), false))(t).Hosts[0].Load.MostSandboxes; uint64(most) != sandboxes {
		t.Fatalf("the host has room for %d", most)
	}
	return c
}

// A reservation lapses after 30 s. The next group of the same fork is then promised the very same room.
func TestAQueuedForkIsNotAdmittedBeyondTheHostsRoom(t *testing.T) {
	const room, asked = 60, 96
	c := withRoomFor(t, room)
	ctx := t.Context()
	parent := must(c.Create(ctx, "base"))(t)
	snap := must(parent.Snapshot(ctx))(t)
	if _, err := snap.Fork(ctx, asked); api.KindOf(err) != api.Refused { // the control
		t.Fatalf("without a queue: %v", err)
	}

	began := time.Now()
	_, err := snap.Fork(ctx, asked, client.Options{Queue: 75 * time.Second})
	load := must(c.Status(ctx, false))(t).Hosts[0].Load
	if api.KindOf(err) != api.Refused {
		t.Errorf("a fork of %d on a host with room for %d ended after %v with error %v; the host now has %d sandboxes",
			asked, room, time.Since(began).Round(time.Second), err, load.Resident+load.Parked)
	}
}

// The first try has made the children. Its answer was lost, so the client sends it again.
func TestARepeatedForkDoesNotQueueForRoomThatItHas(t *testing.T) {
	c := withRoomFor(t, 60)
	req := &api.ForkRequest{Key: client.NewKey(), Source: &api.ForkRequest_Image{Image: "base"}, Count: 32, Queue: durationpb.New(time.Hour)}
	must(c.Yard.Fork(t.Context(), req))(t)
	repeat := func() time.Duration {
		// No deadline, as the gateway would shorten its wait to fit one.
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		defer time.AfterFunc(40*time.Second, cancel).Stop()
		began := time.Now()
		if res, err := c.Yard.Fork(ctx, req); len(res.GetSandboxes()) != 32 {
			t.Errorf("with a queue of %v the repeat had not answered after %v: %v", req.Queue.AsDuration(), time.Since(began).Round(time.Second), err)
		}
		return time.Since(began)
	}
	repeat()
	req.Queue = nil
	t.Logf("the control, with no queue, took %v", repeat())
}
