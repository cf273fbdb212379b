package disk

import (
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A clone shares no page cache with its original, and each page that it lacks takes a round trip through the image server.
// The kernel reads ahead of no random read. So the host reads on for a program that keeps waiting. See journal/bugs/slow-inherited-files.md.

const (
	// leastWaits of a program's waits take about as long as reading one piece does.
	leastWaits, readAheadPiece = 128, 32 << 20
	// A file is in use if it has that many clean pages beyond what has been read.
	leastPagesInUse = 64
	// mostReadingAhead bounds the host's threads and buffers for this.
	mostReadingAhead = 8
)

var readingAhead = make(chan struct{}, mostReadingAhead)

// A cloneCache reads one upper layer's clones into the page cache, each at most once.
type cloneCache struct {
	waits, read atomic.Int64
	// reading is for the whole of a piece, and inRead for one call.
	reading, inRead, stopped atomic.Bool

	mu    sync.Mutex
	files []*cachedClone // no more than an image has originals
}

type cachedClone struct {
	handle unix.FileHandle
	done   int64 // only the reader uses it
}

func (c *cloneCache) add(file int) {
	if handle, _, err := unix.NameToHandleAt(file, "", unix.AT_EMPTY_PATH); err == nil { // this is only advice
		c.mu.Lock()
		defer c.mu.Unlock()
		c.files = append(c.files, &cachedClone{handle: handle})
	}
}

// Clones are the large inherited files that a disk has cloned.
type Clones struct{ disk *Disk }

// Clones is for a disk that HasClones.
func (d *Disk) Clones() Clones { return Clones{d} }

// NoteWaits is told how often the disk's users have waited for pages, and may begin to read ahead. It reads no more than most bytes in all, and does not wait.
func (c Clones) NoteWaits(waits int, most int64) {
	u := c.disk.current()
	if u == nil || u.cache.waits.Add(int64(waits)) < leastWaits || !u.cache.reading.CompareAndSwap(false, true) {
		return
	}
	select {
	case readingAhead <- struct{}{}:
		go func() {
			c.readAhead(&u.cache, most)
			<-readingAhead
			u.cache.waits.Store(0)
			u.cache.reading.Store(false)
		}()
	default:
		u.cache.reading.Store(false)
	}
}

// ReadAhead returns how many bytes have been read so.
func (c Clones) ReadAhead() int64 {
	if u := c.disk.current(); u != nil {
		return u.cache.read.Load()
	}
	return 0
}

func (c Clones) readAhead(cache *cloneCache, most int64) {
	cache.mu.Lock()
	files := cache.files
	cache.mu.Unlock()
	buffer := make([]byte, 1<<20)
	for _, clone := range files {
		file, err := c.open(clone.handle)
		if err != nil { // it has been deleted, or the disk closed
			continue
		}
		_ = unix.Fadvise(file, 0, 0, unix.FADV_RANDOM) // so that no request outlasts its call
		for inUse := cleanPagesFrom(file, clone.done) >= leastPagesInUse; inUse; {
			// It goes on for as long as the program does.
			end := clone.done + readAheadPiece
			before := cleanPagesFrom(file, end)
			for n := 1; n > 0 && clone.done < end && cache.read.Load() < most; {
				n = cache.readAt(file, buffer, clone.done)
				clone.done += int64(n)
				cache.read.Add(int64(n))
			}
			inUse = clone.done >= end && cleanPagesFrom(file, end) > before
		}
		closeFD(file)
	}
}

func cleanPagesFrom(file int, offset int64) uint64 {
	var pages unix.Cachestat_t
	_ = unix.Cachestat(uint(file), &unix.CachestatRange{Off: uint64(offset)}, &pages, 0) // then it has none
	return pages.Cache - pages.Dirty
}

// readAt returns nothing after an error or a stop.
func (c *cloneCache) readAt(file int, buffer []byte, offset int64) (n int) {
	c.inRead.Store(true)
	defer c.inRead.Store(false)
	if !c.stopped.Load() {
		n, _ = unix.Pread(file, buffer, offset)
	}
	return max(n, 0)
}

// stop gives a read a moment to end. The kernel would log it as a disk's error if it were given up (kernellog.go).
func (c *cloneCache) stop() {
	if c.stopped.Swap(true) {
		return
	}
	for began := time.Now(); c.inRead.Load() && time.Since(began) < drainEvery; {
		time.Sleep(time.Millisecond)
	}
}

func (c Clones) open(handle unix.FileHandle) (int, error) {
	root, err := -1, ErrClosed
	c.disk.mu.RLock()
	if u := c.disk.upper; u != nil {
		root, err = unix.Openat(u.mount, ".", unix.O_RDONLY|dirFlags, 0)
	}
	c.disk.mu.RUnlock()
	if err != nil {
		return -1, err
	}
	defer closeFD(root)
	return unix.OpenByHandleAt(root, handle, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC)
}

// AreBeingRead reports whether the disk's device has a read under way that may have to wait for lazyfs.
func (c Clones) AreBeingRead() bool {
	u := c.disk.current()
	if u == nil {
		return false
	}
	counts, _ := os.ReadFile("/sys/block/" + u.device + "/inflight") // in doubt it has
	reads, _, _ := strings.Cut(strings.TrimSpace(string(counts)), " ")
	return reads != "0"
}
