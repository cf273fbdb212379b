package pager

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// An offload does not wait for a disk that is behind. It leaves its compressed pages in memory, where they take a
// fraction of the room that they had in their process, and they are written in the background. See journal/write-behind.md.

const (
	// longestWriteWait is how long an offload waits for its turn at the disk. A disk that keeps up is spared two copies.
	longestWriteWait = 10 * time.Millisecond
	// backlogWriters is enough to keep a disk busy, and leaves a turn for others.
	backlogWriters = 2
)

// A backlog holds the writes of all Groups that the disk has yet to take, in one tmpfs file.
type backlog struct {
	file *os.File
	// bytes is what it holds, and limit the most that it may.
	bytes, limit atomic.Int64
	// failing is set from a write that has failed until one succeeds. Offloads then write for themselves, and fail too.
	failing atomic.Bool
	// end is where the next write goes. No offset is used twice, so a reader that comes too late finds zeros.
	end atomic.Int64

	mu      sync.Mutex
	waiting []*lateWrite // oldest first
	writers int
}

// A lateWrite is some blocks of a disk's file that are in the backlog. The disk gives them to no other write until it is over.
type lateWrite struct {
	disk *disk
	Range
	// at is where they are in the backlog's file.
	at int64
	// unwanted says that no bundle lies in it any more. over says that the backlog no longer has it.
	unwanted, over atomic.Bool
}

// LimitUnwritten says how much memory offloaded pages may take while they wait for the disk. At first that is none.
func (p *Pager) LimitUnwritten(bytes uint64) { p.backlog.limit.Store(int64(bytes)) }

// UnwrittenBytes returns how much they take. It is charged to this process, and is owed room on the disk.
func (p *Pager) UnwrittenBytes() uint64 { return uint64(p.backlog.bytes.Load()) }

func (b *backlog) hasRoom(size int) bool {
	return !b.failing.Load() && b.bytes.Load()+int64(size) <= b.limit.Load()
}

// hold copies some blocks into the backlog, or returns nil if it has no room. The caller must fill in the rest, and call add or release.
func (b *backlog) hold(blocks []byte) *lateWrite {
	if !b.hasRoom(len(blocks)) {
		return nil
	}
	size := int64(len(blocks))
	b.bytes.Add(size)
	w := &lateWrite{Range: Range{End: uint64(size)}, at: b.end.Add(size) - size}
	if _, err := b.file.WriteAt(blocks, w.at); err != nil {
		b.release(w)
		return nil
	}
	return w
}

// release frees the memory of a write, once.
func (b *backlog) release(w *lateWrite) {
	if !w.over.Swap(true) {
		// This cannot fail on a tmpfs file that is open.
		_ = unix.Fallocate(int(b.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, w.at, int64(w.Size()))
		b.bytes.Add(-int64(w.Size()))
	}
}

func (b *backlog) add(w *lateWrite) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = append(b.waiting, w)
	if b.writers < backlogWriters {
		b.writers++
		go b.drain()
	}
}

// next returns the oldest write. If there is none, the caller is no longer a writer.
func (b *backlog) next() *lateWrite {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == 0 {
		b.writers--
		b.failing.Store(false)
		return nil
	}
	w := b.waiting[0]
	b.waiting = slices.Delete(b.waiting, 0, 1)
	return w
}

// drain keeps a write that fails, and tries it again after the others.
func (b *backlog) drain() {
	for w := b.next(); w != nil; w = b.next() {
		if w.unwanted.Load() {
			b.release(w)
			continue
		}
		failed := b.write(w) != nil && !w.unwanted.Load()
		b.failing.Store(failed)
		if failed {
			time.Sleep(tidyDelay) // by then a full disk may have been given room back
			b.add(w)
		} else {
			b.release(w)
		}
	}
}

func (b *backlog) write(w *lateWrite) error {
	blocks, giveBack := borrow(int(w.Size() / pageSize))
	defer giveBack()
	if _, err := b.file.ReadAt(blocks, w.at); err != nil {
		return fmt.Errorf("reading the backlog: %w", err)
	}
	done, _ := pagecache.Writing(context.Background()) // fails only with its context
	defer done()
	return w.disk.writeAt(blocks, w.Start)
}
