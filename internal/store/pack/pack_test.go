package pack

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func noise(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func TestNames(t *testing.T) {
	id := ID{NewUploadID(), 7}
	if must(Parse(id.String())) != id || must(FromBytes(id.Bytes())) != id {
		t.Error("a name does not survive")
	}
	for _, name := range []string{"", "packs/", id.FileName(), id.String() + "0", id.String() + "00", "other/" + id.FileName()} {
		if _, err := Parse(name); err == nil {
			t.Errorf("parsed %q", name)
		}
	}
}

func TestScratchPackLastsAsLongAsItsUsers(t *testing.T) {
	s := must(OpenScratch(t.TempDir()))
	w := s.NewWriter()
	loc := must(w.Add(t.Context(), chunk.Hash{}, []byte("data")))
	ids := []ID{loc.Pack, {Seq: 1}}
	s.Retain(ids)
	s.Retain(ids)
	if err := errors.Join(w.Close(), w.Close()); err != nil {
		t.Fatal(err)
	}
	s.Release(ids)
	if got := must(os.ReadFile(s.Path(loc.Pack))); !bytes.Equal(got, chunk.Encode([]byte("data"))) {
		t.Errorf("got %q", got)
	}
	s.Release(ids)
	if left := must(os.ReadDir(s.dir)); len(left) > 0 || len(s.users) > 0 {
		t.Errorf("left %v, %v", left, s.users)
	}
}

func TestFailedScratchWriteIsNeverForgotten(t *testing.T) {
	w := must(OpenScratch(t.TempDir())).NewWriter()
	must(w.Add(t.Context(), chunk.Hash{}, []byte("data")))
	w.openPacks[0].file.Close()
	w.openPacks[0].file = must(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	if _, err := w.Add(t.Context(), chunk.Hash{}, []byte("more")); err == nil || w.Flush() == nil || w.Close() == nil {
		t.Error("a full disk went unreported")
	}
}

func TestFlushCoversEarlierChunksWhileOthersAdd(t *testing.T) {
	store := must(blob.Open(t.Context(), t.TempDir()))
	u := NewUploader(store, NewUploadID(), nil)
	var g errgroup.Group
	for range 4 {
		g.Go(func() error {
			var refs []Ref
			for range 100 {
				data := noise(64 << 10)
				refs = append(refs, Ref{chunk.Sum(data), must(u.Add(t.Context(), chunk.Sum(data), data))})
			}
			err := u.Flush(t.Context())
			for _, ref := range refs {
				must(chunk.Decode(ref.Hash, must(store.Get(t.Context(), ref.Pack.String(), int64(ref.Offset), int64(ref.Length)))))
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		t.Fatal(err)
	}
	var total int64
	for _, id := range u.Packs() {
		data := must(store.Get(t.Context(), id.String(), 0, blob.ToEnd))
		if total += int64(len(data)); len(data) > Size || !bytes.HasPrefix(data, []byte(header)) {
			t.Errorf("%s has %d bytes", id, len(data))
		}
	}
	if total != u.Bytes() {
		t.Errorf("stored %d bytes, reported %d", total, u.Bytes())
	}
}

type losesFirstPack struct{ blob.Store }

var errLost = errors.New("lost")

func (losesFirstPack) Put(_ context.Context, name string, _ []byte) error {
	if must(Parse(name)).Seq == 0 {
		return errLost
	}
	return nil
}

func TestOneLostPackFailsEveryFlush(t *testing.T) {
	u := NewUploader(losesFirstPack{}, NewUploadID(), nil)
	for range 3 {
		u.Add(t.Context(), chunk.Hash{}, noise(3<<20))
	}
	for range 2 {
		if err := u.Flush(t.Context()); !errors.Is(err, errLost) {
			t.Error(err)
		}
	}
}
