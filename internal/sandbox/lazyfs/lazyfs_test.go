package lazyfs_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/lazyfstest"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestMain(m *testing.M) { lazyfstest.Main(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func file(t *testing.T, sink pack.Sink, name string, ino uint64, data []byte) snapshot.Entry {
	return snapshot.Entry{Name: name, Mode: unix.S_IFREG | 0o644, Ino: ino, Nlink: 1, Data: must(snapshot.WriteBlob(t.Context(), sink, bytes.NewReader(data)))}
}

func attach(t *testing.T, env *lazyfstest.Env, sink pack.Sink, entries ...snapshot.Entry) *lazyfs.Attachment {
	return must(env.Files.AttachTree(t.Context(), must(snapshot.WriteDir(t.Context(), sink, entries))))
}

func expect(t *testing.T, path string, want []byte) {
	t.Helper()
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s: got %d bytes and %v, want the %d written", path, len(got), err, len(want))
	}
}

func reads(t *testing.T, env *lazyfstest.Env) int64 { return must(env.Files.Stats(t.Context())).Reads }

// attachBlob shows a blob as the file f of a tree, and returns its path too.
func attachBlob(t *testing.T, env *lazyfstest.Env, b snapshot.Blob) (*lazyfs.Attachment, string) {
	a := attach(t, env, env.Sink, snapshot.Entry{Name: "f", Mode: unix.S_IFREG | 0o644, Ino: 20, Nlink: 1, Data: b})
	return a, a.Path + "/f"
}

func TestSparseBlob(t *testing.T) {
	env, data := lazyfstest.Start(t), random(3*snapshot.PageSize)
	const at, size = 0x7f00_0000_1000, 1 << 47
	editor := snapshot.Edit(env.Chunks, env.Sink, snapshot.Blob{})
	must(0, errors.Join(editor.Write(t.Context(), at, data), editor.Truncate(t.Context(), size)))
	_, path := attachBlob(t, env, must(editor.Finish(t.Context())))
	fd := must(unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0))
	defer unix.Close(fd)

	mapped := must(unix.Mmap(fd, at-snapshot.PageSize, 5*snapshot.PageSize, unix.PROT_READ|unix.PROT_WRITE|unix.PROT_EXEC, unix.MAP_PRIVATE))
	defer unix.Munmap(mapped)
	if zeros := make([]byte, snapshot.PageSize); !bytes.Equal(mapped, slices.Concat(zeros, data, zeros)) {
		t.Error("the mapping has the wrong bytes")
	}
	if got := must(unix.Seek(fd, 0, unix.SEEK_DATA)); got != at {
		t.Errorf("data starts at %#x", got)
	}
	end := must(unix.Seek(fd, at, unix.SEEK_HOLE))
	if _, err := unix.Seek(fd, end, unix.SEEK_DATA); end != at+int64(len(data)) || !errors.Is(err, unix.ENXIO) {
		t.Errorf("data ends at %#x, and after it: %v", end, err)
	}
}

func TestPageCacheIsSharedAndKept(t *testing.T) {
	env, data := lazyfstest.Start(t), random(2<<20)
	store := func() snapshot.Blob { return must(snapshot.WriteBlob(t.Context(), env.Sink, bytes.NewReader(data))) }
	b := store()
	first, path := attachBlob(t, env, b)
	expect(t, path, data)
	must(0, first.Close())

	before := reads(t, env)
	elsewhere, path := attachBlob(t, env, store())
	expect(t, path, data)
	if reads(t, env) != before {
		t.Error("a blob of equal content was read again")
	}

	must(0, elsewhere.Close())
	must(0, env.Files.Evict(t.Context(), cache.Eviction{}))
	_, path = attachBlob(t, env, b)
	expect(t, path, data)
	if reads(t, env) == before {
		t.Error("Evict kept the page cache")
	}
}

func TestOnlyEqualRecordsShareAnInode(t *testing.T) {
	env, data := lazyfstest.Start(t), random(1000)
	one := attach(t, env, env.Sink, file(t, env.Sink, "a", 20, data))
	two := attach(t, env, env.Sink, file(t, env.Sink, "renamed", 20, data), file(t, env.Sink, "twin", 21, data))
	handle := func(a *lazyfs.Attachment, name string) string {
		h, _, err := unix.NameToHandleAt(unix.AT_FDCWD, filepath.Join(a.Path, name), 0)
		must(0, err)
		return string(h.Bytes())
	}
	if handle(one, "a") != handle(two, "renamed") {
		t.Error("equal records are two inodes")
	}
	if handle(two, "renamed") == handle(two, "twin") {
		t.Error("equal contents are one inode")
	}
}

func TestSharedFileOutlivesTheFirstTree(t *testing.T) {
	env, data := lazyfstest.Start(t), random(1<<20)
	doomed := env.Scratch.NewWriter()
	kept := attach(t, env, env.Sink, file(t, env.Sink, "f", 20, data))
	gone := attach(t, env, doomed, file(t, doomed, "f", 20, data))
	must(os.Stat(kept.Path + "/f"))
	must(os.Stat(gone.Path + "/f"))
	must(0, errors.Join(gone.Close(), doomed.Close()))
	expect(t, kept.Path+"/f", data)
}

