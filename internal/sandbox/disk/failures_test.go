package disk_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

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

// CI-10
func TestFailuresPrintedBeforeTheLogWasOpenedCountAgainstItsBurst(t *testing.T) {
	for age, want := range map[time.Duration]string{time.Second: "[] true", time.Minute: "[] false"} {
		ends := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
		for range 10 {
			must(unix.Write(ends[1], []byte("3,1,3600000000,-;I/O error, dev loop7, sector 8 op 0x0:(READ)\n")))
		}
		now := time.Now()
		if got := fmt.Sprint(disk.KernelLogOpenedAt(ends[0], now, time.Hour+age)(now)); got != want {
			t.Errorf("%v after the burst: got %s, want %s", age, got, want)
		}
		unix.Close(ends[0])
		unix.Close(ends[1])
	}
}

func TestTheKernelsLogStandsInForTheTracepoint(t *testing.T) {
	ends := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])
	drain, now := disk.KernelLog(ends[0]), time.Now()
	expect := func(after time.Duration, want string, lines ...string) {
		t.Helper()
		for _, line := range lines {
			must(unix.Write(ends[1], []byte("3,1,2,-;"+line+", sector 8 op 0x0:(READ) flags 0x0 phys_seg 1 prio class 0\n")))
		}
		now = now.Add(after)
		if got := fmt.Sprint(drain(now)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	expect(0, "[loop7] false", "I/O error, dev loop7", "operation not supported error, dev loop8", "I/O error, dev vda")
	must(unix.Write(ends[1], []byte("6,1,2,-;x error, dev loop7, sector 1 op 0x\n")))
	expect(0, "[] false", "x[9]: segfault at 0 ip 0 sp 0 error 4 in x error, dev loop7")
	expect(time.Second, "[] true", slices.Repeat([]string{"I/O error, dev vda"}, 7)...) // it prints no more for a while
	expect(time.Minute, "[] true")
	expect(0, "[] false")
}
