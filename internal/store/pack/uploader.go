package pack

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
)

const (
	// header starts every stored pack; its last byte is the version of the format.
	header = "FYPACK\x00\x01"
	// Size is where a pack is cut. Ceph keeps an object of up to 4 MiB in one piece and frees it at once.
	Size = 4 << 20
	// LargeSize takes its place in an upload that may grow, once that has growAfter bytes, while the store takes Size in quickPut.
	LargeSize, growAfter, quickPut = 16 << 20, 32 << 20, 500 * time.Millisecond
	// These bound an uploader's packs in flight, and so its memory.
	maxPuts, maxLargePuts = 8, 4
	// MostHeld is the memory of one that does not grow: those packs, the open one and the late ones.
	MostHeld = (maxPuts + 1 + maxLargePuts) * Size
	// shortestRestore is less than it takes to put a store back from a backup.
	shortestRestore = 2 * time.Second
)

// Uploader is a Sink that compresses chunks into the packs of one upload, and puts each in the store when it is full.
// After one failure every call fails, until Retry.
type Uploader struct {
	store  blob.Store
	upload UploadID
	keep   func(ID, []byte)
	kind   uint32 // bits of ID.Seq
	grows  bool
	// renames is nil unless late packs are passed over (late.go).
	renames *blob.Renames
	busy    atomic.Pointer[func() bool]
	quick   atomic.Bool // the last put was
	// Packs hold many callers' chunks, so puts run under the uploader's own context.
	ctx  context.Context
	fail context.CancelCauseFunc

	turn  chan struct{} // a lock that a caller can give up waiting for; guards the fields below, and comes before mu
	open  []byte        // the pack that is being filled
	limit int           // of its size
	puts  []chan struct{}

	mu    sync.Mutex
	packs []ID
	bytes int64
	// unstored has the packs that were sealed and are not in the store yet.
	unstored map[ID][]byte
	stored   map[ID]bool
	// inOrder has the same packs in the order in which they were stored, the last at latestAt.
	inOrder  []ID
	latestAt time.Time
	// late has the packs that were passed over, and racing those whose puts go on, oldest first.
	late      map[ID]bool
	lateBytes int64
	racing    []latePack
	changed   chan struct{}
}

// NewUploader returns an uploader for an upload that is open in the ledger. keep, if not nil, is lent each pack.
func NewUploader(store blob.Store, upload UploadID, keep func(ID, []byte)) *Uploader {
	u := &Uploader{store: store, upload: upload, keep: keep, turn: make(chan struct{}, 1), unstored: map[ID][]byte{}, stored: map[ID]bool{}, late: map[ID]bool{}}
	u.ctx, u.fail = context.WithCancelCause(context.Background())
	return u
}

// NewSharedUploader is NewUploader for what many hosts will want, such as an image. Caches read its packs through peers.
func NewSharedUploader(store blob.Store, upload UploadID, keep func(ID, []byte)) *Uploader {
	u := NewUploader(store, upload, keep)
	u.kind = sharedBit
	return u
}

// Grow lets a large upload make large packs, which are not kept: a cloud's store limits requests, and not bytes. Call it before any Add.
func (u *Uploader) Grow() { u.grows = true }

// IsQuick reports whether the store has taken the last pack quickly. It is false before the first.
func (u *Uploader) IsQuick() bool { return u.quick.Load() }

// Add implements Sink.
func (u *Uploader) Add(ctx context.Context, _ chunk.Hash, data []byte) (Location, error) {
	if err := checkSize(data); err != nil {
		return Location{}, err
	}
	record := records.Get().(*[]byte)
	defer records.Put(record)
	*record = chunk.EncodeInto(*record, data, chunk.Full)
	return u.AddRecord(ctx, *record)
}

// AddRecord copies a result of chunk.Encode. It lets a caller compress in parallel and still choose the order.
func (u *Uploader) AddRecord(ctx context.Context, record []byte) (Location, error) {
	if err := u.lock(ctx); err != nil {
		return Location{}, err
	}
	defer u.unlock()
	if len(u.open)+len(record) > u.limit {
		if err := u.sealLocked(ctx); err != nil {
			return Location{}, err
		}
	}
	before := len(u.open)
	if before == 0 {
		u.beginPackLocked()
	}
	loc := Location{Pack: u.openPackLocked(), Offset: uint32(len(u.open)), Length: uint32(len(record))}
	if len(u.open)+len(record) > cap(u.open) { // append would grow it by only a quarter
		u.open = slices.Grow(u.open, max(len(record), min(len(u.open), u.limit-len(u.open))))
	}
	u.open = append(u.open, record...)
	u.mu.Lock()
	defer u.mu.Unlock()
	if before == 0 {
		u.packs = append(u.packs, loc.Pack)
	}
	u.bytes += int64(len(u.open) - before)
	return loc, nil
}

