package snapshot

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot/snapshottest"
)

// Off, as a test that rewrites its own answer checks nothing. Turn it on once for each new version of the format. Nothing was measured. See
// journal/snapshot-format.md.
var update = flag.Bool("update", false, "write the golden snapshot of a NEW format version; old ones must stay readable")

var golden = fmt.Sprintf("testdata/v%d", formatVersion)

// specimen has every kind of node, link and record.
func specimen(r Reader, sink pack.Sink) *Manifest {
	e := Edit(r, sink, Blob{})
	check(errors.Join(
		e.Write(ctx, 1<<46, bytes.Repeat([]byte("heap"), 40_000)), e.Write(ctx, 1<<46+PageSize, []byte("dirty")),
		e.Write(ctx, 5, []byte("low")), e.Truncate(ctx, 1<<47)))
	many := make([]Entry, 900)
	for i := range many {
		many[i].Name = fmt.Sprint(i)
	}
	at := time.Unix(1_800_000_000, 5).UTC()
	files := must(WriteDir(ctx, sink, []Entry{
		{Name: "many", Mode: 0o40755, Dir: must(WriteDir(ctx, sink, many))},
		{Name: "link", Mode: 0o120777, Link: "file"},
		{
			Name: "file", Mode: 0o100644, UID: 1, GID: 2, Ino: 3, Nlink: 4, Rdev: 5, Mtime: at, Ctime: at.Add(1), Atime: at.Add(2),
			Xattrs: map[string][]byte{"user.a": {1}}, Data: must(WriteBlob(ctx, sink, bytes.NewReader([]byte("text")))),
		},
	})).WithSelf(Entry{Mode: 0o40700})
	hints := []Hint{{Path: "file", Ranges: []Range{{0, 4}}}, {Memory: 1, Ranges: []Range{{5, 3}, {1 << 46, 9}}}}
	return &Manifest{Files: files, Memory: []Blob{{}, must(e.Finish(ctx))}, State: []byte("state"), WorkingSet: hints}
}

// Snapshots in users' stores must stay readable, and equal content must keep its digest.
func TestStoredFormatStaysReadable(t *testing.T) {
	chunks := new(snapshottest.Memory)
	want := specimen(chunks, chunks)
	fresh := must(Write(ctx, chunks, want))
	if *update {
		u := pack.NewUploader(must(blob.Open(ctx, golden)), pack.UploadID{1}, nil)
		root := must(NewRewriter(chunks, u, everything).Rewrite(ctx, fresh))
		check(errors.Join(u.Flush(ctx), os.WriteFile(golden+"/root", root.Marshal(), 0o644)))
	}
	dir := t.TempDir()
	check(os.CopyFS(dir, os.DirFS(golden)))
	stored := must(cache.New(cache.Config{Store: must(blob.Open(ctx, dir))}))
	var root Root
	check(root.Unmarshal(must(os.ReadFile(golden + "/root"))))
	audit(stored, root)
	got := must(Open(ctx, stored, root))
	text := make([]byte, 7)
	must(got.Memory[1].ReadAt(ctx, stored, text, 1<<46+PageSize-1))
	if root.Digest() != fresh.Digest() || string(text) != "pdirtye" || string(got.State) != "state" || !reflect.DeepEqual(got.WorkingSet, want.WorkingSet) {
		t.Errorf("digest %s, want %s; read %q and %+v", root.Digest(), fresh.Digest(), text, got)
	}
	for _, name := range []string{"file", "link", "many/899"} {
		if e := must(Lookup(ctx, stored, got.Files, name)); !e.Equal(must(Lookup(ctx, chunks, want.Files, name))) {
			t.Errorf("%s: %+v", name, e)
		}
	}
}

// forger gives other bytes for one node, as if they had passed their hash.
type forger struct {
	Reader
	hash chunk.Hash
	data []byte
}

func (f forger) Get(ctx context.Context, ref pack.Ref) ([]byte, error) {
	if ref.Hash == f.hash {
		return f.data, nil
	}
	data, err := f.Reader.Get(ctx, ref)
	if err != nil {
		return nil, chunk.ErrCorrupt
	}
	return data, nil
}

// FuzzNode puts arbitrary bytes in place of each node of a snapshot, and uses the snapshot.
func FuzzNode(f *testing.F) {
	chunks := new(snapshottest.Memory)
	m := specimen(chunks, chunks)
	root := must(Write(ctx, chunks, m))
	var nodes []chunk.Hash
	check(Walk(ctx, chunks, root, func(ref pack.Ref, isLeaf bool) (bool, error) {
		if !isLeaf {
			content, annex, err := chunk.SplitNode(must(chunks.Get(ctx, ref)))
			check(err)
			f.Add(uint8(len(nodes)), content, annex)
			nodes = append(nodes, ref.Hash)
		}
		return true, nil
	}))
	f.Fuzz(func(t *testing.T, which uint8, content, annex []byte) {
		_, data := chunk.JoinNode(content, annex)
		r := forger{chunks, nodes[int(which)%len(nodes)], data}
		allow := func(_ any, err error) {
			if err != nil && !errors.Is(err, chunk.ErrCorrupt) && !errors.Is(err, io.EOF) && !errors.Is(err, os.ErrNotExist) {
				t.Error(err)
			}
		}
		allow(Open(ctx, r, root))
		allow(Lookup(ctx, r, m.Files, "many/500"))
		allow(ReadDir(ctx, r, must(Lookup(ctx, chunks, m.Files, "many")).Dir))
		allow(m.Memory[1].ReadAt(ctx, r, make([]byte, 3*SlotSize), 1<<46-9))
		allow(Diff(ctx, r, m.Memory[1], Blob{}))
		e := Edit(r, new(snapshottest.Memory), m.Memory[1])
		allow(nil, e.Update(ctx, 1<<46, []byte("edit")))
		allow(e.Finish(ctx))
	})
}

func FuzzValue(f *testing.F) {
	chunks := new(snapshottest.Memory)
	m := specimen(chunks, chunks)
	f.Add(m.Files.Marshal())
	f.Add(m.Memory[1].Marshal())
	f.Add(must(Write(ctx, chunks, m)).Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, v := range []interface {
			Marshal() []byte
			Unmarshal([]byte) error
		}{new(Root), new(Tree), new(Blob)} {
			if err := v.Unmarshal(data); err == nil {
				check(v.Unmarshal(v.Marshal()))
			} else if !errors.Is(err, chunk.ErrCorrupt) {
				t.Error(err)
			}
		}
	})
}
