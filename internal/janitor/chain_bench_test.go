package janitor

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// BenchmarkDeepChain collects a chain whose every link is kept, and has written
// scattered pages of one heap.
func BenchmarkDeepChain(b *testing.B) {
	const depth, heapSize, pages = 400, 64 << 20, 100
	y := newYard(b, kvtest.New(), newBucket())
	reader, r := must(y.chunks()), rand.New(rand.NewPCG(1, 1))
	var heap snapshot.Blob
	var tip ledger.Record = y.image
	for i := range depth {
		upload := must(y.ledger.Uploads.OpenUpload(y.ctx, y.host))
		uploader := pack.NewUploader(y.store, upload, nil)
		editor := snapshot.Edit(reader, uploader, heap)
		if i == 0 {
			check(b, editor.Write(y.ctx, 0, noise(1, heapSize)))
		}
		for range pages {
			check(b, editor.Write(y.ctx, r.Int64N(heapSize/snapshot.PageSize)*snapshot.PageSize, noise(r.Uint64(), snapshot.PageSize)))
		}
		heap = must(editor.Finish(y.ctx))
		link := &ledger.Snapshot{ID: fmt.Sprint(i), Created: time.Now()}
		link.Root = must(snapshot.Write(y.ctx, uploader, &snapshot.Manifest{Memory: []snapshot.Blob{heap}}))
		check(b, errors.Join(uploader.Flush(y.ctx), y.ledger.Commit(y.ctx, ledger.Commit{
			By: y.host, Upload: upload, CloseUpload: true, Holders: []ledger.Record{tip}, Put: []ledger.Record{link},
		})))
		tip = link
	}
	stored := must(y.measure(y.ctx))
	b.ResetTimer()
	res := must(y.Collect(y.ctx, nil))
	b.Logf("%d bytes and a tip in %d packs became %v, and a tip in %d", stored.bytes(), len(ledger.RootOf(tip).Packs),
		res, len(ledger.RootOf(must(y.ledger.Reread(y.ctx, tip))).Packs))
}
