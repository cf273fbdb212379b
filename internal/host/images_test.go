package host

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func TestTheNewestImagesAreFetchedAheadOfNeed(t *testing.T) {
	const size = 5 << 20
	ctx := t.Context()
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	store, err := blob.Open(ctx, t.TempDir())
	check(err)
	var images []*ledger.Image
	for range 2 {
		var archive bytes.Buffer
		data, w := make([]byte, size), tar.NewWriter(&archive)
		rand.Read(data)
		check(w.WriteHeader(&tar.Header{Name: "file", Size: size}))
		_, err := w.Write(data)
		check(err, w.Close())
		up := pack.NewSharedUploader(store, pack.NewUploadID(), nil)
		root, err := image.Import(ctx, &archive, up)
		check(err, up.Flush(ctx))
		images = append(images, &ledger.Image{Root: root, LogicalBytes: size, Created: time.Now()})
	}
	older, newer := images[0], images[1]
	chunks, err := cache.New(cache.Config{Dir: t.TempDir(), Store: store})
	check(err)
	fetchImages(ctx, chunks, images, size*3/2, nil)

	waits := func(of *ledger.Image) int64 {
		before := chunks.Stats().StoreReads
		check(snapshot.Walk(ctx, chunks, of.Root, func(ref pack.Ref, _ bool) (bool, error) {
			_, err := chunks.Get(ctx, ref)
			return true, err
		}))
		return chunks.Stats().StoreReads - before
	}
	if newer, older := waits(newer), waits(older); newer != 0 || older == 0 {
		t.Errorf("reading the image that fits took %d reads of the store, and the other %d", newer, older)
	}
}
