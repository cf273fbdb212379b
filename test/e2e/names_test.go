package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// On cgroup v1 the kernel's records of these files count as private memory, and are more than the host has for its sandboxes.
func TestFileNamesDoNotFillAHost(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB").AcceptInterrupted()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	const script = `python3 -c '
import os
for d in range(80):
    os.makedirs(f"/modules/{d}")
    for i in range(1000): open(f"/modules/{d}/file{i}.js", "w").close()'`
	options := client.Options{Spec: &api.Spec{Limits: &api.Limits{MemoryMb: 256}}, Queue: time.Minute}
	var boxes []*client.Sandbox
	for range 3 {
		boxes = append(boxes, must(c.Create(ctx, "base", options))(t))
	}
	for _, box := range boxes {
		if res := must(box.Run(ctx, script))(t); res.Exit.Code != 0 {
			t.Fatalf("%s", res.Stderr)
		}
	}
	must(c.Create(ctx, "base", options))(t)
	wantOutput(t, boxes[0], "ls /modules/79 | wc -l", "1000")
}