func TestClosedTreesAreForgotten(t *testing.T) {
	env := lazyfstest.Start(t)
	for i := range uint64(300) {
		a := attach(t, env, env.Sink, file(t, env.Sink, "f", 20+i, random(10)))
		must(os.ReadDir(a.Path))
		must(0, a.Close())
	}
	must(0, env.Files.Evict(t.Context(), cache.Eviction{}))
	// The kernel tells the server in its own time.
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		stats := must(env.Files.Stats(t.Context()))
		if stats.Attachments == 0 && stats.Nodes == 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("still held: %+v", stats)
		}
	}
}

func TestLostChunkMakesTheReaderWait(t *testing.T) {
	env := lazyfstest.Start(t)
	doomed := env.Scratch.NewWriter()
	a := attach(t, env, env.Sink, file(t, doomed, "f", 20, random(5000)))
	must(0, doomed.Close())

	// The second reader waits for the first one's page, and must not get its error.
	readers := map[int]*exec.Cmd{}
	for range 2 {
		cat := exec.Command("cat", a.Path+"/f")
		must(0, cat.Start())
		readers[cat.Process.Pid] = cat
	}
	for len(readers) > 0 {
		select {
		case f := <-env.Files.Failures():
			if !errors.Is(f.Err, chunk.ErrCorrupt) || !slices.Equal(f.Paths, []string{a.Path}) {
				t.Fatalf("got %+v", f)
			}
			if cat := readers[f.PID]; cat != nil {
				delete(readers, f.PID)
				must(0, cat.Process.Kill())
				if _ = cat.Wait(); !cat.ProcessState.Sys().(syscall.WaitStatus).Signaled() {
					t.Fatalf("the reader ended by itself: %v", cat.ProcessState)
				}
			}
		case <-time.After(30 * time.Second):
			t.Fatal("a reader was never reported")
		}
	}
	if _, err := os.ReadFile(a.Path + "/f"); !errors.Is(err, unix.EIO) {
		t.Errorf("the client's own read gave %v", err)
	}
}

func TestStrangersCanOnlyUseWhatTheyAreHanded(t *testing.T) {
	env, data := lazyfstest.Start(t), random(5000)
	a := attach(t, env, env.Sink, file(t, env.Sink, "f", 20, data))
	handed, mount := must(os.Open(a.Path+"/f")), must(os.Open(filepath.Dir(a.Path)))
	defer handed.Close()
	defer mount.Close()
	cat := func(path string) ([]byte, error) {
		ids := []syscall.SysProcIDMap{{HostID: 200000, Size: 1}}
		cmd := exec.Command("cat", path)
		cmd.Stdin, cmd.ExtraFiles = handed, []*os.File{mount}
		cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWUSER, UidMappings: ids, GidMappings: ids, Credential: &syscall.Credential{NoSetGroups: true}}
		return cmd.Output()
	}
	if got, err := cat("-"); err != nil || !bytes.Equal(got, data) {
		t.Errorf("reading a handed file: %v", err)
	}
	if _, err := cat("/proc/self/fd/3/" + filepath.Base(a.Path) + "/f"); err == nil {
		t.Error("a stranger opened a file by name")
	}
}

func TestSimilarTreesShareLayers(t *testing.T) {
	env := lazyfstest.Start(t)
	dir := func(name string, entries ...snapshot.Entry) snapshot.Entry {
		return snapshot.Entry{Name: name, Mode: unix.S_IFDIR | 0o755, Dir: must(snapshot.WriteDir(t.Context(), env.Sink, entries))}
	}
	data := random(100)
	bin := dir("bin", file(t, env.Sink, "sh", 20, data))
	task := func(ino uint64) *lazyfs.Attachment {
		root := dir("", dir("usr", bin, dir("local", file(t, env.Sink, "package", ino, nil))))
		return must(env.Files.AttachLayers(t.Context(), root.Dir))
	}
	one, two := task(21), task(22)
	if one.Below[0] == two.Below[0] || one.Below[1] != two.Below[1] {
		t.Fatalf("got %v and %v", one.Below, two.Below)
	}
	must(0, errors.Join(one.Close(), env.Files.Evict(t.Context(), cache.Eviction{})))
	expect(t, two.Below[1]+"/usr/bin/sh", data)
}

func TestTouched(t *testing.T) {
	env := lazyfstest.Start(t)
	sub := must(snapshot.WriteDir(t.Context(), env.Sink, []snapshot.Entry{
		file(t, env.Sink, "read", 20, random(8<<20)), file(t, env.Sink, "unread", 21, random(100)),
	}))
	a := attach(t, env, env.Sink, snapshot.Entry{Name: "dir", Mode: unix.S_IFDIR, Dir: sub})
	f := must(os.Open(a.Path + "/dir/read"))
	defer f.Close()
	must(f.ReadAt(make([]byte, 10), 5<<20))
	hints := must(a.Touched(t.Context()))
	if len(hints) != 2 || hints[0].Path != "dir" || hints[0].Ranges != nil || hints[1].Path != "dir/read" || hints[1].Ranges[0].Offset != 5<<20 {
		t.Errorf("got %+v", hints)
	}
}
