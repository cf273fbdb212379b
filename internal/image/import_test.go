package image

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"github.com/forkyard/forkyard/internal/store/snapshot/snapshottest"
)

type entry struct {
	tar.Header
	data string
}

func file(name, data string) entry {
	return entry{tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: 0o644, Size: int64(len(data))}, data}
}

func special(kind byte, name, link string) entry {
	return entry{Header: tar.Header{Typeflag: kind, Name: name, Linkname: link, Mode: 0o755}}
}

func archive(t testing.TB, entries ...entry) []byte {
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for _, e := range entries {
		must(t, w.WriteHeader(&e.Header))
		io.WriteString(w, e.data)
	}
	must(t, w.Close())
	return out.Bytes()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// imported is an image, read back from its snapshot.
type imported struct {
	store   *snapshottest.Memory
	entries map[string]snapshot.Entry
}

func tryImport(t testing.TB, ctx context.Context, r io.Reader) (imported, error) {
	img := imported{&snapshottest.Memory{}, map[string]snapshot.Entry{}}
	root, err := Import(ctx, r, img.store)
	if err != nil {
		return img, err
	}
	manifest, err := snapshot.Open(t.Context(), img.store, root)
	must(t, err)
	names := map[uint64]uint32{}
	must(t, snapshot.DiffTrees(t.Context(), img.store, snapshot.Tree{}, manifest.Files, func(path string, _, e *snapshot.Entry) error {
		img.entries[strings.TrimPrefix(path, "/")] = *e
		names[e.Ino]++
		return nil
	}))
	for path, e := range img.entries {
		want := e.Nlink
		if e.Mode&syscall.S_IFMT == syscall.S_IFDIR {
			want = 1
		}
		if kind := e.Mode & syscall.S_IFMT; names[e.Ino] != want || kind == syscall.S_IFCHR || kind == syscall.S_IFBLK || e.UID > maxID {
			t.Fatalf("%s has %d names: %+v", path, names[e.Ino], e)
		}
	}
	return img, nil
}

func mustImport(t testing.TB, r io.Reader) imported {
	t.Helper()
	img, err := tryImport(t, t.Context(), r)
	must(t, err)
	return img
}

// expect checks files' contents. "" means that there is no such path.
func (img imported) expect(t testing.TB, files map[string]string) {
	t.Helper()
	for path, want := range files {
		e, found := img.entries[path]
		got := make([]byte, e.Data.Size())
		_, _ = e.Data.ReadAt(t.Context(), img.store, got, 0)
		if string(got) != want || found != (want != "") {
			t.Errorf("%s: found %v with %.40q, want %.40q", path, found, got, want)
		}
	}
}

func TestImportKeepsFilesAndAttributes(t *testing.T) {
	large := make([]byte, 3*smallFile+17)
	rand.NewChaCha8([32]byte{}).Read(large)
	tool := file("usr/bin/tool", "tool")
	tool.Mode, tool.Uid, tool.Gid, tool.ModTime = 0o4750, 197609, 3<<30, time.Unix(1700000000, 0)
	tool.PAXRecords = map[string]string{
		xattrRecord + "user.note": "kept", xattrRecord + "trusted.overlay.redirect": "/etc", xattrRecord + "user.overlay.opaque": "y",
	}
	img := mustImport(t, bytes.NewReader(archive(t,
		special(tar.TypeDir, "./", ""), tool, file("/large", string(large)),
		special(tar.TypeSymlink, "bin", "usr/bin"), special(tar.TypeLink, "bin/alias", "bin/tool"),
		special(tar.TypeDir, "usr", ""), special(tar.TypeChar, "dev/mem", ""), file("old", "1"), file("old", "2"), file(".wh.old", "plain"),
	)))
	img.expect(t, map[string]string{"usr/bin/alias": "tool", "large": string(large), "old": "2", ".wh.old": "plain", "dev/mem": ""})
	got := img.entries["usr/bin/tool"]
	if got.Mode != syscall.S_IFREG|0o4750 || got.UID != 197609 || got.GID != nobody || got.Nlink != 2 || !got.Mtime.Equal(tool.ModTime) ||
		len(got.Xattrs) != 1 || string(got.Xattrs["user.note"]) != "kept" {
		t.Errorf("tool is %+v", got)
	}
	if img.entries["tmp"].Mode != syscall.S_IFDIR|0o1777 || img.entries["usr"].Nlink != 3 {
		t.Errorf("tmp is %+v, and usr is %+v", img.entries["tmp"], img.entries["usr"])
	}
}

func TestLinksStayInsideTheImage(t *testing.T) {
	mustImport(t, bytes.NewReader(archive(t,
		special(tar.TypeSymlink, "up", "../../../etc"), file("up/passwd", "mine"),
		special(tar.TypeSymlink, "a/abs", "/etc"), file("a/abs/shadow", "also mine"),
		special(tar.TypeSymlink, "last", "/etc/passwd"), file("last", "replaces the link"),
	))).expect(t, map[string]string{"etc/passwd": "mine", "etc/shadow": "also mine", "last": "replaces the link"})
}

// gnuTar archives a sparse file with GNU tar, as Go's writer cannot.
func gnuTar(t testing.TB, size int64) []byte {
	dir := t.TempDir()
	f, err := os.Create(filepath.Join(dir, "sparse"))
	must(t, err)
	_, err = f.WriteAt([]byte("end"), size-3)
	must(t, errors.Join(err, f.Close()))
	out, err := exec.Command("tar", "-C", dir, "--sparse", "-c", "sparse").Output()
	must(t, err)
	return out
}

func TestSparseFileStaysSparse(t *testing.T) {
	img := mustImport(t, bytes.NewReader(gnuTar(t, 64<<20)))
	if data := img.entries["sparse"].Data; data.Size() != 64<<20 || data.DataBytes() > snapshot.PageSize {
		t.Errorf("%d bytes of data in %d", data.DataBytes(), data.Size())
	}
}

func hostileArchives(t testing.TB) map[string][]byte {
	whole := archive(t, file("a", "1"), file("b", strings.Repeat("x", 2*smallFile)))
	deep := []entry{special(tar.TypeSymlink, "l0", ".")}
	for i := range 10 {
		deep = append(deep, special(tar.TypeSymlink, fmt.Sprint("l", i+1), fmt.Sprint("l", i, strings.Repeat("/d", 100))))
	}
	return map[string][]byte{
		"nothing":             nil,
		"no files":            archive(t),
		"not a tar":           bytes.Repeat([]byte("junk"), 1000),
		"cut between files":   whole[:1024],
		"cut in a small file": whole[:512],
		"cut in a large file": whole[:smallFile],
		"escape":              archive(t, file("a/../../etc/passwd", "x")),
		"hard link out":       archive(t, special(tar.TypeLink, "a", "../etc/shadow")),
		"hard link to host":   archive(t, special(tar.TypeLink, "a", "/etc/shadow")),
		"hard link to dir":    archive(t, special(tar.TypeDir, "d", ""), special(tar.TypeLink, "d/loop", "d")),
		"link loop":           archive(t, special(tar.TypeSymlink, "a", "a"), file("a/b", "x")),
		"empty link":          archive(t, special(tar.TypeSymlink, "a", "")),
		"root as a link":      archive(t, special(tar.TypeSymlink, ".", "/")),
		"file as a directory": archive(t, file("a", "x"), file("a/b", "x")),
		"long name":           archive(t, file(strings.Repeat("n", 256), "x")),
		"deep by links":       archive(t, append(deep, file("l10/a", "x"))...),
		"CW-10: data in dev":  archive(t, file("train/a", "x"), file("dev/split/a", "x")),
		"CW-10: data as sys":  archive(t, file("sys", "x")),
		"absurd size":         gnuTar(t, 1<<40),
	}
}

func TestHostileArchivesAreInvalid(t *testing.T) {
	for name, data := range hostileArchives(t) {
		if _, err := tryImport(t, t.Context(), bytes.NewReader(data)); api.KindOf(err) != api.Invalid {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestBrokenStreamIsNotBlamedOnTheArchive(t *testing.T) {
	broken := errors.New("connection reset")
	data := archive(t, file("a", strings.Repeat("x", 5000)))
	if _, err := tryImport(t, t.Context(), io.MultiReader(bytes.NewReader(data[:2000]), iotest.ErrReader(broken))); !errors.Is(err, broken) {
		t.Fatal(err)
	}
}

func FuzzImport(f *testing.F) {
	for _, data := range hostileArchives(f) {
		f.Add(data[:min(len(data), 16<<10)])
	}
	layer := entry{Header: tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{layerRecord: "1"}}}
	f.Add(archive(f, file("d/a", "1"), special(tar.TypeLink, "b", "d/a"), special(tar.TypeSymlink, "l", "d"),
		layer, file("l/c", "2"), file("d/"+opaqueMarker, ""), file(".wh.b", "")))
	f.Fuzz(func(t *testing.T, data []byte) {
		// Without good checksums no mutated header would be read.
		data = bytes.Clone(data)
		for at := 0; at+512 <= len(data); at += 512 {
			if block := data[at : at+512]; bytes.HasPrefix(block[257:], []byte("ustar")) {
				sum := 0
				copy(block[148:], "        ")
				for _, b := range block {
					sum += int(b)
				}
				copy(block[148:], fmt.Sprintf("%06o\x00", sum))
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second) // for huge holes
		defer cancel()
		if _, err := tryImport(t, ctx, bytes.NewReader(data)); err != nil && api.KindOf(err) != api.Invalid && ctx.Err() == nil {
			t.Fatal(err)
		}
	})
}

func BenchmarkImportBase(b *testing.B) {
	path, _, err := Base(b.Context())
	must(b, err)
	data, err := os.ReadFile(path)
	must(b, err)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		_, err := Import(b.Context(), bytes.NewReader(data), &snapshottest.Memory{})
		must(b, err)
	}
}
