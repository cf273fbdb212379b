package disk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/store/pagecache"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Overlayfs copies a file up in pieces of 1 MiB, holes and all, unless a piece starts in a hole. So we copy the data
// of a sparse file ourselves, or clone that of a large one, and lazyfs then tells overlayfs that there is none. This is for a file whose attributes
// have been copied up already. Its upper file then has a name, and nobody sees its contents until the copy-up ends. See temporary.go for others.

// fillPatience bounds each read of a fill. The waiting thread cannot be killed, so if the store is down, it had better wait in a copy of its own.
const fillPatience = 30 * time.Second

// ErrNotPrepared says that a file has no upper file that is waiting for its contents.
var ErrNotPrepared = errors.New("the file's attributes alone have not been copied up")

// openUpper returns an O_PATH descriptor of a regular file of the upper layer, or os.ErrNotExist.
func (d *Disk) openUpper(path string) (fd int, st unix.Stat_t, metacopy bool, err error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if d.upper == nil {
		return -1, st, false, ErrClosed
	}
	// The sandbox may be running, and put a link or a FIFO there at any time.
	how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
	if fd, err = unix.Openat2(d.upper.mount, upperDir+filepath.Clean("/"+path), how); err != nil {
		return -1, st, false, err
	}
	if unix.Fstat(fd, &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFREG {
		closeFD(fd)
		return -1, st, false, os.ErrNotExist
	}
	_, err = unix.Getxattr(fdPath(fd), overlayPrefix+"metacopy", nil)
	return fd, st, err == nil, nil
}

// PrepareFill copies up the attributes of a file, which is given by a descriptor on the overlay. Nobody may be
// copying it up meanwhile, or this would wait for them.
func (d *Disk) PrepareFill(file int) error {
	var st unix.Stat_t
	if err := unix.Fstat(file, &st); err != nil {
		return err
	}
	return unix.UtimesNano(fdPath(file), []unix.Timespec{st.Atim, st.Mtim})
}

// A Part is a disk for files that were opened through a mount of only a part of it, as a container has.
type Part struct {
	*Disk
	// PathOf returns where on the disk a file is, given the path that it shows.
	PathOf func(shown string) string
}

func (d *Disk) whole() Part { return Part{d, func(shown string) string { return shown }} }

// IsPrepared reports whether Fill would find an upper file for one on the overlay.
func (d *Disk) IsPrepared(file int) bool { return d.whole().IsPrepared(file) }

// IsPrepared is as the disk's.
func (d Part) IsPrepared(file int) bool {
	fd, _, err := d.openPrepared(file)
	if err == nil {
		closeFD(fd)
	}
	return err == nil
}

func (d Part) openPrepared(file int) (int, unix.Stat_t, error) {
	path, err := os.Readlink(fdPath(file))
	if err != nil {
		return -1, unix.Stat_t{}, err
	}
	fd, upper, metacopy, err := d.openUpper(d.PathOf(path))
	if err != nil {
		return -1, upper, ErrNotPrepared
	}
	// Another file may have been moved there meanwhile.
	var shown unix.Stat_t
	again, _ := os.Readlink(fdPath(file))
	if !metacopy || again != path || unix.Fstat(file, &shown) != nil || shown.Size != upper.Size || shown.Ctim != upper.Ctim {
		closeFD(fd)
		return -1, upper, ErrNotPrepared
	}
	return fd, upper, nil
}

// Fill writes the data of a prepared file to its upper file. A thread must be waiting in the middle of copying it
// up until Fill returns, which keeps all other writers out. After an error that thread must copy the data itself.
func (d *Disk) Fill(ctx context.Context, file int, data snapshot.Blob) error {
	return d.whole().Fill(ctx, file, data)
}

// Fill is as the disk's.
func (d Part) Fill(ctx context.Context, file int, data snapshot.Blob) error {
	found, st, err := d.openPrepared(file)
	if err != nil {
		return err
	}
	defer closeFD(found)
	upper, err := os.OpenFile(fdPath(found), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer upper.Close()
	path, _ := os.Readlink(fdPath(file)) // it is only a hint
	original := func() (int, error) { return d.openOriginal(int(upper.Fd()), data.Size()) }
	if err = d.cloneOrCopy(ctx, d.PathOf(path), upper, data, original); err != nil {
		_ = punch(upper, st.Size) // that only gives the room back
	}
	return errors.Join(err, unix.UtimesNano(fdPath(found), []unix.Timespec{st.Atim, st.Mtim}))
}

func (d *Disk) cloneOrCopy(ctx context.Context, path string, to *os.File, data snapshot.Blob, openOriginal func() (int, error)) error {
	// The layer is not used again while we have a file of it open.
	if u := d.current(); u != nil && u.served != nil && snapshot.IsWorthCloning(data.Size(), data.DataBytes()) {
		err := d.clone(ctx, u, path, int(to.Fd()), data, openOriginal)
		if err == nil {
			return nil
		}
		slog.Info("disk: a large file is copied, as it could not be cloned", "err", err)
		if err := punch(to, data.Size()); err != nil {
			return err
		}
	}
	return d.copyData(ctx, to, data)
}

// punch makes a hole of a file of that size.
func punch(file *os.File, size int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, wholeBlocks(size))
}

func (d *Disk) copyData(ctx context.Context, to *os.File, data snapshot.Blob) error {
	// The pages are charged to the daemon, so it does not let many gather.
	const window, mostCached = 128 << 20, 32 << 20
	room := budget.CopyRoomOf(ctx)
	done, err := room.Admit(uint64(data.DataBytes()))
	if err != nil {
		return err
	}
	defer done()
	for start := int64(0); start < data.Size(); start += window {
		if err := room.GoOn(); err != nil {
			return err
		}
		if start, err = d.copyWindow(ctx, to, data, start, window); err != nil {
			return fmt.Errorf("copying a sparse file: %w", err)
		}
		var cached unix.Cachestat_t
		if unix.Cachestat(uint(to.Fd()), &unix.CachestatRange{}, &cached, 0) != nil || cached.Cache*blockSize > mostCached {
			pagecache.Flush(int(to.Fd()))
			pagecache.Drop(to)
		}
	}
	return nil
}

// copyWindow copies size bytes from the first data after from, and returns where that was.
func (d *Disk) copyWindow(ctx context.Context, to *os.File, data snapshot.Blob, from, size int64) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, fillPatience)
	defer cancel()
	chunks := d.pool.config.Chunks
	start, err := data.NextData(ctx, chunks, from)
	if err != nil {
		return 0, err
	}
	ranges, err := data.DataRanges(ctx, chunks, start, min(size, data.Size()-start))
	if err != nil {
		return 0, err
	}
	copier := snapshot.NewCopier(ctx, chunks)
	copier.Add(data, ranges, func(p []byte, offset int64) error {
		_, err := to.WriteAt(p, offset)
		return err
	})
	return start, copier.Wait()
}
