package spool

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// diskStep is how much is admitted, and left unwritten in the page cache, at a time.
	diskStep = 4 << 20
	// After a refusal the disk is not asked for this long.
	refusalLasts = time.Second
	// Slots that were freed are gathered for this long.
	reclaimDelay = 100 * time.Millisecond
)

var errNoDisk = errors.New("no room on disk")

// A disk is a file of slots, each for one piece.
type disk struct {
	file atomic.Pointer[os.File] // nil until it is needed

	mu   sync.Mutex
	free []int64
	size int64
	// admitted is how much may be in use before AdmitDisk is asked again.
	admitted  int64
	refusedAt time.Time
	unflushed int
	closed    bool
}

// write puts data in a free slot, beside the bytes that are used. The caller holds mu.
func (d *disk) write(cfg Config, used int64, data []byte) (slot int64, err error) {
	if d.closed || used+PieceSize > cfg.Disk {
		return 0, errNoDisk
	}
	if d.admitted = min(d.admitted, used+diskStep); used >= d.admitted && cfg.AdmitDisk != nil {
		if time.Since(d.refusedAt) < refusalLasts {
			return 0, errNoDisk
		}
		done, err := cfg.AdmitDisk(diskStep)
		if err != nil {
			d.refusedAt = time.Now()
			return 0, err
		}
		done()
		d.admitted = used + diskStep
	}
	if d.file.Load() == nil {
		file, err := os.OpenFile(cfg.Dir, os.O_RDWR|unix.O_TMPFILE, 0o600)
		if err != nil {
			return 0, err
		}
		d.file.Store(file)
	}
	if len(d.free) == 0 {
		d.free, d.size = append(d.free, d.size), d.size+PieceSize
	}
	slot = d.free[len(d.free)-1]
	file := d.file.Load()
	if _, err := file.WriteAt(data, slot); err != nil {
		return 0, err
	}
	d.free = d.free[:len(d.free)-1]
	// The page cache is memory too. A write that fails this late is caught by the piece's checksum.
	if d.unflushed += len(data); d.unflushed >= diskStep {
		d.unflushed = 0
		_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
	return slot, nil
}

func (d *disk) read(slot int64, data []byte) error {
	_, err := d.file.Load().ReadAt(data, slot)
	return err
}

func (d *disk) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	_ = d.file.Load().Close() // it may be nil, and nothing in it is needed
}

func (p *Pool) freeLocked(slot int64) {
	if p.freed = append(p.freed, slot); len(p.freed) == 1 {
		time.AfterFunc(reclaimDelay, p.reclaim)
	}
}

// reclaim gives the blocks of freed slots back to the file system.
func (p *Pool) reclaim() {
	p.mu.Lock()
	freed := p.freed
	p.freed = nil
	p.mu.Unlock()
	d := &p.disk
	for _, slot := range freed {
		d.mu.Lock()
		if !d.closed {
			// If this fails, the blocks serve the slot's next piece.
			_ = unix.Fallocate(int(d.file.Load().Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, slot, PieceSize)
		}
		d.free = append(d.free, slot)
		d.mu.Unlock()
	}
}
