package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// BlobEditor makes a new blob out of an old one, sharing all that does not change. Calls may run at once if their
// ranges do not overlap; Truncate and Finish must run alone. After a call fails, so does Finish.
type BlobEditor struct {
	reader Reader
	sink   pack.Sink

	mu   sync.Mutex
	top  *draft
	size int64
	err  error
}

// Edit starts from base. r may be nil if base is empty and only Write, Zero and Truncate are used.
func Edit(r Reader, sink pack.Sink, base Blob) *BlobEditor {
	return &BlobEditor{reader: r, sink: sink, top: draftOf(base), size: base.size}
}

// Write puts data at off, growing the blob if need be. Pages of zeros become holes. It reads no old data: it keeps
// an old chunk that data covers whole and equals by hash, and stores the rest. Large writes use several cores.
func (e *BlobEditor) Write(ctx context.Context, off int64, data []byte) error {
	return e.note(e.write(ctx, off, data, false))
}

// Update is Write for a caller who does not know which pages have changed: where hashes differ it reads the old
// bytes, and stores only the pages that differ. The Reader must be able to read what the Sink has been given.
func (e *BlobEditor) Update(ctx context.Context, off int64, data []byte) error {
	return e.note(e.write(ctx, off, data, true))
}

// Zero makes a hole of the n bytes at off. It leaves the size alone.
func (e *BlobEditor) Zero(ctx context.Context, off, n int64) error {
	return e.Copy(ctx, Blob{}, off, n)
}

// Copy gives the n bytes at off the contents that they have in src, by reference, reading no data. Past the end of
// src they become a hole. The blob grows as far as both the range and src go.
func (e *BlobEditor) Copy(ctx context.Context, src Blob, off, n int64) error {
	if err := checkRange(off, n); err != nil || n == 0 {
		return e.note(err)
	}
	e.mu.Lock()
	if off < src.size {
		e.size = max(e.size, min(off+n, src.size))
	}
	err := e.top.copyFrom(ctx, e.reader, draftOf(src), off, off+n)
	e.mu.Unlock()
	return e.note(err)
}

// Truncate sets the blob's size. What it gains is a hole.
func (e *BlobEditor) Truncate(ctx context.Context, size int64) error {
	if err := checkRange(0, size); err != nil {
		return e.note(err)
	}
	shrinks := size < e.size
	if e.size = size; shrinks {
		return e.Zero(ctx, size, MaxBlobSize-size)
	}
	return nil
}

// Finish stores the nodes that have changed and returns the blob. An unchanged blob stores nothing.
func (e *BlobEditor) Finish(ctx context.Context) (Blob, error) {
	b, d := Blob{size: e.size}, e.top
	for d.level > b.level() && e.err == nil {
		if e.err = d.open(ctx, e.reader); e.err == nil {
			d = d.child(0)
		}
	}
	if e.err == nil {
		b.root, e.err = d.store(ctx, e.reader, e.sink)
	}
	if e.err != nil {
		return Blob{}, e.err
	}
	return b, nil
}

func (e *BlobEditor) note(err error) error {
	if err != nil {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.err = err
	}
	return err
}

func checkRange(off, n int64) error {
	if off < 0 || n < 0 || off > MaxBlobSize || n > MaxBlobSize-off {
		return fmt.Errorf("%d bytes at %d do not fit in a blob, which holds %d", n, off, int64(MaxBlobSize))
	}
	return nil
}

func (e *BlobEditor) write(ctx context.Context, off int64, data []byte, compare bool) error {
	if err := checkRange(off, int64(len(data))); err != nil || len(data) == 0 {
		return err
	}
	end, first := off+int64(len(data)), off/SlotSize
	e.mu.Lock()
	e.size = max(e.size, end)
	e.mu.Unlock()
	return inParallel(ctx, int((end-1)/SlotSize-first)+1, runtime.GOMAXPROCS(0), 4, func(i int) error {
		slot := (first + int64(i)) * SlotSize
		from, to := max(slot, off), min(slot+SlotSize, end)
		return e.writeSlot(ctx, from, data[from-off:to-off], compare)
	})
}

// inParallel calls fn for 0 to n-1 on up to limit goroutines, starting one for every perWorker calls.
func inParallel(ctx context.Context, n, limit, perWorker int, fn func(i int) error) error {
	var next atomic.Int64
	work := func() error {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			err := ctx.Err()
			if err == nil {
				NoteProgress(ctx)
				err = fn(i)
			}
			if err != nil {
				next.Store(int64(n))
				return err
			}
		}
		return nil
	}
	workers := min(limit, n/perWorker)
	if workers <= 1 {
		return work()
	}
	var g errgroup.Group
	for range workers {
		g.Go(panics.Guard(work))
	}
	return g.Wait()
}

