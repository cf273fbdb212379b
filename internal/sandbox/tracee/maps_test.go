package tracee

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// stripes maps n pages of a file privately, with a page that cannot be read after each, and writes to every other one.
func stripes(tb testing.TB, file, n int) (all []byte) {
	all, err := unix.Mmap(file, 0, 2*n*PageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	if err == nil {
		tb.Cleanup(func() { _ = unix.Munmap(all) })
		err = unix.Ftruncate(file, int64(len(all)))
	}
	for i := 0; i < n && err == nil; i++ {
		if err = unix.Mprotect(all[(2*i+1)*PageSize:][:PageSize], unix.PROT_NONE); i%2 == 0 {
			all[2*i*PageSize] = 1
		}
	}
	if err != nil {
		tb.Fatal(err)
	}
	return all
}

// deepFile returns a file beneath that many directories with long names.
func deepFile(tb testing.TB, depth int) (fd int) {
	fd, err := unix.Open(tb.TempDir(), unix.O_PATH, 0)
	for name := strings.Repeat("d", 250); depth > 0 && err == nil; depth-- {
		defer unix.Close(fd)
		if err = unix.Mkdirat(fd, name, 0o700); err == nil {
			fd, err = unix.Openat(fd, name, unix.O_PATH, 0)
		}
	}
	if err == nil {
		defer unix.Close(fd)
		fd, err = unix.Openat(fd, "striped file", unix.O_RDWR|unix.O_CREAT, 0o600)
	}
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = unix.Close(fd) })
	return fd
}

func TestSmapsIsReadInPieces(t *testing.T) {
	const n, depth = 40, 80 // the path is longer than a piece
	stripes(t, deepFile(t, depth), n)
	maps, err := ReadSmaps(os.Getpid())
	if err != nil {
		t.Fatal(err)
	}
	var i uint64
	for _, m := range maps {
		if !strings.HasSuffix(m.Path, "d/striped file") {
			continue
		}
		if m.Offset != i*PageSize || m.Size() != PageSize || m.Private != (i%4 == 0) || m.Has("wr") != (i%2 == 0) || len(m.Path) < 250*depth {
			t.Fatalf("mapping %d is %v at %d: %q, private: %v", i, m.Range, m.Offset, m.Flags, m.Private)
		}
		if alone, err := ReadSmapsAt(os.Getpid(), m.Start); err != nil || alone != m {
			t.Fatalf("alone, mapping %d is %v: %q, %v", i, alone.Range, alone.Flags, err)
		}
		i++
	}
	if i != 2*n {
		t.Errorf("found %d mappings of %d", i, 2*n)
	}
}

func BenchmarkSmaps(b *testing.B) {
	stripes(b, deepFile(b, 0), 8000)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := ReadSmaps(os.Getpid()); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAnEndedProcessIsNotAMissingMapping(t *testing.T) {
	zombie := exec.Command("true")
	if err := zombie.Start(); err != nil {
		t.Fatal(err)
	}
	defer zombie.Wait()
	for unix.Waitid(unix.P_PID, zombie.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
	for pid, want := range map[int]error{zombie.Process.Pid: ErrGone, os.Getpid(): unix.ENOENT} {
		if _, err := ReadSmapsAt(pid, 0); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
