//go:build known

package pager

import (
	"io"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/knownbug"
)

// A fork tells its userfaultfds one after another, once it has copied the address space. So a second one, for a lower
// address, holds the forking thread just where it would otherwise have to lose its processor.
func TestAChildKeepsUntouchedPagesThatItsParentDiscardsAfterTheCopy(t *testing.T) {
	if knownbug.Shows(t, "MEM-14", `the child is from before the discard, but reads "\\x00"`) {
		return
	}
	// The forking thread cannot be stopped, and keeps its place in Go's scheduler.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	if got := forkHeld(t, func([]byte) {}); got != "-x" {
		t.Fatalf("left alone, the child reads %q", got)
	}
	got := forkHeld(t, func(area []byte) {
		area[pageSize-1] = '!'
		succeed(t, unix.Madvise(area[pageSize:], unix.MADV_DONTNEED))
	})
	if got[0] == '-' && got[1] != 'x' {
		t.Errorf("the child is from before the discard, but reads %q", got[1:])
	}
}

// forkHeld forks with a plain page that ends in '-', and an offloaded one that begins with 'x'. It returns what the child has there.
func forkHeld(t *testing.T, afterTheCopy func(area []byte)) string {
	t.Helper()
	p, err := New(Config{Dir: t.TempDir()})
	succeed(t, err)
	defer p.Close()
	g := p.NewGroup(func(err error) { t.Error(err) })
	defer g.Close()
	newFD := func() int {
		fd, _, errno := unix.Syscall(unix.SYS_IOCTL, g.Device().Fd(), NewRequest, NewFlags)
		if errno != 0 {
			t.Fatal(errno)
		}
		return int(fd)
	}
	area, err := unix.Mmap(-1, 0, 2*pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	succeed(t, err)
	copy(area[pageSize-1:], "-x")
	start := uint64(reflect.ValueOf(area).Pointer())
	paged := []Range{pageAt(start + pageSize)}

	space, err := g.Attach(newFD())
	succeed(t, err)
	succeed(t, space.Adopt(paged[0]))
	stopped, err := space.Scan(os.Getpid(), paged, ForAnything)
	succeed(t, err)
	succeed(t, stopped.Offload(t.Context(), paged, func([]Range) error { return unix.Madvise(area[pageSize:], unix.MADV_DONTNEED) }))

	fd := newFD()
	succeed(t, handshake(fd))
	gate := newUserfault(fd)
	defer gate.file.Close()
	succeed(t, gate.register(pageAt(start), trapMissing))
	r, w, err := os.Pipe()
	succeed(t, err)
	defer r.Close()
	child := make(chan int)
	go func() {
		pid := forkAndWrite(w.Fd(), uintptr(start+pageSize-1), 2)
		w.Close()
		child <- pid
	}()
	for n := 0; n <= 0; {
		n, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, -1)
	}
	afterTheCopy(area)
	var message [messageSize]byte
	_, err = gate.file.Read(message[:])
	succeed(t, err)
	defer unix.Close(parseMessage(message[:]).fd)
	_, err = unix.Wait4(<-child, nil, 0, nil)
	succeed(t, err)
	got, err := io.ReadAll(r)
	succeed(t, err)
	return string(got)
}

//go:nosplit
//go:norace
func forkAndWrite(fd, addr, size uintptr) int {
	pid, _, errno := syscall.RawSyscall(unix.SYS_FORK, 0, 0, 0)
	if errno == 0 && pid == 0 {
		_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, fd, addr, size)
		_, _, _ = syscall.RawSyscall(unix.SYS_EXIT_GROUP, 0, 0, 0)
	}
	return int(pid)
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
