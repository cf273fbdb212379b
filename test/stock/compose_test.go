//go:build stock

package stock

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/forkyard/forkyard/client"
)

// GRD-1. Before Linux 6.15, a new device's name and index must be free in the namespace that asks for it.
func TestContainersHaveANetwork(t *testing.T) {
	ctx, file := patiently(t), filepath.Join(t.TempDir(), "compose.yaml")
	check(t, os.WriteFile(file, []byte("services: {main: {image: small, mem_limit: 100m}, side: {image: small, mem_limit: 100m}}"), 0o600))
	labels := map[string]string{"test": t.Name()}
	box, err := yard.CreateCompose(ctx, []string{file}, client.Options{Labels: labels, Queue: patience})
	check(t, err)
	snapshot, err := box.Snapshot(ctx)
	check(t, err)
	children, err := snapshot.Fork(ctx, 1)
	check(t, err)
	// Only the other container's own network stack can refuse a connection.
	const look = `{ : </dev/tcp/side/9; } 2>&1 | head -1; while read -r name _; do echo $name; done </proc/net/dev | tail -n +3`
	equal(t, sh(t, children[0], look), "bash: connect: Connection refused\nlo:\neth0:")
	_, err = yard.Destroy(ctx, client.Batch{Labels: labels})
	check(t, err)
}
