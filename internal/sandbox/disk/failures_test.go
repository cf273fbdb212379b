package disk_test

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestAFailedRequestIsReportedOnceToItsOwnDisk(t *testing.T) {
	h, dir := newHost(t), t.TempDir()
	check(disk.CanSeeFailures(), unix.Mount("tmpfs", dir, "tmpfs", 0, "size=8m"))
	defer unix.Unmount(dir, unix.MNT_DETACH)
	h.pool = must(disk.NewPool(disk.Config{Dir: dir, Files: h.Files, Chunks: h.Chunks, Warm: 1}))
	t.Cleanup(func() { check(h.pool.Close()) })
	b, neighbour := h.attach(snapshot.Tree{}), h.attach(snapshot.Tree{})
	f := must(os.OpenFile(b.path("f"), os.O_CREATE|os.O_WRONLY|unix.O_DIRECT, 0o644))
	defer f.Close()
	data := must(unix.Mmap(-1, 0, 16<<20, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	defer unix.Munmap(data)
	if must(f.Write(data[:4096])); b.TakeFailure() {
		t.Error("a write that succeeded was reported")
	}
	if _, err := f.Write(data); !errors.Is(err, unix.ENOSPC) && !errors.Is(err, unix.EIO) {
		t.Fatalf("got %v", err)
	}
	if !b.TakeFailure() || b.TakeFailure() || neighbour.TakeFailure() {
		t.Error("the failure was not reported, or not once")
	}
}
