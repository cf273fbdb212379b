package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// CMP-1
func TestARepeatedComposeLeavesAStartedSandboxAsItIs(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB"), t.Context()
	files := []string{filepath.Join(t.TempDir(), "compose.yaml")}
	check(t, os.WriteFile(files[0], []byte("services: {main: {image: base}, db: {image: base, command: tail -F /nothing /more}}"), 0o644))
	options := client.Options{Key: "k", Queue: time.Minute}
	box := must(c.CreateCompose(ctx, files, options))(t)
	check(t, box.Write(ctx, "/work", []byte("hours")))
	sh(t, box.In("db"), "pkill tail")
	for !slices.ContainsFunc(must(box.Containers(ctx))(t), func(s *api.ContainerStatus) bool { return s.State == api.ContainerStatus_EXITED }) {
		time.Sleep(50 * time.Millisecond)
	}
	check(t, box.Pause(ctx))

	again := must(c.CreateCompose(ctx, files, options))(t)
	if info := must(again.Get(ctx))(t); info.Id != box.ID || info.State != api.Sandbox_PAUSED || len(info.Labels) > 0 {
		t.Errorf("the repeat has given %v", info)
	}
	if text := must(box.Read(ctx, "/work"))(t); string(text) != "hours" {
		t.Errorf("its work is %q", text)
	}
}
