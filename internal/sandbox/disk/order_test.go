package disk_test

import (
	"fmt"
	"math"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Each fork compares the order of every directory.
func TestDirectoriesKeepTheirOrder(t *testing.T) {
	b := newHost(t).attach(snapshot.Tree{})
	dirs := []string{".", "usr", "usr/local", "usr/lib", "etc", "home"} // a tree with usr is cut into layers
	for generation := range 3 {
		for _, dir := range dirs {
			for i := range 12 {
				b.write(fmt.Sprintf("%s/%d-%d", dir, generation, i), "x")
			}
			check(os.Remove(b.path(fmt.Sprintf("%s/0-%d", dir, generation))), os.Chmod(b.path(dir+"/0-11"), 0o600))
			check(os.Rename(b.path(fmt.Sprintf("%s/%d-5", dir, generation)), b.path(dir+"/0-10")))
		}
		b.fork()
		b.write("home/late", "after a capture")
		b = b.fork()
	}
	check(os.Rename(b.path("usr"), b.path("home/usr")), os.Rename(b.path("etc/1-1"), b.path("moved")), os.Rename(b.path("etc"), b.path("usr")))
	b.dropInodes()
	b.fork()
}

func TestANewNameLeavesMostOfALargeDirectoryAsItWas(t *testing.T) {
	b := newHost(t).attach(snapshot.Tree{})
	for i := range 3000 {
		check(os.Symlink("x", b.path(fmt.Sprint(i))))
	}
	entries := func() []snapshot.Entry {
		tree, _ := b.capture()
		return must(snapshot.ReadDir(t.Context(), b.host.Chunks, tree))
	}
	before, moved := entries(), 0
	check(os.Symlink("x", b.path("new"))) // the last by name
	for i, e := range entries()[:len(before)] {
		if e.Rank != before[i].Rank {
			moved++
		}
	}
	if moved > 100 {
		t.Errorf("%d names have another rank", moved)
	}
}

func TestInodeNumbersFitASignedWordAndTheRootKeepsIts(t *testing.T) {
	number := func(b *box, name string) uint64 {
		var st unix.Stat_t
		check(unix.Lstat(b.path(name), &st))
		return st.Ino
	}
	parent := newHost(t).attach(snapshot.Tree{})
	parent.write("usr/file", "x")
	child := parent.fork()
	for _, name := range []string{".", "usr", "usr/file"} {
		if ino := number(child, name); ino > math.MaxInt64 {
			t.Errorf("%s has the number %d", name, ino)
		}
	}
	if before, after := number(parent, "."), number(child, "."); before != after {
		t.Errorf("the root's number went from %d to %d", before, after)
	}
}