func (u *Uploader) beginPackLocked() {
	written := u.Bytes()
	if u.limit = Size; u.grows && written >= growAfter && u.quick.Load() {
		u.limit = LargeSize
	}
	room := min(2*written, int64(u.limit)) // most uploads are small
	if pool := u.poolFor(int(room)); pool != nil {
		if spare, ok := pool.Get().(*[]byte); ok {
			u.open = append((*spare)[:0], header...)
			return
		}
	}
	u.open = append(make([]byte, 0, room), header...)
}

// sparePacks has the buffers of packs that are stored, by capacity. New ones would be cleared, faulted in and collected.
var sparePacks = map[int]*sync.Pool{Size: {}, LargeSize: {}}

// poolFor returns nil for a buffer that is not used again.
func (u *Uploader) poolFor(capacity int) *sync.Pool {
	if !u.grows {
		return nil
	}
	return sparePacks[capacity]
}

func (u *Uploader) openPackLocked() ID { return ID{u.upload, u.kind | uint32(len(u.puts))} }

// sealLocked starts to put the open pack, once there is room for another put.
func (u *Uploader) sealLocked(ctx context.Context) error {
	if len(u.open) == 0 {
		return nil
	}
	most := maxPuts
	if u.limit == LargeSize {
		most = maxLargePuts
	}
	for i := max(len(u.puts)-maxPuts, 0); i <= len(u.puts)-most; i++ {
		if err := u.await(ctx, u.puts[i]); err != nil {
			return err
		}
	}
	u.puts = append(u.puts, u.put(u.openPackLocked(), u.open))
	u.open = nil
	return nil
}

// put starts to store a pack. It closes the channel when that has ended, however it did, or is passed over.
func (u *Uploader) put(id ID, data []byte) chan struct{} {
	done, ctx, fail := make(chan struct{}), u.ctx, u.fail // a late put may outlast a Retry
	giveWay := sync.OnceFunc(func() { close(done) })
	u.mu.Lock()
	defer u.mu.Unlock()
	u.unstored[id] = data
	go func() {
		defer u.noteChange()
		defer giveWay()
		var kept sync.WaitGroup
		defer kept.Wait()
		if u.keep != nil && (!u.grows || len(data) <= Size) {
			kept.Go(func() { u.keep(id, data) })
		}
		began := time.Now()
		if err := u.send(ctx, id, data, giveWay); err != nil {
			if !u.IsLate(id) {
				fail(fmt.Errorf("upload %s: %w", id, err))
			}
			return
		}
		u.quick.Store(time.Since(began) <= quickPut*time.Duration(max(len(data), Size))/Size)
		if err := u.checkLatest(ctx, id); err != nil {
			fail(err)
			return
		}
		u.mu.Lock()
		delete(u.unstored, id)
		u.stored[id], u.inOrder, u.latestAt = true, append(u.inOrder, id), time.Now()
		u.mu.Unlock()
		if pool := u.poolFor(cap(data)); pool != nil {
			kept.Wait()
			pool.Put(&data)
		}
	}()
	return done
}

// Retry makes an uploader that has failed usable again. It keeps the packs that are stored, and puts the others anew.
// No other call may be under way. It does nothing to one that has not failed.
func (u *Uploader) Retry() {
	if u.ctx.Err() == nil {
		return
	}
	for _, put := range u.puts {
		<-put
	}
	u.ctx, u.fail = context.WithCancelCause(context.Background())
	u.mu.Lock()
	unstored := maps.Clone(u.unstored)
	u.mu.Unlock()
	for id, data := range unstored {
		u.puts[id.Seq&^u.kind] = u.put(id, data)
	}
}

// Stored reports whether those of packs that are this upload's are all in the store.
func (u *Uploader) Stored(packs []ID) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return !slices.ContainsFunc(packs, func(id ID) bool { return id.Upload == u.upload && !u.stored[id] })
}

// Cut starts to put the open pack, however small it is.
func (u *Uploader) Cut(ctx context.Context) error {
	if err := u.lock(ctx); err != nil {
		return err
	}
	defer u.unlock()
	return u.sealLocked(ctx)
}

// Flush returns once every chunk added before it is in the store. More may be added, during and after.
func (u *Uploader) Flush(ctx context.Context) error {
	if err := u.lock(ctx); err != nil {
		return err
	}
	err := u.sealLocked(ctx)
	puts := u.puts
	u.unlock()
	for i := 0; i < len(puts) && err == nil; i++ {
		err = u.await(ctx, puts[i])
	}
	return err
}

// Abort stops the puts of an upload that has been given up. The collector removes those that got through.
func (u *Uploader) Abort() { u.fail(nil) }

// Bytes returns the size of the packs so far, the open one included.
func (u *Uploader) Bytes() int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.bytes
}

// Packs returns the packs so far, the open one included.
func (u *Uploader) Packs() []ID {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Clone(u.packs)
}

func (u *Uploader) await(ctx context.Context, put <-chan struct{}) error {
	select {
	case <-put:
		return context.Cause(u.ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (u *Uploader) lock(ctx context.Context) error {
	if err := context.Cause(u.ctx); err != nil {
		return err
	}
	select {
	case u.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (u *Uploader) unlock() { <-u.turn }
