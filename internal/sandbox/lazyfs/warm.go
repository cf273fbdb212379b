package lazyfs

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/store/pagecache"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A program that misses the page cache waits for one chunk at a time. Once its
// misses show that it wants most of something, the rest is fetched in few
// requests, and put into the page cache beside the program. That takes no request from the kernel, and
// does not count as a use of the pages.
const (
	// A file is warmed once scattered misses have read leastScattered bytes, and one part in warmShare of it.
	leastScattered = 8 << 20
	warmShare      = 16
	// By warmAgainAfter the misses can only be of what the kernel has evicted.
	// One part in warmAgainShare of as many then show that it is still wanted.
	warmAgainAfter, warmAgainShare = 3 * time.Second, 8
	// A burst is leastBurst misses, each within burstGap of the last.
	leastBurst, burstGap = 4, 100 * time.Millisecond

	// A large file is warmed in pieces, a few at a time.
	warmPiece, warmPieces = 2 << 20, 8
)

// noteScatterLocked counts a miss that is not part of a run.
func (fs *filesystem) noteScatterLocked(n *node, data snapshot.Blob, length int64) {
	s := n.stream
	if s.noteMiss(); time.Since(s.warmed) < warmAgainAfter {
		return
	}
	enough := max(leastScattered, data.DataBytes()/warmShare)
	if !s.warmed.IsZero() {
		enough /= warmAgainShare
	}
	// After many misses the kernel reads single pages, each of which costs a chunk all the same.
	if s.scattered += max(length, snapshot.SlotSize); s.scattered >= enough {
		s.scattered, s.warmed = 0, time.Now()
		fs.warmLocked(n, data, snapshot.Range{Length: data.Size()}, fs.idleSlots)
	}
}

// warmLocked puts a range of a large file into the page cache, in the background. A stream's reader is on its way
// there, and may get to a piece first.
func (fs *filesystem) warmLocked(n *node, data snapshot.Blob, r snapshot.Range, slots chan struct{}) {
	name, stream := fs.nameLocked(n), slots == fs.wantedSlots
	warm := func(p *piece) {
		slots <- struct{}{}
		defer func() { <-slots }()
		fs.mu.Lock()
		passed := p.taken || stream && n.stream.end > p.End()-p.Length/4 && n.stream.end-n.stream.length <= p.Offset
		fs.mu.Unlock()
		w := &Warming{File: name, Offset: p.Offset, Length: p.Length}
		for _, r := range p.ranges {
			w.DataBytes += r.Length
		}
		if !passed {
			fs.ifWorthWarming(n, w, func(ctx context.Context) {
				fs.mu.Lock()
				mine := p.takeLocked()
				if fs.mu.Unlock(); mine {
					fs.load(ctx, n, data, p)
				}
			})
		}
		fs.mu.Lock()
		defer fs.mu.Unlock()
		if !p.taken {
			n.stream.removeLocked(p)
		}
	}
	go func() {
		ranges, _ := data.DataRanges(fs.ctx, fs.chunks, r.Offset, r.Length) // the read that needs them reports it
		pieces := cut(ranges)
		fs.mu.Lock()
		n.stream.pieces = append(n.stream.pieces, pieces...)
		fs.mu.Unlock()
		var all errgroup.Group
		all.SetLimit(warmPieces)
		for _, p := range pieces {
			all.Go(func() error { warm(p); return nil })
		}
		_ = all.Wait()
	}()
}

// cut makes pieces of sorted ranges.
func cut(ranges []snapshot.Range) (pieces []*piece) {
	var next int64
	for i, found := range ranges {
		for next = max(next, found.Offset); next < found.End(); next += warmPiece {
			parts := clip(ranges[i:], snapshot.Range{Offset: next, Length: warmPiece})
			pieces = append(pieces, &piece{Range: snapshot.Range{Offset: next, Length: parts[len(parts)-1].End() - next}, ranges: parts})
		}
	}
	return pieces
}

// clip returns the parts of sorted ranges that lie in a piece.
func clip(ranges []snapshot.Range, piece snapshot.Range) (parts []snapshot.Range) {
	for _, r := range ranges {
		if r.Offset >= piece.End() {
			break
		}
		from := max(r.Offset, piece.Offset)
		parts = append(parts, snapshot.Range{Offset: from, Length: min(r.End(), piece.End()) - from})
	}
	return parts
}

// ifWorthWarming calls warm unless the range is cached already, or n has been closed.
func (fs *filesystem) ifWorthWarming(n *node, w *Warming, warm func(context.Context)) {
	isOpen := func() bool { _, open := fs.openSources(n.id, 1); return open != nil }
	if isOpen() && fs.await(Upcall{Warm: w}) == 0 && isOpen() {
		ctx, cancel := context.WithTimeout(fs.ctx, tryTimeout)
		defer cancel()
		warm(ctx)
	}
}

// A piece is a part of a file that is to be warmed.
type piece struct {
	snapshot.Range
	ranges []snapshot.Range // those with data
	taken  bool             // guarded by filesystem.mu
	// mu is held for writing while data is being read, and to take data away. It is nil if there is none.
	mu   sync.RWMutex
	data []byte
}

// takeLocked reports whether the caller is the first to want p, and so must load it.
func (p *piece) takeLocked() bool {
	if p.taken {
		return false
	}
	p.taken = true
	p.mu.Lock() // nobody else uses it before it is taken
	return true
}

func (s *stream) removeLocked(p *piece) {
	s.pieces = slices.DeleteFunc(s.pieces, func(other *piece) bool { return other == p })
}

// load puts a piece that the caller has taken into the page cache. Errors only leave it cold.
func (fs *filesystem) load(ctx context.Context, n *node, data snapshot.Blob, p *piece) {
	buf, giveBack := pagecache.Borrow(warmPiece)
	defer giveBack()
	defer func() {
		fs.mu.Lock()
		n.stream.removeLocked(p)
		fs.mu.Unlock()
		p.mu.Lock()
		p.data = nil
		p.mu.Unlock()
	}()
	_, err := data.ReadAt(ctx, fs.chunks, buf[:p.Length], p.Offset)
	if err == nil {
		p.data = buf[:p.Length]
	}
	// The kernel takes no page that it is waiting for an answer about, so those readers must go first.
	if p.mu.Unlock(); err != nil {
		return
	}
	for _, r := range p.ranges {
		if fs.store(n.id, r.Offset, buf[r.Offset-p.Offset:r.End()-p.Offset]) && data.Size() >= minFollowed {
			fs.noteServed(n, data.DataBytes(), r.Length)
		}
	}
}

// readPiece fills buf from a piece that is being warmed, if there is one with all of it.
func (fs *filesystem) readPiece(n *node, buf []byte, off int64) bool {
	var p *piece
	fs.mu.Lock()
	if s := n.stream; s != nil && (s.length >= streamAfter || s.burst >= leastBurst) { // a lone miss is quicker by itself
		if i := slices.IndexFunc(s.pieces, func(p *piece) bool { return p.taken && p.Offset <= off && off+int64(len(buf)) <= p.End() }); i >= 0 {
			p = s.pieces[i]
		}
	}
	fs.mu.Unlock()
	if p == nil {
		return false
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.data != nil && copy(buf, p.data[off-p.Offset:]) == len(buf)
}

// store gives the kernel bytes that it has not asked for. It fails if the kernel has dropped the file.
func (fs *filesystem) store(id uint64, off int64, data []byte) bool {
	ok := fs.kernel.InodeNotifyStoreCache(id, off, data).Ok()
	if ok {
		fs.warmedBytes.Add(int64(len(data)))
	}
	return ok
}