func (e *BlobEditor) writeSlot(ctx context.Context, off int64, data []byte, compare bool) error {
	p := &piece{from: off % span(0), data: data}
	p.to = p.from + int64(len(data))
	e.mu.Lock()
	d, err := e.top.bottom(ctx, e.reader, off)
	var old []extent
	if err == nil {
		old = within(d.extents, p.from, p.to)
	}
	e.mu.Unlock()
	if err != nil {
		return err
	}

	kept, err := p.unchanged(ctx, e.reader, old, compare)
	if err != nil {
		return err
	}
	extents, err := p.fill(ctx, e.sink, kept)
	if err != nil {
		return err
	}

	// d is still in the tree: only a call that covers all of it replaces it, and that would overlap this one.
	e.mu.Lock()
	defer e.mu.Unlock()
	d.replace(p.from, p.to, extents)
	return nil
}

// piece is the part of a write that falls in one slot.
type piece struct {
	from, to int64
	data     []byte

	hashed Range // the last range given to sum
	hash   chunk.Hash
}

func (p *piece) bytes(from, to int64) []byte { return p.data[from-p.from : to-p.from] }

func (p *piece) sum(from, to int64) chunk.Hash {
	if r := (Range{from, to - from}); r != p.hashed {
		p.hashed, p.hash = r, chunk.Sum(p.bytes(from, to))
	}
	return p.hash
}

// pageEnd returns the end of the part of a page that starts at off.
func (p *piece) pageEnd(off int64) int64 { return min(off-off%PageSize+PageSize, p.to) }

// isEdge reports whether an extent may start or end at off. Keeping to pages stops a log from crumbling into lines.
func (p *piece) isEdge(off int64) bool { return off%PageSize == 0 || off == p.from || off == p.to }

// unchanged returns the parts of old that already hold the piece's bytes.
func (p *piece) unchanged(ctx context.Context, r Reader, old []extent, compare bool) ([]extent, error) {
	var kept []extent
	for _, x := range old {
		if x.isWholeChunk() && p.isEdge(x.from) && p.isEdge(x.to) && p.sum(x.from, x.to) == x.chunk.Hash {
			kept = append(kept, x)
			continue
		}
		if !compare || x.isWholeChunk() && x.to-x.from <= PageSize {
			continue
		}
		data, err := x.read(ctx, r)
		if err != nil {
			return nil, err
		}
		for from := x.from; from < x.to; from = p.pageEnd(from) {
			to := p.pageEnd(from)
			if p.isEdge(from) && to <= x.to && bytes.Equal(data[from-x.from:to-x.from], p.bytes(from, to)) {
				kept = append(kept, x.clip(from, to))
			}
		}
	}
	return rejoin(kept), nil
}

var zeroPage [PageSize]byte

// fill stores the pages that lie between the kept extents and are not zero, and returns all the piece's extents.
func (p *piece) fill(ctx context.Context, sink pack.Sink, kept []extent) ([]extent, error) {
	var extents []extent
	for from := p.from; from < p.to; {
		limit := p.to
		if len(kept) > 0 {
			limit = kept[0].from
		}
		if from == limit {
			extents, from, kept = append(extents, kept[0]), kept[0].to, kept[1:]
			continue
		}
		to := from
		for to < limit && !bytes.HasPrefix(zeroPage[:], p.bytes(to, p.pageEnd(to))) {
			to = p.pageEnd(to)
		}
		if to == from {
			from = p.pageEnd(from)
			continue
		}
		hash := p.sum(from, to)
		loc, err := sink.Add(ctx, hash, p.bytes(from, to))
		if err != nil {
			return nil, err
		}
		l := link{Ref: pack.Ref{Hash: hash, Location: loc}, bytes: to - from}
		extents, from = append(extents, extent{from: from, to: to, chunk: &l}), to
	}
	return extents, nil
}

var readBuffers = sync.Pool{New: func() any { return new([64 * SlotSize]byte) }}

// WriteFrom writes all of src at off, as Write does, and returns how much that was.
func (e *BlobEditor) WriteFrom(ctx context.Context, off int64, src io.Reader) (int64, error) {
	buf := readBuffers.Get().(*[64 * SlotSize]byte)
	defer readBuffers.Put(buf)
	for at := off; ; {
		// Not io.ReadFull, which cannot tell the end of src from an io.ErrUnexpectedEOF of its own.
		n, room := 0, len(buf)-int(max(at, 0)%SlotSize)
		var err error
		for n < room && err == nil {
			var got int
			got, err = src.Read(buf[n:room])
			n += got
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return at - off, e.note(err)
		}
		if err := e.Write(ctx, at, buf[:n]); err != nil {
			return at - off, err
		}
		if at += int64(n); err != nil {
			return at - off, nil
		}
	}
}

// WriteBlob stores all of src as a new blob.
func WriteBlob(ctx context.Context, sink pack.Sink, src io.Reader) (Blob, error) {
	e := Edit(nil, sink, Blob{})
	if _, err := e.WriteFrom(ctx, 0, src); err != nil {
		return Blob{}, err
	}
	return e.Finish(ctx)
}

// WriteBytes stores data as a new blob.
func WriteBytes(ctx context.Context, sink pack.Sink, data []byte) (Blob, error) {
	e := Edit(nil, sink, Blob{})
	if err := e.Write(ctx, 0, data); err != nil {
		return Blob{}, err
	}
	return e.Finish(ctx)
}
