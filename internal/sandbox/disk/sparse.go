package disk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/pagecache"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Overlayfs copies a file up in pieces of 1 MiB, holes and all, unless a piece starts in a hole. So we copy the data
// of a sparse file ourselves, and lazyfs then tells overlayfs that there is none. This needs the file's attributes to
// have been copied up already. Its upper file then has a name, and nobody sees its contents until the copy-up ends.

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

// IsPrepared reports whether Fill would find an upper file for one on the overlay.
func (d *Disk) IsPrepared(file int) bool {
	fd, _, err := d.openPrepared(file)
	if err == nil {
		closeFD(fd)
	}
	return err == nil
}

func (d *Disk) openPrepared(file int) (int, unix.Stat_t, error) {
	path, err := os.Readlink(fdPath(file))
	if err != nil {
		return -1, unix.Stat_t{}, err
	}
	fd, upper, metacopy, err := d.openUpper(path)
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
	if err = d.copyData(ctx, upper, data); err != nil {
		// That only gives the room back.
		_ = unix.Fallocate(int(upper.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, st.Size)
	}
	return errors.Join(err, unix.UtimesNano(fdPath(found), []unix.Timespec{st.Atim, st.Mtim}))
}

func (d *Disk) copyData(ctx context.Context, to *os.File, data snapshot.Blob) error {
	// The pages are charged to the daemon, so it does not let many gather.
	const window, mostCached = 128 << 20, 32 << 20
	for start := int64(0); start < data.Size(); start += window {
		var err error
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
	// The waiting thread cannot be killed. If the store is down, it had better wait in a copy of its own.
	const patience, readers = 30 * time.Second, 8
	ctx, cancel := context.WithTimeout(ctx, patience)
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
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for _, batch := range inPieces(ranges) {
		group.Go(func() error {
			piece := pieces.Get().(*[pieceSize]byte)
			defer pieces.Put(piece)
			excerpt := snapshot.Excerpt{Blob: data, Selection: snapshot.Select(batch)}
			rest := piece[:excerpt.Size()]
			if _, err := excerpt.ReadAt(ctx, chunks, rest, 0); err != nil {
				return err
			}
			for _, r := range batch {
				if _, err := to.WriteAt(rest[:r.Length], r.Offset); err != nil {
					return err
				}
				rest = rest[r.Length:]
			}
			return nil
		})
	}
	return start, group.Wait()
}

// inPieces cuts ranges into batches of at most pieceSize bytes.
func inPieces(ranges []snapshot.Range) (batches [][]snapshot.Range) {
	room := int64(0)
	for _, r := range ranges {
		for r.Length > 0 {
			if room == 0 {
				batches, room = append(batches, nil), pieceSize
			}
			part := snapshot.Range{Offset: r.Offset, Length: min(r.Length, room)}
			batches[len(batches)-1] = append(batches[len(batches)-1], part)
			r = snapshot.Range{Offset: part.End(), Length: r.Length - part.Length}
			room -= part.Length
		}
	}
	return batches
}
