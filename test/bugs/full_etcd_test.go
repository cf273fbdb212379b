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

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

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
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "2GiB", "--host-cache", "256MiB", "--etcd", etcdWithQuota(t, 8<<20)).AcceptInterrupted()
	t.Cleanup(func() { quitHost(c) })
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
	if api.KindOf(err) != api.Refused || !strings.Contains(err.Error(), "etcd") {
		t.Errorf("the last fork gave %v", err)
	}
}

// Each of these calls leaves another version of one large record in etcd's history.
func TestChangesToOneSandboxDoNotFillEtcd(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--etcd", etcdWithQuota(t, 8<<20))
	t.Cleanup(func() { quitHost(c) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	box := must(c.Create(ctx, "base", client.Options{Spec: &api.Spec{Env: map[string]string{"TASK": strings.Repeat("x", 30<<10)}}}))(t)
	for range 300 {
		check(t, box.Resume(ctx))
		if _, err := c.Yard.Update(ctx, &api.UpdateRequest{Target: box.Target(), Network: &api.Network{}}); api.KindOf(err) != api.Refused {
			check(t, err)
		}
	}
	for range 300 {
		check(t, box.Pause(ctx))
	}
}

func TestRollbacksDoNotFillEtcd(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--etcd", etcdWithQuota(t, 8<<20))
	t.Cleanup(func() { quitHost(c) })
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	box := must(c.Create(ctx, "base", client.Options{Spec: &api.Spec{Env: map[string]string{"TASK": strings.Repeat("x", 30<<10)}}}))(t)
	snapshot := must(box.Snapshot(ctx))(t)
	for range 300 {
		if err := box.Rollback(ctx, snapshot); api.KindOf(err) != api.Refused {
			check(t, err)
		}
	}
	check(t, box.Pause(ctx))
}

// quitHost keeps it from waiting for an etcd that is full.
func quitHost(c *clustertest.Cluster) {
	if host := c.PID("host0"); host > 0 {
		_ = syscall.Kill(host, syscall.SIGQUIT)
	}
}
