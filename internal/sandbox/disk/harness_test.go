package disk_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/lazyfstest"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestMain(m *testing.M) { lazyfstest.Main(m) }

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(errs ...error) {
	if err := errors.Join(errs...); err != nil {
		panic(err)
	}
}

type host struct {
	*lazyfstest.Env
	t    testing.TB
	pool *disk.Pool
	size int64
	// first stands in for the empty tree.
	first snapshot.Tree
}

func newHost(t testing.TB) *host {
	env := lazyfstest.Start(t)
	pool := must(disk.NewPool(disk.Config{Dir: filepath.Join(env.Dir, "disks"), Files: env.Files, Chunks: env.Chunks, Scratch: env.Scratch, Warm: 4}))
	t.Cleanup(func() { check(pool.Close()) })
	h := &host{Env: env, t: t, pool: pool, size: 10 << 30}
	if strings.HasPrefix(t.Name(), servedTests) {
		h.first = h.treeWithALargeFile()
	}
	return h
}

// A box is a disk as a sandbox has it.
type box struct {
	*disk.Disk
	host  *host
	mount *os.File
}

func (h *host) attach(tree snapshot.Tree) *box {
	if tree.IsEmpty() && !h.first.IsEmpty() {
		tree = h.first
	}
	d := must(h.pool.Attach(h.t.Context(), tree, h.size))
	b := &box{d, h, must(d.Mount())}
	h.t.Cleanup(b.close)
	return b
}

func (b *box) close() {
	_ = b.mount.Close()
	check(b.Close())
}

func (b *box) path(name string) string {
	return fmt.Sprintf("/proc/%d/fd/%d/%s", os.Getpid(), b.mount.Fd(), name)
}

func (b *box) write(name, text string) {
	check(os.MkdirAll(filepath.Dir(b.path(name)), 0o755), os.WriteFile(b.path(name), []byte(text), 0o644))
}

// capture lets go of what it wrote at once, as a host does once it has saved that.
// It returns how many bytes that was.
func (b *box) capture() (snapshot.Tree, int64) {
	sink := b.host.Scratch.NewWriter()
	tree := must(b.Capture(b.host.t.Context(), sink))
	check(sink.Close())
	return tree, sink.Bytes()
}

// fork returns a child, which it has checked to be just like b.
func (b *box) fork() *box {
	b.host.t.Helper()
	want := b.list()
	tree, _ := b.capture()
	b.host.Scratch.Retain(tree.Packs())
	child := b.host.attach(tree)
	compare(b.host.t, want, child.list())
	return child
}

func compare(t testing.TB, want, got map[string]string) {
	t.Helper()
	all := maps.Clone(want)
	maps.Copy(all, got)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if want[name] != got[name] {
			t.Errorf("%s:\nwant %s\n got %s", name, want[name], got[name])
		}
	}
	if t.Failed() {
		t.FailNow()
	}
}

// list describes all that must survive a fork. It also checks that files with
// one inode number are one file, with as many names as it says.
func (b *box) list() map[string]string {
	b.host.t.Helper()
	found, names, links := map[string]string{}, map[uint64][]string{}, map[uint64]uint64{}
	check(fs.WalkDir(os.DirFS(b.path("")), ".", func(name string, entry fs.DirEntry, err error) error {
		var st unix.Stat_t
		path := b.path(name)
		if err == nil && entry.IsDir() {
			// Overlayfs changes the ctime of a new directory that it lists just after the last inherited file has left.
			must(os.ReadDir(path))
		}
		check(err, unix.Lstat(path, &st))
		if name == "." {
			st.Ctim = unix.Timespec{}
		}
		text := fmt.Sprintf("mode %o owner %d:%d atime %v mtime %v ctime %v xattrs %v", st.Mode, st.Uid, st.Gid, st.Atim, st.Mtim, st.Ctim, xattrs(path))
		switch st.Mode & unix.S_IFMT {
		case unix.S_IFREG:
			text += fmt.Sprintf(" data %.8x", sha256.Sum256(must(os.ReadFile(path))))
		case unix.S_IFDIR:
			dir := must(os.Open(path))
			text += fmt.Sprintf(" order %.8x", sha256.Sum256([]byte(strings.Join(must(dir.Readdirnames(0)), "/"))))
			check(dir.Close())
		case unix.S_IFLNK:
			text += " to " + must(os.Readlink(path))
		}
		text += fmt.Sprintf(" ino %d", snapshot.TreeInode(st.Ino))
		if st.Mode&unix.S_IFMT != unix.S_IFDIR {
			text += fmt.Sprintf(" nlink %d size %d rdev %d", st.Nlink, st.Size, st.Rdev)
			names[st.Ino], links[st.Ino] = append(names[st.Ino], name), st.Nlink
		}
		found[name] = text
		return nil
	}))
	for ino, list := range names {
		if uint64(len(list)) != links[ino] || found[list[0]] != found[list[len(list)-1]] {
			b.host.t.Fatalf("inode %d has %d links and the names %v", ino, links[ino], list)
		}
	}
	return found
}

func xattrs(path string) map[string]string {
	buf, found := make([]byte, 4096), map[string]string{}
	for key := range strings.SplitSeq(string(buf[:must(unix.Llistxattr(path, buf))]), "\x00") {
		if key != "" {
			found[key] = string(buf[:must(unix.Lgetxattr(path, key, buf))])
		}
	}
	return found
}

// dropInodes makes the kernel forget what it can of b, as it does when memory is short.
func (b *box) dropInodes() {
	for _, path := range []string{b.path(""), filepath.Dir(b.Lower().Path)} {
		// Reconfiguring a file system, even with nothing to change, prunes its dentries.
		context := must(unix.Fspick(unix.AT_FDCWD, path, unix.FSPICK_CLOEXEC))
		_ = unix.FsconfigReconfigure(context)
		check(unix.Close(context))
	}
}
