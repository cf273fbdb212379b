package snapshot

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// saveWithin is save with a bound on the uploads that the result reaches.
func (r *rig) saveWithin(most int, m *Manifest, known Root) (saved Root, stored int64) {
	root := must(Write(ctx, r.sink, m))
	stored = r.upload(pack.ID.IsScratch, func(w *Rewriter) {
		w.MostUploads = most
		saved = must(w.Rewrite(ctx, root, known))
	})
	if saved.Digest() != root.Digest() {
		r.tb.Fatalf("saving %+v gave %+v", root, saved)
	}
	return saved, stored
}

// RK-2. Each save leaves one more small file beside a large one, which no merge may store again.
func TestSavesStayWithinABoundOnUploads(t *testing.T) {
	const most, saves, savesBetweenResumes = 32, 150, 50
	r, large := newRig(t), generate(0, 12<<20)
	entries := []Entry{{Name: "large", Mode: 0o100644, Data: r.blob(large)}}
	var saved Root
	for i := range saves {
		entries = append(entries, Entry{Name: fmt.Sprintf("small%03d", i), Mode: 0o100644, Data: r.blob(generate(uint64(i+1), 2000))})
		var stored int64
		saved, stored = r.saveWithin(most, &Manifest{Files: must(WriteDir(ctx, r.sink, entries))}, saved)
		if uploads := len(countPacks(saved)); uploads > most+1 || i > 0 && stored > 256<<10 {
			t.Fatalf("save %d reaches %d uploads, and has stored %d bytes", i, uploads, stored)
		}
		if (i+1)%savesBetweenResumes != 0 {
			continue
		}
		audit(r.cold(), saved)
		files := must(OpenFiles(ctx, r.cold(), saved))
		for k := range entries { // from here on the sandbox refers to stored packs, and not to scratch
			entries[k] = *must(Find(ctx, r.cache, files, entries[k].Name))
			if k > 0 && !bytes.Equal(contents(r.cache, entries[k].Data), generate(uint64(k), 2000)) {
				t.Fatalf("%s has wrong bytes after save %d", entries[k].Name, i)
			}
		}
	}
}

func TestAMissingPackDoesNotFailAMergingSave(t *testing.T) {
	r := newRig(t)
	var saved Root
	m := &Manifest{}
	for i := range uint64(4) {
		m.Memory = append(m.Memory, r.blob(generate(i, 2000)))
		saved, _ = r.save(m, saved)
	}
	m = must(Open(ctx, r.cache, saved))
	for _, b := range m.Memory[:3] {
		check(r.store.Delete(ctx, b.root.Pack.String()))
	}
	m.State = []byte("new")
	saved, _ = r.saveWithin(1, m, saved)
	if got := must(Open(ctx, r.cold(), saved)).State; string(got) != "new" {
		t.Errorf("the state is %q", got)
	}
}
