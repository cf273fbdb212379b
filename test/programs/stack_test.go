package programs

import (
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

var stackFile = []string{"stack/compose.yaml"}

// stackCluster has the image that the stack is built from.
func stackCluster(t testing.TB, flags ...string) *clustertest.Cluster {
	cluster := clustertest.Start(t, append(flags, "--hosts", "2", "--host-cache", "1GiB")...).AcceptInterrupted()
	installed := Install(t, cluster, []Program{{Packages: "postgresql redis-tools"}})
	_, err := client.Call(t.Context(), cluster.Client, cluster.Yard.NameImage, &api.NameImageRequest{Name: "servers", Snapshot: installed.ID})
	check(t, err)
	return cluster
}

// The load's connections, and the web application's with the two servers, are never made again. So any that is cut, and any byte that
// is lost or repeated, fails the next look.
func TestAStackOfContainersKeepsItsConnections(t *testing.T) {
	cluster, ctx := stackCluster(t, "--try-every-capture", "--host-memory", "4GiB"), t.Context()
	box, err := cluster.CreateCompose(ctx, stackFile, client.Options{Queue: patience})
	check(t, err)
	_, err = box.Exec(ctx, &api.ExecRequest{Script: "python3 /stack/load.py", Background: true}, client.Output{})
	check(t, err)
	carriesOn := func(box *client.Sandbox, after string) {
		t.Helper()
		t.Log("after", after)
		sh(t, box, "python3 /stack/load.py await")
		statuses, err := box.Containers(ctx)
		check(t, err)
		for _, status := range statuses {
			if status.State != api.ContainerStatus_RUNNING {
				t.Fatalf("after %s: %v", after, status)
			}
		}
	}
	carriesOn(box, "its start")
	early, err := box.Snapshot(ctx)
	check(t, err)
	children, err := early.Fork(ctx, 3, client.Options{Queue: patience})
	check(t, err)
	for _, child := range children {
		carriesOn(child, "a fork of three")
	}
	_, err = cluster.Destroy(ctx, client.Batch{Sandboxes: children})
	check(t, err)

	m := &clustertest.Mover{Client: cluster.Client, Box: box}
	for range max(*long, 2) {
		check(t, m.Fork(ctx))
		carriesOn(m.Box, "a fork to the other host")
		check(t, m.Offload(ctx))
		carriesOn(m.Box, "an offload")
		check(t, m.Park(ctx))
		carriesOn(m.Box, "a park")
		check(t, m.Pause(ctx))
		carriesOn(m.Box, "a pause")
		check(t, m.Box.Pause(ctx))
		check(t, cluster.Evict(ctx, ""))
		check(t, m.Box.Resume(ctx, client.Options{Queue: patience}))
		carriesOn(m.Box, "a cold resume")
		check(t, m.Box.Rollback(ctx, early))
		carriesOn(m.Box, "a rollback")
	}
	check(t, syscall.Kill(cluster.PID(m.Box.Host()), syscall.SIGKILL))
	heir, _, err := m.Box.Recover(ctx, client.Recovery{Queue: patience})
	check(t, err)
	carriesOn(heir, "the loss of its host")
}

// BenchmarkStack times 16 stacks until each has served a request that needs both servers. Their images are built and cached.
func BenchmarkStack(b *testing.B) {
	const ways = 16
	cluster, ctx := stackCluster(b, "--host-memory", "8GiB"), b.Context()
	options := client.Options{Queue: patience, Labels: map[string]string{"timed": ""}}
	prepared, err := cluster.CreateCompose(ctx, stackFile)
	check(b, err)
	snapshot, err := prepared.Snapshot(ctx)
	check(b, err)
	check(b, prepared.Destroy(ctx))
	timed := func(n int, start func(i int) (*client.Sandbox, error)) time.Duration {
		began := time.Now()
		var all errgroup.Group
		for i := range n {
			all.Go(func() error {
				box, err := start(i)
				if err != nil {
					return err
				}
				result, err := box.Run(ctx, "curl -sf -d page web:8000/client")
				if err == nil && result.Exit.Code != 0 {
					b.Errorf("the request has failed: %v", result)
				}
				return err
			})
		}
		check(b, all.Wait())
		took := time.Since(began)
		_, err := cluster.Destroy(ctx, client.Batch{Labels: options.Labels})
		check(b, err)
		return took
	}
	afresh := func(int) (*client.Sandbox, error) { return cluster.CreateCompose(ctx, stackFile, options) }
	for b.Loop() {
		one, all := timed(1, afresh), timed(ways, afresh)
		began := time.Now()
		children, err := snapshot.Fork(ctx, ways, options)
		check(b, err)
		forked := time.Since(began)
		answered := forked + timed(ways, func(i int) (*client.Sandbox, error) { return children[i], nil })
		b.Logf("afresh: one in %v, %d in %v; forked: in %v, and answered in %v; %.1f times quicker", one, ways, all, forked, answered, all.Seconds()/answered.Seconds())
		b.ReportMetric(all.Seconds()/answered.Seconds(), "times-quicker")
	}
}
