package e2e

import (
	"testing"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// A host may park a sandbox at any moment. That must not make a snapshot store what is saved already.
func TestParkingCostsNoStorage(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "2GiB")
	ctx := t.Context()
	for name, setUp := range map[string]string{
		"dense": "heap = bytearray(os.urandom(32 << 20))",
		"sparse": `heap = mmap.mmap(-1, 512 << 20, flags=mmap.MAP_PRIVATE)
for page in random.sample(range(1 << 17), 8000): put(heap, page << 12, os.urandom(4096))`,
	} {
		parent := must(c.Create(ctx, "base"))(t)
		serve(t, parent, setUp)
		child := must(must(parent.Snapshot(ctx))(t).Fork(ctx, 1))(t)[0]
		for _, box := range []*client.Sandbox{parent, child} {
			// P parks, H changes 1 MiB of the heap, and S snapshots.
			for _, steps := range []string{"HS", "PHS", "HPS", "PS", "HS", "PHPS", "S", "PHS", "HS"} {
				for _, step := range steps {
					switch step {
					case 'P':
						check(t, box.Park(ctx))
					case 'H':
						sh(t, box, ask("put(heap, count() << 21, os.urandom(1 << 20))"))
					case 'S':
						if stored := must(box.Snapshot(ctx))(t).Info.NewBytes; stored > 3*mib {
							t.Errorf("%s, after %s: stored %d bytes", name, steps, stored)
						}
					}
				}
			}
		}
	}
}
