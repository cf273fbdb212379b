package janitor

import (
	"fmt"
	"testing"

	"github.com/forkyard/forkyard/api"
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

func TestFsckTakesADamagedStepOutOfTheBuildCache(t *testing.T) {
	store := newBucket()
	y := newYard(t, kvtest.New(), store)
	step := func(id string) *ledger.Snapshot {
		s := &ledger.Snapshot{ID: id, Sandbox: "box", Labels: map[string]string{api.LabelCachedStep: "box", "other": "label"}}
		y.save(s, y.image, map[string][]byte{id: noise(uint64(len(id)), 9000)})
		return s
	}
	step("sound")
	store.objects[step("damaged").Root.Manifest.Pack.String()].data[100] ^= 1
	must(y.Fsck(y.ctx, new(api.FsckRequest)))
	for id, labels := range map[string]int{"sound": 2, "damaged": 1} {
		if got := must(y.ledger.GetSnapshot(y.ctx, id)).Labels; len(got) != labels || got["other"] == "" {
			t.Errorf("the %s step has the labels %v", id, got)
		}
	}
}
