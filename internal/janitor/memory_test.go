package janitor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A weighingBucket notes the live heap whenever a whole pack is read or written, which a job does when it holds most.
type weighingBucket struct {
	*bucket
	mu   sync.Mutex
	on   bool
	most uint64
}

func liveHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func (b *weighingBucket) weigh() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.on {
		b.most = max(b.most, liveHeap())
	}
}

func (b *weighingBucket) Get(ctx context.Context, name string, off, n int64) ([]byte, error) {
	if n == blob.ToEnd && strings.HasPrefix(name, pack.Prefix) {
		b.weigh()
	}
	return b.bucket.Get(ctx, name, off, n)
}

func (b *weighingBucket) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, pack.Prefix) {
		b.weigh()
	}
	return b.bucket.Put(ctx, name, data)
}

// saveSmallFiles commits a snapshot of that many, in a pack of which half is dead.
func (y *yard) saveSmallFiles(id string, files int) *ledger.Snapshot {
	s := &ledger.Snapshot{ID: id}
	upload := must(y.ledger.Uploads.OpenUpload(y.ctx, y.host))
	packs := pack.NewUploader(y.store, upload, nil)
	entries := make([]snapshot.Entry, files)
	for i := range entries {
		entries[i] = snapshot.Entry{Name: fmt.Sprintf("%06d", i), Mode: 0o100644, Nlink: 1, Data: must(snapshot.WriteBytes(y.ctx, packs, fmt.Append(nil, id, " ", i)))}
	}
	must(snapshot.WriteBytes(y.ctx, packs, noise(rand.Uint64(), 80*files)))
	s.Root = must(snapshot.Write(y.ctx, packs, &snapshot.Manifest{Files: must(snapshot.WriteDir(y.ctx, packs, entries))}))
	check(y.t, packs.Flush(y.ctx))
	check(y.t, y.ledger.Commit(y.ctx, ledger.Commit{By: y.host, Upload: upload, CloseUpload: true, Put: []ledger.Record{s}}))
	return s
}

// PLN-5: both kept every chunk's reference, and 0.7 GiB of small files killed a janitor of 2 GiB.
func TestChecksAndCompactionsHoldOnlyAsManyChunksAsFit(t *testing.T) {
	const snapshots, files, heap = 32, 4000, 24 << 20
	store := &weighingBucket{bucket: newBucket()}
	limit := debug.SetMemoryLimit(heap)
	y := newYard(t, kvtest.New(), store)
	debug.SetMemoryLimit(limit)
	y.chunks, y.parallelRoots = func() (snapshot.Reader, error) { return direct{store.bucket}, nil }, 2
	var last *ledger.Snapshot
	for i := range snapshots {
		last = y.saveSmallFiles(fmt.Sprint("snapshot-", i), files)
	}
	grows := func(what string, job func() (written uint64)) {
		before := liveHeap()
		store.on, store.most = true, before
		written := job() // which this bucket has in memory
		if store.on = false; store.most > before+written+heap/2 {
			t.Errorf("%s has taken %d MiB, of a heap of %d MiB", what, (store.most-before-written)>>20, heap>>20)
		}
	}
	grows("a check", func() uint64 {
		if res := must(y.Fsck(y.ctx, new(api.FsckRequest))); !isWhole(res) {
			t.Errorf("fsck: %v", res)
		}
		return 0
	})
	grows("a compaction", func() uint64 { return must(y.Collect(y.ctx, nil)).RewrittenBytes })
	if res := must(y.Fsck(y.ctx, new(api.FsckRequest))); !isWhole(res) || float64(res.StoredBytes) > 1.3*float64(res.LiveBytes) {
		t.Errorf("after compaction: %v", res)
	}
	y.wantFile(last, "000007", fmt.Append(nil, last.ID, " ", 7))
}

func TestACheckInPartsForgetsNoDamage(t *testing.T) {
	store := newBucket()
	y := newYard(t, kvtest.New(), store)
	y.memory.chunks = 10
	for i := range 4 {
		name := y.saveSmallFiles(fmt.Sprint("snapshot-", i), 100).Root.Packs[0].String()
		data := append([]byte(nil), must(store.Get(y.ctx, name, 0, blob.ToEnd))...)
		data[12] ^= 1 // in the first file
		check(t, store.Put(y.ctx, name, data))
	}
	if res := must(y.Fsck(y.ctx, new(api.FsckRequest))); len(res.Damaged) != 4 {
		t.Errorf("fsck: %v", res)
	}
}

func TestLiveBytesAreEstimatedOncePastTheirBound(t *testing.T) {
	const chunks = 1 << 20
	count := liveCount{most: chunks / 16, lengths: map[uint64]uint32{}}
	for range 2 {
		for i, r := 0, rand.NewPCG(1, 1); i < chunks; i++ {
			count.add(r.Uint64(), 100)
		}
	}
	if got := float64(count.bytes()) / (100 * chunks); len(count.lengths) > count.most || got < 0.98 || got > 1.02 {
		t.Errorf("it has kept %d, and counts %.3f of the truth", len(count.lengths), got)
	}
}
