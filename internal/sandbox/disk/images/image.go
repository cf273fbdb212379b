// Package images serves disk images whose blocks can be shared with other files, copy-on-write.
//
// ext4 cannot share blocks between files, and cannot fetch one when it is first read. The device beneath it can. So a
// loop device is put on a FUSE file, and a small process, the server, passes its requests on to the real image. Blocks
// that have been shared with an original are read from that instead, until they are overwritten. See journal/cloned-files.md.
//
// Invariants:
//   - In the server a write never waits for a read of an original. The kernel may make whoever serves originals wait for write-back.
//     In the loop device it may, and the client is told before that (crowding.go).
//   - For the same reason the server runs outside the host's memory limit. So its memory is bounded, and it
//     leaves nothing in the page cache.
//   - A read of an original that fails is tried again, until the client gives the image up.
//   - The server lives as long as any of its images is in use, and so outlives a client that crashes.
package images

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sys/unix"
)

// BlockSize divides every offset and length of an image.
const BlockSize = 4 << 10

// mostExtents bounds the extents that one image shares, and mostOriginals the files that they are of.
const mostExtents, mostOriginals = 1 << 14, 1 << 10

// An Extent says that Length bytes from At in an image belong at Offset in a file.
type Extent struct{ At, Offset, Length int64 }

func (e Extent) end() int64 { return e.At + e.Length }

// within returns the part of e that lies in a range of the image, which may be empty.
func (e Extent) within(start, end int64) Extent {
	start, end = max(start, e.At), min(end, e.end())
	return Extent{At: start, Offset: e.Offset + start - e.At, Length: max(0, end-start)}
}

// An image is a real one and the blocks that it shares.
type image struct {
	file int // for direct I/O, where its file system has that
	size int64
	// givenUp is closed once nobody may wait for an original any more.
	givenUp chan struct{}
	giveUp  func()
	// readers has a place for each read of an original that is under way.
	readers chan struct{}
	// users counts those reads, which keep its files open.
	users sync.WaitGroup

	mu        sync.Mutex
	shared    []sharedExtent // in the image's order, and without overlaps
	originals []*original
}

type sharedExtent struct {
	Extent
	from *original
}

func newImage(file int, size int64) *image {
	const readers = 4
	im := &image{file: file, size: size, givenUp: make(chan struct{}), readers: make(chan struct{}, readers)}
	im.giveUp = sync.OnceFunc(func() { close(im.givenUp) })
	return im
}

// close is for an image that the kernel has released, and so has no request for.
func (im *image) close() {
	im.giveUp()
	go func() {
		im.users.Wait()
		_ = unix.Close(im.file) // its writes have reported their errors
		for _, o := range im.originals {
			o.close()
		}
	}()
}

var errTooMany = errors.New("the image shares too much already")

// share has extents read from o. They take the place of whatever those blocks were shared with.
func (im *image) share(o *original, extents []Extent) error {
	im.mu.Lock()
	defer im.mu.Unlock()
	if len(im.originals) == mostOriginals || len(im.shared)+2*len(extents) > mostExtents {
		return errTooMany
	}
	for _, e := range extents {
		if e.Length <= 0 || (e.At|e.Offset|e.Length)%BlockSize != 0 || e.At < 0 || e.Offset < 0 || e.Offset+e.Length >= o.size+BlockSize {
			return unix.EINVAL
		}
	}
	im.originals = append(im.originals, o)
	for _, e := range extents {
		first, last := im.overlappingLocked(e.At, e.end())
		put := []sharedExtent{{e, o}}
		if first < last {
			before, after := im.shared[first], im.shared[last-1]
			put = []sharedExtent{{before.within(0, e.At), before.from}, put[0], {after.within(e.end(), im.size), after.from}}
		}
		im.shared = slices.Replace(im.shared, first, last, slices.DeleteFunc(put, func(s sharedExtent) bool { return s.Length == 0 })...)
	}
	return nil
}

// settle ends the time in which writes to the latest original's blocks are ignored. Unless it is kept, they are shared no more.
func (im *image) settle(keep bool) {
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, o := range im.originals {
		if !o.settled && !keep {
			im.shared = slices.DeleteFunc(im.shared, func(s sharedExtent) bool { return s.from == o })
		}
		o.settled = true
	}
}

// overlappingLocked returns the bounds of the shared extents that reach into a range.
func (im *image) overlappingLocked(start, end int64) (first, last int) {
	first = sort.Search(len(im.shared), func(i int) bool { return im.shared[i].end() > start })
	for last = first; last < len(im.shared) && im.shared[last].At < end; {
		last++
	}
	return first, last
}

// parts cuts a range into what is still shared and what is the image's own, which has no original.
func (im *image) parts(start, end int64) (parts []sharedExtent) {
	im.mu.Lock()
	defer im.mu.Unlock()
	own := func(until int64) {
		if start < until {
			parts = append(parts, sharedExtent{Extent: Extent{At: start, Length: until - start}})
		}
	}
	first, last := im.overlappingLocked(start, end)
	for _, s := range im.shared[first:last] {
		e := s.within(start, end)
		for offset, length := range s.from.intact(e.Offset, e.Offset+e.Length) {
			part := Extent{At: e.At + offset - e.Offset, Offset: offset, Length: length}
			own(part.At)
			parts, start = append(parts, sharedExtent{part, s.from}), part.end()
		}
	}
	own(end)
	return parts
}

// change has apply write or zero a range of the real image, but for the blocks of an original that has not been settled.
func (im *image) change(start, end int64, apply func(start, end int64) error) error {
	im.mu.Lock()
	first, last := im.overlappingLocked(start, end)
	var ignored []Extent
	for _, s := range im.shared[first:last] {
		if !s.from.settled {
			ignored = append(ignored, s.within(start, end))
		}
	}
	im.mu.Unlock()
	for _, e := range append(ignored, Extent{At: end}) {
		if start < e.At {
			if err := apply(start, e.At); err != nil {
				return err
			}
			im.noteOverwritten(start, e.At)
		}
		start = e.end()
	}
	return nil
}

func (im *image) noteOverwritten(start, end int64) {
	im.mu.Lock()
	defer im.mu.Unlock()
	first, last := im.overlappingLocked(start, end)
	for _, s := range im.shared[first:last] {
		e := s.within(start, end)
		s.from.noteOverwritten(e.Offset, e.Offset+e.Length)
	}
}

// Unchanged is what a file still has of one original.
type Unchanged struct {
	// Note came with the original. It is nil if the file has nothing of any.
	Note []byte
	// Extents are at the same offsets as in the original, and Moved at others, as after FALLOC_FL_INSERT_RANGE.
	// Both are in the order of the extents that were asked about.
	Extents []Extent
	Moved   []Moved
}

// Moved says that Length bytes at Offset in a file are those at From in its original.
type Moved struct{ Offset, From, Length int64 }

// unchanged takes the extents of a file.
func (im *image) unchanged(extents []Extent) (u Unchanged) {
	var from *original
	for _, e := range extents {
		for _, part := range im.parts(e.At, e.end()) {
			if part.from == nil || from != nil && part.from != from {
				continue
			}
			from, u.Note = part.from, part.from.note
			if offset := e.Offset + part.At - e.At; offset == part.Offset {
				u.Extents = append(u.Extents, part.Extent)
			} else {
				u.Moved = append(u.Moved, Moved{Offset: offset, From: part.Offset, Length: part.Length})
			}
		}
	}
	return u
}
