package cache

import (
	"bytes"
	"crypto/rand"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// halfNoise returns bytes that compress to about a half.
func halfNoise(size int) []byte {
	data := bytes.Repeat([]byte{1}, size)
	for at := 0; at < size; at += 4096 {
		_, _ = rand.Read(data[at:][:2048])
	}
	return data
}

func TestAStagedCaptureReachesTheStoreWithoutTheDisk(t *testing.T) {
	store, scratch := must(blob.Open(t.Context(), t.TempDir())), must(pack.OpenScratch(t.TempDir()))
	w, data := scratch.NewWriter(), halfNoise(36<<20)
	memory := must(snapshot.WriteBytes(t.Context(), w.Staging(), data))
	captured := must(snapshot.Write(t.Context(), w.Staging(), &snapshot.Manifest{Memory: []snapshot.Blob{memory}}))
	up := pack.NewUploader(store, pack.NewUploadID(), nil)
	saved := must(snapshot.NewRewriter(must(New(Config{Scratch: scratch})), up, pack.ID.IsScratch).Rewrite(t.Context(), captured))
	if err := up.Flush(t.Context()); err != nil || len(captured.Packs) != 2 || up.Bytes() > 20<<20 {
		t.Fatalf("%d staged packs became %d bytes: %v", len(captured.Packs), up.Bytes(), err)
	}
	if files := must(os.ReadDir(scratch.Dir())); len(files) > 0 || w.Close() != nil || scratch.Bytes() > 0 {
		t.Errorf("scratch had the files %v, and is left with %d bytes", files, scratch.Bytes())
	}
	cold, back := must(New(Config{Dir: t.TempDir(), Store: store})), make([]byte, len(data))
	must(must(snapshot.Open(t.Context(), cold, saved)).Memory[0].ReadAt(t.Context(), cold, back, 0))
	if !bytes.Equal(back, data) {
		t.Error("the store has other bytes")
	}
}

func TestAStagedPackThatStaysMovesToTheDiskWhenThatHasRoom(t *testing.T) {
	scratch := must(pack.OpenScratch(t.TempDir()))
	c := must(New(Config{Scratch: scratch}))
	synctest.Test(t, func(t *testing.T) {
		scratch.Spare(1<<62, 0)
		w := scratch.NewWriter()
		var refs []pack.Ref
		for range 50 {
			data := halfNoise(64 << 10)
			refs = append(refs, pack.Ref{Hash: chunk.Sum(data), Location: must(w.Staging().Add(t.Context(), chunk.Sum(data), data))})
		}
		held := []pack.ID{refs[0].Pack}
		scratch.Retain(held)
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		readFor := func(seconds int, wantStaged bool, wantFiles int) {
			t.Helper()
			for range seconds { // so some reads race the move
				time.Sleep(time.Second)
				for _, ref := range refs {
					must(c.read(t.Context(), ref))
				}
			}
			_, staged := c.AppendStaged(nil, refs[0].Location)
			if files := must(os.ReadDir(scratch.Dir())); staged != wantStaged || len(files) != wantFiles {
				t.Fatalf("it is staged: %v, and scratch has %v", staged, files)
			}
		}
		readFor(12, true, 0)
		scratch.Spare(0, 0)
		readFor(6, false, 1)
		if scratch.Release(held); scratch.Bytes() > 0 || len(must(os.ReadDir(scratch.Dir()))) > 0 {
			t.Error("it has outlived its last user")
		}
	})
}
