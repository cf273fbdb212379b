package janitor

import (
	"fmt"
	"testing"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

func TestCompactionMovesNothingOntoADamagedCopy(t *testing.T) {
	store := newBucket()
	y := newYard(t, kvtest.New(), store)
	library := noise(1, 600<<10)
	var tasks []ledger.Record
	for i := range 3 {
		tasks = append(tasks, y.snapshot(fmt.Sprint("task", i), y.image, map[string][]byte{"library": library}))
	}
	store.objects[ledger.RootOf(tasks[0]).Manifest.Pack.String()].data[100<<10] ^= 1
	if res := must(y.Collect(y.ctx, nil)); res.DeletedBytes < uint64(len(library)) {
		t.Errorf("the two sound copies have not become one: %v", res)
	}
	y.wantFile(tasks[1], "library", library)
	y.wantFile(tasks[2], "library", library)
	if again := must(y.Collect(y.ctx, nil)); again.RewrittenBytes > 0 {
		t.Errorf("a second collection found work: %v", again)
	}
}
