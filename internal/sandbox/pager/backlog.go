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

// backlogWriters is enough for a fair share of the turns at the disk, beside those who write files back.
const backlogWriters = 8

// A backlog holds the writes of all Groups that the disk has yet to take, in one tmpfs file.
type backlog struct {
	file *os.File
	// bytes is what it holds, and limit the most that it may.
	bytes, limit atomic.Int64
	// failing is set from a write that has failed until one is over. Offloads then write for themselves, and fail too.
	failing     atomic.Bool
	sparesCores atomic.Bool
	// end is where the next write goes. No offset is used twice, so a reader that comes too late finds zeros.
	end atomic.Int64

	mu      sync.Mutex
	waiting []*lateWrite // oldest first
	// writing has the disks that a writer has in hand. A file system takes one write at a time for a file that grows.
	writing map[*disk]bool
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

func newBacklog(file *os.File) *backlog { return &backlog{file: file, writing: map[*disk]bool{}} }

// SpareCores has offloads leave their pages uncompressed, for as long as the disk keeps up.
func (p *Pager) SpareCores(on bool) { p.backlog.sparesCores.Store(on) }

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
	if next := b.nextLocked(); next != nil {
		go b.drain(next)
	}
}

// nextLocked takes the oldest write for a disk that has no writer, unless there are enough of those.
func (b *backlog) nextLocked() *lateWrite {
	if len(b.writing) >= backlogWriters {
		return nil
	}
	i := slices.IndexFunc(b.waiting, func(w *lateWrite) bool { return !b.writing[w.disk] })
	if i < 0 {
		return nil
	}
	w := b.waiting[i]
	b.waiting = slices.Delete(b.waiting, i, i+1)
	b.writing[w.disk] = true
	return w
}

// drain keeps a write that fails, and tries it again after the others.
func (b *backlog) drain(w *lateWrite) {
	for w != nil {
		failed := !w.unwanted.Load() && b.write(w) != nil && !w.unwanted.Load()
		b.failing.Store(failed)
		if failed {
			time.Sleep(tidyDelay) // by then a full disk may have been given room back
		} else {
			b.release(w)
		}
		b.mu.Lock()
		if failed {
			b.waiting = append(b.waiting, w)
		}
		delete(b.writing, w.disk)
		w = b.nextLocked()
		b.mu.Unlock()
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
