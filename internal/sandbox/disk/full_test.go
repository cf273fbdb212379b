package disk_test

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// fill takes all of the disk that is free, in a way that has ext4 write nothing back first.
func (b *box) fill() {
	f := must(os.Create(b.path("fill")))
	defer f.Close()
	for size, at := b.host.size, int64(0); size >= 4096; {
		if err := unix.Fallocate(int(f.Fd()), 0, at, size); errors.Is(err, unix.ENOSPC) {
			size /= 2
		} else {
			check(err)
			at += size
		}
	}
	// That may leave the last blocks, as one more extent would need a block too.
	for i := 0; os.WriteFile(b.path("fill"+strconv.Itoa(i)), []byte("x"), 0o644) == nil; i++ {
	}
}

// Five extents are the fewest that need a block of their own, which ext4 takes only when it writes them back.
func TestFillingTheDiskLosesNoEarlierWrite(t *testing.T) {
	const extents, page = 5, 4096
	h := newHost(t)
	h.size = 512 << 20 // on a small one ext4 allocates at once
	b, data, files := h.attach(snapshot.Tree{}), []byte(strings.Repeat("x", page)), 4000
	for i := range files {
		f := must(os.Create(b.path(strconv.Itoa(i))))
		for k := range int64(extents) {
			must(f.WriteAt(data, 2*k*page))
		}
		check(f.Sync(), f.Close())
	}
	b.fill()
	check(b.Sync(), b.Err())
	for i := range files {
		if text, err := os.ReadFile(b.path(strconv.Itoa(i))); err != nil || strings.Count(string(text), "x") != extents*page {
			t.Fatalf("file %d is lost: %v", i, err)
		}
	}
}

func TestUsingUpTheReserveForExtentsIsReported(t *testing.T) {
	h := newHost(t)
	h.size = 8 << 20
	b := h.attach(snapshot.Tree{})
	b.fill()
	check(b.Err(), b.DropReserve())
	b.fill()
	b.Used()
	check(os.Remove(b.path("fill")))
	if _, err := b.Capture(t.Context(), h.Sink); !errors.Is(err, disk.ErrExhausted) {
		t.Fatalf("got %v", err)
	}
}

func TestAFailedWriteToAHardLinkLeavesADiskThatCanBeCaptured(t *testing.T) {
	h := newHost(t)
	h.size = 8 << 20
	parent := h.attach(snapshot.Tree{})
	parent.write("a", "old")
	check(os.Link(parent.path("a"), parent.path("b")))
	b := parent.fork()
	b.fill()
	if err := os.WriteFile(b.path("a"), []byte("new"), 0o644); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("got %v", err)
	}
	check(os.Remove(b.path("fill")))
	b.fork()
	b.dropInodes()
	b.fork()
	b.write("b", "newer")
	check(os.Remove(b.path("a")))
	b.fork()
}

// Here a file's own attributes leave no room in its inode for the count.
func TestACopyWithoutALinkCountHasThatOfItsOriginal(t *testing.T) {
	h := newHost(t)
	h.size = 8 << 20
	parent := h.attach(snapshot.Tree{})
	parent.write("a", "old")
	check(os.Link(parent.path("a"), parent.path("b")), unix.Setxattr(parent.path("a"), "user.a", make([]byte, 240), 0))
	b := parent.fork()
	b.fill()
	if err := os.WriteFile(b.path("a"), []byte("new"), 0o644); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("got %v", err)
	}
	check(os.Remove(b.path("fill")))
	b.fork()
}
