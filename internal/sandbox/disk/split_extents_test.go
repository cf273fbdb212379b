package disk_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// An extent that goes just before the last one of a full leaf moves that one to a new leaf, and fills the old one again.
// So each page that is written back there takes a block of the reserve, and none is left for other files' fifth extents.
// It returns how many files have lost data.
func splitExtents(t *testing.T) (b *box, lost int) {
	const page, leaf, splits, files, extents = 4096, 340, 17000, 100, 5
	h := newHost(t)
	h.size = 256 << 20
	b = h.attach(snapshot.Tree{})
	data := bytes.Repeat([]byte("x"), page)
	withHoles := func(name string, pages int64) *os.File {
		f := must(os.Create(b.path(name)))
		for i := range pages {
			must(f.WriteAt(data, 2*i*page))
		}
		return f
	}
	for i := range files {
		check(withHoles(strconv.Itoa(i), extents).Close())
	}
	split, fill := withHoles("split", leaf+splits), withHoles("fill", 0)
	defer split.Close()
	_ = unix.Fallocate(int(fill.Fd()), 0, 0, h.size) // it takes what is free, and fails; a write would start write-back
	check(fill.Close())
	writeBack := func(i int64) { check(unix.Fadvise(int(split.Fd()), 2*i*page, page, unix.FADV_DONTNEED)) }
	for i := range int64(leaf - 1) {
		writeBack(i)
	}
	for i := int64(leaf + splits - 1); i >= leaf-1; i-- {
		writeBack(i)
	}
	check(b.Sync(), os.Remove(b.path("fill")), b.Sync())
	for i := range files {
		f := must(os.Open(b.path(strconv.Itoa(i))))
		check(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)) // the page cache would hide the loss
		if text, err := io.ReadAll(f); err != nil || bytes.Count(text, []byte("x")) != extents*page {
			lost++
		}
		check(f.Close())
	}
	return b, lost
}

func TestWritesThatAFullDiskHasDroppedAreReported(t *testing.T) {
	if b, lost := splitExtents(t); lost > 0 && !errors.Is(b.Err(), disk.ErrExhausted) {
		t.Errorf("%d files are lost, and the disk reports %v", lost, b.Err())
	}
}
