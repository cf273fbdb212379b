package pack

import (
	"crypto/rand"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/chunk"
)

func TestAWriterThatKeepsPaceLeavesTheKernelLittleToWrite(t *testing.T) {
	scratch, err := OpenScratch(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	w, data := scratch.NewWriter(), make([]byte, 64<<10)
	defer w.Close()
	w.KeepPace()
	rand.Read(data)
	var last Location
	for range 16 << 20 / len(data) {
		if last, err = w.Add(t.Context(), chunk.Hash{}, data); err != nil {
			t.Fatal(err)
		}
	}
	file, err := os.Open(scratch.Path(last.Pack))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var pages unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
		t.Fatal(err)
	}
	if dirty := int(pages.Dirty) * os.Getpagesize(); dirty > 2*flushBytes {
		t.Errorf("%d KiB have yet to be written", dirty>>10)
	}
}
