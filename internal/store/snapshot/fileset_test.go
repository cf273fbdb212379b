package snapshot_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/forkyard/forkyard/internal/store/snapshot"
	"github.com/forkyard/forkyard/internal/store/snapshot/snapshottest"
)

func TestUsualFilesSurviveAManifest(t *testing.T) {
	type file struct {
		dir string
		ino uint64
	}
	dirs, sets, added := []string{"", "a", "a/b"}, []snapshot.FileSet{{}, {}}, map[file]bool{}
	for i := range 300 {
		f := file{dirs[rand.N(len(dirs))], rand.N[uint64](200)}
		sets[i%2].Add(f.dir, f.ino)
		added[f] = true
	}
	store, hints := new(snapshottest.Memory), []snapshot.Hint{{Path: "a/b", Ranges: []snapshot.Range{{Offset: 1, Length: 2}}}}
	root, err := snapshot.Write(t.Context(), store, &snapshot.Manifest{WorkingSet: hints, Usual: snapshot.Union(sets...)})
	if err != nil {
		t.Fatal(err)
	}
	m, err := snapshot.Open(t.Context(), store, root)
	if err != nil || !reflect.DeepEqual(m.WorkingSet, hints) {
		t.Fatalf("got %+v and %v", m, err)
	}
	for _, dir := range dirs {
		for ino := range uint64(210) {
			if want := added[file{dir, ino}]; m.Usual.Has(dir, ino) != want {
				t.Errorf("%d in %q: want %v", ino, dir, want)
			}
		}
	}
}

func TestAFullFileSetKeepsTheEarlierFiles(t *testing.T) {
	sets := []snapshot.FileSet{{"z": {{Offset: 1, Length: 1}}}, {}}
	for i := range uint64(100000) {
		sets[1].Add(fmt.Sprint(i%1000), i)
	}
	all, runs := snapshot.Union(sets...), 0
	for _, r := range all {
		runs += len(r)
	}
	if !all.Has("z", 1) || runs < 1000 || runs > 10000 {
		t.Errorf("got %d runs, and %v of the first set", runs, all["z"])
	}
}
