package snapshot

import (
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/forkyard/forkyard/internal/store/snapshot/snapshottest"
)

func TestEntriesSurvive(t *testing.T) {
	times := rapid.Custom(func(t *rapid.T) time.Time {
		return time.Unix(rapid.Int64().Draw(t, "s"), rapid.Int64Range(0, 999_999_999).Draw(t, "ns")).UTC()
	})
	entries := rapid.Custom(func(t *rapid.T) Entry {
		n := rapid.SliceOfN(rapid.Uint64(), 6, 6).Draw(t, "numbers")
		return Entry{
			Name: rapid.StringN(1, 20, 255).Filter(validName).Draw(t, "name"), Link: rapid.String().Draw(t, "link"),
			Mode: uint32(n[0]), UID: uint32(n[1]), GID: uint32(n[2]), Nlink: uint32(n[3]), Ino: n[4], Rdev: n[5],
			Mtime: times.Draw(t, "m"), Ctime: times.Draw(t, "c"), Atime: times.Draw(t, "a"),
			Xattrs: rapid.MapOfN(rapid.String(), rapid.SliceOfN(rapid.Byte(), 1, 9), 1, 3).Draw(t, "xattrs"),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		chunks := new(snapshottest.Memory)
		want := rapid.SliceOfNDistinct(entries, 1, 9, func(e Entry) string { return e.Name }).Draw(t, "entries")
		self := want[0]
		var tree Tree
		check(tree.Unmarshal(must(WriteDir(ctx, chunks, want)).WithSelf(self).Marshal()))
		tree = must(Open(ctx, chunks, must(Write(ctx, chunks, &Manifest{Files: tree})))).Files
		slices.SortFunc(want, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
		self.Name, self.Link, self.Dir = "", "", tree
		if got := must(ReadDir(ctx, chunks, tree)); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(tree.Self(), self) {
			t.Fatalf("got %+v under %+v", got, tree.Self())
		}
		if !tree.HasXattrs() || tree.MaxIno() < self.Ino {
			t.Fatalf("summary %+v", tree.summary)
		}
	})
}

func TestLargeDirectoriesSharePages(t *testing.T) {
	r := newRig(t)
	entries := make([]Entry, 20_000)
	for i := range entries {
		entries[i] = Entry{Name: fmt.Sprint("name", i), Ino: uint64(i)}
	}
	nest := func(entries []Entry) Tree {
		return must(WriteDir(ctx, r.sink, []Entry{{Name: "big", Dir: must(WriteDir(ctx, r.sink, entries))}}))
	}
	a, b := nest(entries), nest(slices.Concat(entries[1:], []Entry{{Name: "name5x"}}))
	first, whole := r.save(&Manifest{Files: a})
	if _, stored := r.save(&Manifest{Files: b}, first); stored > whole/4 {
		t.Errorf("two changes stored %d bytes of %d", stored, whole)
	}
	for _, want := range entries {
		if got := must(Lookup(ctx, r.cache, a, "/big/"+want.Name)); !got.Equal(want) {
			t.Fatalf("found %+v for %s", got, want.Name)
		}
	}
	for _, name := range []string{"a", "big/a", "big/name5x", "big/z", "big/name1/x"} {
		if _, err := Lookup(ctx, r.cache, a, name); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: %v", name, err)
		}
	}
	var changes []string
	check(DiffTrees(ctx, r.cache, a, b, func(path string, before, after *Entry) error {
		changes = append(changes, fmt.Sprint(path, " ", before != nil, after != nil))
		return nil
	}))
	if want := []string{"big true true", "big/name0 true false", "big/name5x false true"}; !slices.Equal(changes, want) {
		t.Errorf("changes: %q", changes)
	}
}

func TestImpossibleNamesAreRefused(t *testing.T) {
	for _, name := range []string{"", ".", "..", "a/b", "a\x00", strings.Repeat("a", 256), "twice"} {
		if _, err := WriteDir(ctx, new(snapshottest.Memory), []Entry{{Name: "twice"}, {Name: name}}); err == nil {
			t.Errorf("stored %q", name)
		}
	}
}
