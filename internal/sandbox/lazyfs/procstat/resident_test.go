package procstat

import (
	"fmt"
	"os"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

func TestPagesThatArriveDuringAReadAreShownOnce(t *testing.T) {
	const size = 64 << 20
	pages := size / os.Getpagesize()
	var arrived []byte
	s := &server{usage: func(Usage) []byte {
		if arrived != nil {
			return []byte("0")
		}
		var err error
		if arrived, err = unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = unix.Munmap(arrived) })
		return fmt.Append(nil, pages)
	}}
	resident := func(run uint64) (n int) {
		text, status := s.text(File{Init: os.Getpid(), PID: os.Getpid(), Base: Statm, Run: run}, os.Getpid(), fuse.Caller{})
		if _, err := fmt.Sscan(string(text), new(int), &n); err != nil {
			t.Fatal(status, err)
		}
		return n
	}
	before := resident(0)
	if grown := resident(1) - before; grown < pages/2 || grown > pages*3/2 {
		t.Errorf("%d pages are shown as %d", pages, grown)
	}
}
