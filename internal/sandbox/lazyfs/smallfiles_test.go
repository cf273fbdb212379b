package lazyfs_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/lazyfstest"
	"github.com/forkyard/forkyard/internal/store/pagecache"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A grove is a tree of small files: TOP/dN/sub/fN, for the tops a and b.
type grove struct {
	*lazyfs.Attachment
	t    *testing.T
	env  *lazyfstest.Env
	data map[string][]byte
	inos map[string]uint64
}

const groveDirs, groveFiles = 4, 20

func leaf(top string, dir, n int) string { return fmt.Sprintf("%s/d%d/sub/f%02d", top, dir, n) }

func newGrove(t *testing.T) *grove {
	g := &grove{t: t, env: lazyfstest.Start(t), data: map[string][]byte{}, inos: map[string]uint64{}}
	dir := func(name string, entries ...snapshot.Entry) snapshot.Entry {
		return snapshot.Entry{Name: name, Mode: unix.S_IFDIR | 0o755, Dir: must(snapshot.WriteDir(t.Context(), g.env.Sink, entries))}
	}
	var tops []snapshot.Entry
	for _, top := range []string{"a", "b"} {
		dirs := []snapshot.Entry{{Name: "link", Mode: unix.S_IFLNK | 0o777, Link: "d0"}}
		for d := range groveDirs {
			var files []snapshot.Entry
			for n := range groveFiles {
				name := leaf(top, d, n)
				g.data[name], g.inos[name] = random(1+n*n*700), uint64(1000+len(g.inos))
				g.data[name][0] |= 1 // a file of one zero is a hole, with nothing to warm
				files = append(files, file(t, g.env.Sink, filepath.Base(name), g.inos[name], g.data[name]))
			}
			dirs = append(dirs, dir(fmt.Sprint("d", d), dir("sub", files...)))
		}
		tops = append(tops, dir(top, dirs...))
	}
	g.Attachment = attach(t, g.env, g.env.Sink, tops...)
	return g
}

// cat reads files in one process.
func (g *grove) cat(names ...string) {
	g.t.Helper()
	cmd := exec.CommandContext(g.t.Context(), "cat")
	var want []byte
	for _, name := range names {
		cmd.Args, want = append(cmd.Args, filepath.Join(g.Path, name)), append(want, g.data[name]...)
	}
	if got, err := cmd.Output(); err != nil || !bytes.Equal(got, want) {
		g.t.Fatalf("%v: got %d bytes and %v, want the %d written", names, len(got), err, len(want))
	}
}

func (g *grove) cached(name string) bool {
	return pagecache.Cached(filepath.Join(g.Path, name), 0, 0) >= int64(len(g.data[name]))
}

// awaitWarm waits until files are in the page cache, and checks what is there.
func (g *grove) awaitWarm(names ...string) {
	g.t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for _, name := range names {
		for ; !g.cached(name); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				g.t.Fatal(name, "was never warmed")
			}
		}
	}
	g.cat(names...)
}

func TestUsualFilesAreWarmedTogether(t *testing.T) {
	g, usual := newGrove(t), snapshot.FileSet{}
	var names []string
	for d := range groveDirs {
		names = append(names, leaf("a", d, 1), leaf("a", d, 9), leaf("a", d, 19))
	}
	elsewhere, unusual := leaf("b", 0, 5), leaf("a", 0, 5)
	for _, name := range append(names, elsewhere) {
		usual.Add(filepath.Dir(name), g.inos[name])
	}
	usual.Add("a/link/sub", g.inos[unusual])
	usual.Add("a/gone", 7)
	g.expect(usual)

	for _, name := range names[:3] {
		g.cat(name)
	}
	if warmed := must(g.env.Files.Stats(t.Context())).WarmedBytes; warmed > 0 {
		t.Errorf("%d bytes were warmed for programs that read a file each", warmed)
	}
	g.cat(names[3:6]...)
	g.awaitWarm(names[6:]...) // nothing warms those that were read, if the kernel has dropped them since
	g.cat(names[:6]...)
	if g.cached(elsewhere) || g.cached(unusual) {
		t.Error("other files were warmed too")
	}

	g.cat(unusual)
	if now := must(g.Usual(t.Context())); !now.Has("a/d0/sub", g.inos[unusual]) || !now.Has("b/d0/sub", g.inos[elsewhere]) || now.Has("a/d0/sub", g.inos[leaf("a", 0, 6)]) {
		t.Errorf("got %v, want what was expected and what was read", now)
	}
}

func TestTwoScansWarmATree(t *testing.T) {
	g := newGrove(t)
	var all []string
	for d := range groveDirs {
		for n := range groveFiles {
			all = append(all, leaf("a", d, n))
		}
	}
	g.cat(append(all[groveFiles:][:4:4], all[2*groveFiles:][:4]...)...)
	g.awaitWarm(all...)
	if g.cached(leaf("b", 0, 1)) {
		t.Error("another top directory was warmed too")
	}
}

func TestALargeDirectoryThatIsReadInItsOwnOrderIsWarmed(t *testing.T) {
	const count = 9000
	g := &grove{t: t, env: lazyfstest.Start(t), data: map[string][]byte{}}
	one, files := file(t, g.env.Sink, "", 0, []byte("x")), make([]snapshot.Entry, count)
	for i := range files {
		files[i] = one
		files[i].Name, files[i].Ino, files[i].Rank = fmt.Sprintf("%04d", i), uint64(100+i), uint32(1+i*997%count)
		g.data["d/"+files[i].Name] = []byte("x")
	}
	tree := must(snapshot.WriteDir(t.Context(), g.env.Sink, files))
	g.Attachment = attach(t, g.env, g.env.Sink, snapshot.Entry{Name: "d", Mode: unix.S_IFDIR | 0o755, Dir: tree})
	must(os.ReadDir(g.Path + "/d"))
	g.cat("d/5000", "d/0100", "d/7000", "d/3000")
	g.awaitWarm("d/0001", "d/4000", "d/8999")
}

// expect waits until the server has heard.
func (g *grove) expect(usual snapshot.FileSet) {
	g.Expect(usual)
	for len(must(g.Usual(g.t.Context()))) == 0 {
		time.Sleep(time.Millisecond)
	}
}
