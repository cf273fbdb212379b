package snapshot

import (
	"errors"
	"strconv"
	"syscall"
	"testing"

	"github.com/forkyard/forkyard/internal/store/snapshot/snapshottest"
)

// repoOf returns a tree with /repo/0/N/M, numbered from 1.
func repoOf(t *testing.T, m *snapshottest.Memory, dirs int, uid uint32) Tree {
	var ino uint64
	var build func(widths ...int) Tree
	build = func(widths ...int) Tree {
		entries := make([]Entry, widths[0])
		for i := range entries {
			ino++
			if entries[i] = (Entry{Name: strconv.Itoa(i), Mode: syscall.S_IFREG, Ino: ino, Nlink: 1, UID: uid}); len(widths) > 1 {
				entries[i].Mode, entries[i].Dir = syscall.S_IFDIR, build(widths[1:]...)
			}
		}
		if len(widths) == 4 {
			entries[0].Name = "repo"
		}
		tree, err := WriteDir(t.Context(), m, entries)
		if err != nil {
			t.Fatal(err)
		}
		return tree
	}
	return build(1, 1, dirs, 20)
}

func TestAGraftDoesNotGrowWithItsTree(t *testing.T) {
	for _, path := range []string{"/repo", "/new/place"} {
		var m snapshottest.Memory
		onto, from := repoOf(t, &m, 2000, 0), repoOf(t, &m, 2000, 1)
		size := m.Added()
		e, _ := Find(t.Context(), &m, from, "/repo")
		grafted, err := Graft(t.Context(), &m, &m, onto, path, e)
		if read, written := m.Read(), m.Added()-size; err != nil || read > size/4 || written > 2000 {
			t.Fatalf("%s: of %d bytes it has read %d, and written %d: %v", path, size, read, written, err)
		}
		var reopened Tree
		seen := map[uint64]bool{}
		err = errors.Join(reopened.Unmarshal(grafted.Marshal()), DiffTrees(t.Context(), &m, Tree{}, reopened, func(name string, _, e *Entry) error {
			if seen[e.Ino] || e.Ino > reopened.MaxIno() {
				return errors.New(name + " has a number that is taken, or too high")
			}
			seen[e.Ino] = true
			return nil
		}))
		if err != nil || len(seen) < 42000 {
			t.Errorf("%s: after %d files: %v", path, len(seen), err)
		}
	}
}

func TestGraftsOfGraftsAreRefusedBeforeNumbersRunOut(t *testing.T) {
	var m snapshottest.Memory
	tree := repoOf(t, &m, 1, 0)
	var err error
	for i := 0; i < 30 && err == nil; i++ {
		top, _ := Find(t.Context(), &m, tree, "/")
		tree, err = Graft(t.Context(), &m, &m, tree, "/"+strconv.Itoa(i), top)
	}
	if !errors.Is(err, ErrBadGraft) {
		t.Fatal(err)
	}
}
