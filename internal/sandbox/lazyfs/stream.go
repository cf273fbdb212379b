package lazyfs

import (
	"cmp"
	"time"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// The kernel reads only one window ahead, which leaves a cold sequential reader
// waiting for the store at every step. So once a file has been read in order
// for streamAfter bytes, it is warmed ahead by a few times as much as the reader has had,
// up to streamWindow.
const (
	streamAfter  = 512 << 10
	streamGrowth = 3
	streamWindow = 16 << 20
	// streamSlack is how far apart requests of one run may arrive: the kernel sends several at once.
	streamSlack = 1 << 20
)

// stream is the latest run of reads in a file.
type stream struct {
	end     int64 // how far it has come
	length  int64 // how much it has read
	fetched int64 // how far the server has fetched

	// These outlast a run.
	scattered int64 // bytes read outside runs
	warmed    time.Time
	pieces    []*piece
	// burst is how many misses have followed each other closely.
	burst  int
	missed time.Time
}

func (s *stream) noteMiss() {
	if time.Since(s.missed) > burstGap {
		s.burst = 0
	}
	s.missed, s.burst = time.Now(), s.burst+1
}

// advance notes a read, and returns the range to fetch now, which may be empty.
func (s *stream) advance(off, n int64) snapshot.Range {
	if off < s.end-streamSlack || off > max(s.end, s.fetched)+min(s.length, streamSlack) {
		s.end, s.length, s.fetched = off, 0, 0
	}
	if found := min(off, s.fetched) - s.end; found > 0 { // in the page cache
		s.end, s.length = s.end+found, s.length+found
	}
	if off+n <= s.end {
		return snapshot.Range{}
	}
	// Gaps count against it, so that faults scattered over a small file do not look like a run.
	s.length = max(0, s.length+n-max(0, off-s.end)/2)
	s.end = off + n
	window := min(s.length*streamGrowth, streamWindow)
	if s.length < streamAfter || s.fetched > s.end+window/2 {
		return snapshot.Range{}
	}
	from := max(s.fetched, s.end)
	s.fetched = s.end + window
	return snapshot.Range{Offset: from, Length: s.fetched - from}
}

// expectRun starts to warm a large file that is about to be read from end to end, unless it is cached or being read.
func (fs *filesystem) expectRun(n *node, data snapshot.Blob) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if u := fs.large[n]; data.Size() < minFollowed || u != nil && (u.cached() > u.size/2 || time.Since(u.servedAt) < time.Second) {
		return
	}
	n.stream = cmp.Or(n.stream, new(stream))
	n.stream.end, n.stream.length, n.stream.fetched = 0, streamWindow, streamWindow
	fs.warmLocked(n, data, snapshot.Range{Length: streamWindow}, fs.wantedSlots)
}

// noteRead learns from a thread's read of n, whose entry is e.
func (fs *filesystem) noteRead(thread uint32, n *node, e *snapshot.Entry, r snapshot.Range) {
	data := e.Data
	large := data.Size() > streamAfter
	fs.mu.Lock()
	if large {
		n.stream = cmp.Or(n.stream, new(stream))
		if ahead := n.stream.advance(r.Offset, r.Length); ahead.Length > 0 && ahead.Offset < data.Size() {
			fs.warmLocked(n, data, ahead, fs.wantedSlots)
		}
	}
	if !large || n.stream.length < streamAfter {
		fs.noteReadLocked(n, e.Name, r)
		if large {
			fs.noteScatterLocked(n, data, r.Length)
		}
	}
	if r.Offset == 0 && IsSmall(e) {
		fs.noteSmallLocked(n, thread)
	} else if r.Offset == 0 && MayBeUsual(e) {
		n.usual = true
	}
	fs.mu.Unlock()
}
