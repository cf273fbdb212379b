package disk_test

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func random(n int) string {
	b := make([]byte, n)
	rand.Read(b)
	return string(b)
}

func TestFullDisk(t *testing.T) {
	h := newHost(t)
	h.size = 32 << 20
	b := h.attach(snapshot.Tree{})
	if err := os.WriteFile(b.path("f"), []byte(random(40<<20)), 0o644); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("got %v", err)
	}
	if used := b.Used(); used < h.size || used > h.size+h.size/20 {
		t.Errorf("full at %d bytes of %d", used, h.size)
	}
	b.fork()
}

func TestFullHost(t *testing.T) {
	h, dir := newHost(t), t.TempDir()
	check(unix.Mount("tmpfs", dir, "tmpfs", 0, "size=8m"))
	defer unix.Unmount(dir, unix.MNT_DETACH)
	h.pool = must(disk.NewPool(disk.Config{Dir: dir, Files: h.Files, Chunks: h.Chunks, Warm: 1}))
	t.Cleanup(func() { check(h.pool.Close()) })
	b := h.attach(snapshot.Tree{})
	check(b.Err())
	// The kernel may write some of it back at any time. But nothing fails until the host is full.
	if err := errors.Join(os.WriteFile(b.path("f"), []byte(random(16<<20)), 0o644), b.Err()); err != nil {
		var host unix.Statfs_t
		if check(unix.Statfs(dir, &host)); host.Bfree > host.Blocks/2 {
			t.Fatalf("with %d of the host's %d blocks free: %v", host.Bfree, host.Blocks, err)
		}
	}
	// Nothing else makes a volatile overlay write back at once.
	f := must(os.Open(b.path("f")))
	defer f.Close()
	check(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
	for deadline := time.Now().Add(time.Minute); b.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	if _, err := b.Capture(t.Context(), h.Sink); !errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestAFileSystemErrorIsDamage(t *testing.T) {
	b := newHost(t).attach(snapshot.Tree{})
	check(b.Err())
	check(b.Break())
	if err := b.Err(); !errors.Is(err, disk.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestOnlyChangesAreStored(t *testing.T) {
	h := newHost(t)
	parent := h.attach(snapshot.Tree{})
	parent.write("a/b/large", random(8<<20))
	parent.write("a/small", "x")
	parent.capture()
	tree, stored := parent.capture()
	if stored != 0 {
		t.Errorf("capturing again stored %d bytes", stored)
	}
	child := parent.fork()
	if same, stored := child.capture(); stored != 0 || same.Hash() != tree.Hash() {
		t.Errorf("an untouched child stored %d bytes, or differs", stored)
	}
	for _, b := range []*box{parent, child} {
		check(os.Rename(b.path("a/b/large"), b.path("a/moved")))
		f := must(os.OpenFile(b.path("a/moved"), os.O_WRONLY, 0))
		must(f.WriteAt([]byte(random(4096)), 5<<20))
		check(f.Close())
		if _, stored := b.capture(); stored > 32<<10 {
			t.Errorf("moving a file and changing a page stored %d bytes", stored)
		}
		b.fork()
	}
}

func TestStoresThroughAMapping(t *testing.T) {
	b := newHost(t).attach(snapshot.Tree{})
	b.write("f", strings.Repeat("-", 8192))
	f := must(os.OpenFile(b.path("f"), os.O_RDWR, 0))
	mapped := must(unix.Mmap(int(f.Fd()), 0, 8192, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	check(f.Close())
	for i := range byte(4) {
		mapped[0] = i // after the first, these leave ctime alone
		if i == 3 {
			check(unix.Munmap(mapped))
		}
		time.Sleep(15 * time.Millisecond) // so that the ctime is old enough to be believed
		b.fork()
	}
}

func TestChangesWithinOneTick(t *testing.T) {
	h := newHost(t)
	b := h.attach(snapshot.Tree{})
	for range 300 {
		text, got := random(8), make([]byte, 8)
		b.write("f", text)
		tree, _ := b.capture()
		must(must(snapshot.Lookup(t.Context(), h.Chunks, tree, "f")).Data.ReadAt(t.Context(), h.Chunks, got, 0))
		if string(got) != text {
			t.Fatal("a change was missed")
		}
	}
}

func TestSparseFile(t *testing.T) {
	b := newHost(t).attach(snapshot.Tree{})
	for generation := range int64(3) {
		f := must(os.OpenFile(b.path("f"), os.O_CREATE|os.O_WRONLY, 0o644))
		must(f.WriteAt([]byte("data"), (3-generation)<<37))
		check(f.Close())
		tree, _ := b.capture()
		if tree.DataBytes() > 3*snapshot.PageSize || b.Used() > 8<<20 {
			t.Fatalf("the tree has %d bytes, and the disk %d", tree.DataBytes(), b.Used())
		}
		b = b.host.attach(tree)
	}
	f := must(os.Open(b.path("f")))
	defer f.Close()
	for i := range int64(3) {
		got := make([]byte, 4)
		if must(f.ReadAt(got, (i+1)<<37)); string(got) != "data" {
			t.Errorf("got %q", got)
		}
	}
}

func TestInodeNumbersNeverCollide(t *testing.T) {
	h := newHost(t)
	// The first needs more inodes than a disk of this size has, and the second more than any.
	for _, ino := range []uint64{3_000_000, 1 << 40} {
		entries := []snapshot.Entry{{Name: "high", Mode: unix.S_IFREG, Ino: ino, Nlink: 1}}
		for i := range uint64(100) {
			entries = append(entries, snapshot.Entry{Name: string(rune('一' + i)), Mode: unix.S_IFREG, Ino: i + 1, Nlink: 1})
		}
		b := h.attach(must(snapshot.WriteDir(t.Context(), h.Sink, entries)))
		for _, name := range []string{"a", "b", "c"} {
			b.write(name, name)
			if ino < 1<<32 {
				b = b.fork()
			} else {
				tree, _ := b.capture()
				b = h.attach(tree)
				b.list()
			}
		}
	}
}

func TestDeepDirectories(t *testing.T) {
	b := newHost(t).attach(snapshot.Tree{})
	dir := must(unix.Open(b.path(""), unix.O_PATH|unix.O_CLOEXEC, 0))
	defer func() { check(unix.Close(dir)) }()
	for range disk.MaxDepth {
		check(unix.Mkdirat(dir, "long name", 0o755))
		next := must(unix.Openat(dir, "long name", unix.O_PATH|unix.O_CLOEXEC, 0))
		check(unix.Close(dir))
		dir = next
	}
	check(unix.Mkdirat(dir, "last", 0o755))
	if _, err := b.Capture(t.Context(), b.host.Sink); !errors.Is(err, disk.ErrTooDeep) {
		t.Fatalf("got %v", err)
	}
	check(unix.Unlinkat(dir, "last", unix.AT_REMOVEDIR))
	b.capture()
}

func TestImagesCannotCommandTheOverlay(t *testing.T) {
	h := newHost(t)
	file := snapshot.Entry{Name: "f", Mode: unix.S_IFREG | 0o644, Ino: 20, Nlink: 1, Data: must(snapshot.WriteBlob(t.Context(), h.Sink, strings.NewReader("own")))}
	file.Xattrs = map[string][]byte{"trusted.overlay.metacopy": nil, "trusted.overlay.redirect": []byte("/etc/shadow")}
	b := h.attach(must(snapshot.WriteDir(t.Context(), h.Sink, []snapshot.Entry{file})))
	if got := must(os.ReadFile(b.path("f"))); string(got) != "own" {
		t.Errorf("got %q", got)
	}
}

// Overlayfs finds a copied file's original by handle, which may lead to no name
// at all, or to one in another tree.
func TestCopiesSurviveReclaim(t *testing.T) {
	first := newHost(t).attach(snapshot.Tree{})
	first.write("dir/f", "old")
	b := first.fork()
	first.write("other", "")
	relative := first.fork()
	b.write("dir/f", "new")
	want := b.list()
	for _, nameIt := range []func(){
		func() {},
		func() { relative.list() },
		func() { relative.list(); relative.close(); time.Sleep(50 * time.Millisecond) },
	} {
		b.dropInodes()
		nameIt()
		compare(t, want, b.list())
		compare(t, want, b.list())
	}
}

// Opening a FIFO waits for a writer, and none can reach the upper layer's.
func TestWriteBackOutlastsADirectoryThatBecomesAFIFO(t *testing.T) {
	b := newHost(t).attach(snapshot.Tree{})
	check(os.Mkdir(b.path("a"), 0o755), unix.Mkfifo(b.path("b"), 0o644))
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range 2000 {
			b.WriteBack(t.Context())
		}
	}()
	for deadline := time.After(time.Minute); ; {
		select {
		case <-done:
			return
		case <-deadline:
			t.Fatal("WriteBack is stuck")
		default:
			check(unix.Renameat2(unix.AT_FDCWD, b.path("a"), unix.AT_FDCWD, b.path("b"), unix.RENAME_EXCHANGE))
		}
	}
}

func TestWriteBackWritesLargeFilesOut(t *testing.T) {
	b := newHost(t).attach(snapshot.Tree{})
	b.write("a/b/large", random(4<<20))
	if b.WriteBack(t.Context()); b.Footprint().Dirty > 0 {
		t.Errorf("%+v", b.Footprint())
	}
}

func TestAHeavyWriterGetsAShortQueue(t *testing.T) {
	b := newHost(t).attach(snapshot.Tree{})
	was := string(must(b.QueueLength()))
	b.write("large", random(66<<20))
	b.WriteBack(t.Context())
	if b.Pace(); string(must(b.QueueLength())) != "4\n" {
		t.Errorf("the queue has length %q", must(b.QueueLength()))
	}
	if b.RestoreQueue(); string(must(b.QueueLength())) != was {
		t.Errorf("the queue has length %q, and had %q", must(b.QueueLength()), was)
	}
}

// What a new disk shows of its upper layer must not depend on what was done with that before.
func TestAReusedLayerLooksNew(t *testing.T) {
	h := newHost(t)
	parent := h.attach(snapshot.Tree{})
	parent.populate("inherited", 100)
	tree, _ := parent.capture()
	h.Scratch.Retain(tree.Packs())
	describe := func(b *box) map[string]string {
		seen := b.list()
		var space unix.Statfs_t
		check(unix.Statfs(b.path(""), &space))
		seen["free"] = fmt.Sprint(space.Bfree, space.Bavail, space.Ffree, b.Used())
		for i := range 200 {
			name := fmt.Sprint("new/", i)
			b.write(name, "")
			check(os.Truncate(b.path(name), 8192))
			var st unix.Stat_t
			check(unix.Stat(b.path(name), &st))
			seen[name] = fmt.Sprintf("%d %x", st.Ino, sha256.Sum256(must(os.ReadFile(b.path(name)))))
		}
		return seen
	}
	first := h.attach(tree)
	want := describe(first)

	first.populate("secret", 50)
	first.write("inherited/d0/f0", "changed")
	check(os.RemoveAll(first.path("inherited/d1")), os.Chmod(first.path(""), 0o700), unix.Setxattr(first.path(""), "user.secret", []byte("x"), 0))
	check(unix.Mkfifo(first.path("pipe"), 0), os.Symlink("/etc", first.path("link")))
	const secret = "known only to the first user"
	first.write(secret, secret)
	check(first.Sync())
	layer, image := first.Layer(), first.Image()
	if !holds(image, secret) {
		t.Fatal("the first user's file has not reached the image")
	}
	h.pool.Settle()
	first.close()
	h.pool.Settle()
	time.Sleep(1100 * time.Millisecond) // ext4 does not take an inode for deleted until the next second
	second := h.attach(tree)
	if second.Layer() != layer {
		t.Fatal("the layer was not used again")
	}
	if holds(image, secret) {
		t.Error("the image still has the name or the contents of the first user's file")
	}
	compare(t, want, describe(second))
}

// holds searches a sparse file.
func holds(file *os.File, text string) bool {
	for at := int64(0); ; {
		start, err := file.Seek(at, unix.SEEK_DATA)
		if err != nil {
			return false
		}
		at = must(file.Seek(start, unix.SEEK_HOLE))
		data := make([]byte, at-start)
		must(file.ReadAt(data, start))
		if strings.Contains(string(data), text) {
			return true
		}
	}
}

func TestALayerIsNotReusedIfAnythingIsLeftOfItsUser(t *testing.T) {
	for name, leave := range map[string]func(*testing.T, *box){
		"a mount": func(t *testing.T, b *box) {
			mount := must(b.Mount())
			t.Cleanup(func() { check(mount.Close()) })
		},
		"an open file": func(t *testing.T, b *box) {
			file := must(b.OpenWritten("file"))
			t.Cleanup(func() { check(file.Close()) })
		},
		"an error":      func(_ *testing.T, b *box) { check(b.Break()) },
		"a lower limit": func(_ *testing.T, b *box) { check(b.Shrink(1 << 20)) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			first := h.attach(snapshot.Tree{})
			first.write("file", "secret")
			leave(t, first)
			layer := first.Layer()
			h.pool.Settle()
			first.close()
			h.pool.Settle()
			if h.attach(snapshot.Tree{}).Layer() == layer {
				t.Error("the layer was used again")
			}
		})
	}
}
