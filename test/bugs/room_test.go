//go:build known

package bugs

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/knownbug"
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
	if knownbug.Shows(t, "PR-3", `a fork of 96 on a host with room for 60 .* with error <nil>`) {
		return
	}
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
	if knownbug.Shows(t, "PR-12", `with a queue of 1h0m0s the repeat had not answered`) {
		return
	}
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

func etcdWithQuota(t *testing.T, bytes int64) string {
	config := embed.NewConfig()
	config.Dir, config.QuotaBackendBytes, config.UnsafeNoFsync = t.TempDir(), bytes, true
	config.ListenClientUrls, config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}, nil
	config.EnableGRPCGateway, config.ZapLoggerBuilder = false, embed.NewZapLoggerBuilder(zap.NewNop())
	etcd := must(embed.StartEtcd(config))(t)
	t.Cleanup(func() { t.Logf("etcd's alarms: %v", etcd.Server.Alarms()); etcd.Close() })
	<-etcd.Server.ReadyNotify()
	return "http://" + etcd.Clients[0].Addr().String()
}

// 300,000 sandboxes with 28 KiB of labels and variables fill 8 GiB. Here 130 with twice that fill 8 MiB.
func TestAFullEtcdRefusesForksAndStopsNothingElse(t *testing.T) {
	if knownbug.Shows(t, "PR-6", `a sandbox that was there before no longer runs|nothing can be destroyed`) {
		return
	}
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "2GiB", "--host-cache", "256MiB", "--etcd", etcdWithQuota(t, 8<<20)).AcceptInterrupted()
	t.Cleanup(func() { // or the host would wait for etcd
		if host := c.PID("host0"); host > 0 {
			_ = syscall.Kill(host, syscall.SIGQUIT)
		}
	})
	within := func(d time.Duration, call func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(t.Context(), d)
		defer cancel()
		return call(ctx)
	}
	bystander := must(c.Create(t.Context(), "base"))(t)
	large := client.Options{Labels: map[string]string{}, Spec: &api.Spec{Env: map[string]string{"TASK": strings.Repeat("x", 30<<10)}}}
	for i := range 30 {
		large.Labels[fmt.Sprint(i)] = strings.Repeat("x", 1000)
	}
	snap := must(bystander.Snapshot(t.Context()))(t)
	var made []*client.Sandbox
	var err error
	for err == nil && len(made) < 250 {
		err = within(20*time.Second, func(ctx context.Context) error {
			children, err := snap.Fork(ctx, 16, large)
			made = append(made, children...)
			return err
		})
	}
	if kind := api.KindOf(err); err != nil && kind != api.Refused && kind != api.Invalid {
		t.Errorf("after %d sandboxes a fork ended as %v: %v", len(made), kind, err)
	}
	if err := within(20*time.Second, func(ctx context.Context) error { _, err := bystander.Run(ctx, "true"); return err }); err != nil {
		t.Errorf("a sandbox that was there before no longer runs: %v", err)
	}
	if err := within(20*time.Second, func(ctx context.Context) error { _, err := c.Destroy(ctx, client.Batch{Sandboxes: made}); return err }); err != nil {
		t.Errorf("nothing can be destroyed to make room: %.200v", err)
	}
	t.Logf("the status's problems: %q", must(c.Status(t.Context(), true))(t).Problems)
}
