package lazyfs

import (
	"context"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/pack"
	"github.com/forkyard/forkyard/internal/snapshot"
)

// A program that misses the page cache waits for one chunk at a time. Once its
// misses show that it wants most of something, the rest is fetched in few
// requests, and the client reads it into the page cache beside the program.
const (
	// A file is warmed once scattered misses have read leastScattered bytes, and one part in warmShare of it.
	leastScattered = 8 << 20
	leastWarmed    = 32 << 10
	warmShare      = 16
	// A directory is warmed after scanAfter misses of its files in order, and its siblings after a second such scan.
	scanAfter      = 4
	scanAgainAfter = 30 * time.Second
	smallFile      = 1 << 20
	directoryBytes = 8 << 20
	siblingBytes   = 64 << 20

	warmReaders = 4
	warmPiece   = 1 << 20
)

// scan follows the misses among a directory's files.
type scan struct {
	last   int32
	length int
	// warmed is when its files were last warmed, and below when those of a subdirectory were.
	warmed, below time.Time
	belowCount    int
}

// noteScatterLocked counts a miss that is not part of a run.
func (fs *filesystem) noteScatterLocked(n *node, data snapshot.Blob, length int64) {
	s := n.stream
	if s.scattered += length; s.warmed || s.scattered < max(leastScattered, data.DataBytes()/warmShare) {
		return
	}
	s.warmed = true
	name := path.Join(volumes[fs.volume].name, pinPrefix+strconv.FormatUint(n.id, 10))
	go fs.ahead(func(ctx context.Context) ([]pack.Ref, error) {
		ranges, err := data.DataRanges(ctx, fs.chunks, 0, data.Size())
		if err != nil {
			return nil, err
		}
		// Reading a scrap ahead takes as many requests as missing it would, and its neighbours still miss.
		if ranges = slices.DeleteFunc(ranges, func(r snapshot.Range) bool { return r.Length < leastWarmed }); len(ranges) > 0 {
			fs.offer(Errand{Warm: name, Ranges: ranges})
		}
		return data.Refs(ctx, fs.chunks, 0, data.Size())
	})
}

// noteScanLocked counts a miss at the start of a small file.
func (fs *filesystem) noteScanLocked(n *node) {
	if len(n.sources) == 0 {
		return
	}
	// Relatives share the file, and any open one's name for it will do.
	var d *directory
	var src source
	for i := len(n.sources) - 1; i >= 0 && d == nil; i-- {
		src = n.sources[i]
		for _, a := range src.listing.owners {
			if a.users > 0 && a.listings[src.listing] != nil {
				d = a.listings[src.listing]
				break
			}
		}
	}
	if d == nil || src.listing.fixed != nil {
		return
	}
	s := &d.scan
	if step := src.index - s.last; step == 1 || step == 2 {
		s.length++
	} else {
		s.length = 1
	}
	if s.last = src.index; s.length < scanAfter || time.Since(s.warmed) < scanAgainAfter {
		return
	}
	s.warmed = time.Now()
	go fs.ahead(func(ctx context.Context) ([]pack.Ref, error) { return fs.smallFiles(ctx, src.listing.tree) })
	top := path.Join(volumes[fs.volume].name, d.owner.name)
	fs.offer(Errand{Warm: path.Join(top, d.path())})
	if d.up != nil {
		above := &d.up.scan
		if time.Since(above.below) > scanAgainAfter {
			above.belowCount = 0
		}
		above.below = s.warmed
		if above.belowCount++; above.belowCount == 2 {
			fs.offer(Errand{Warm: path.Join(top, d.up.path()), Subdirectories: true})
		}
	}
}

func (fs *filesystem) smallFiles(ctx context.Context, tree snapshot.Tree) (refs []pack.Ref, err error) {
	entries, err := fs.readDir(ctx, tree)
	room := int64(directoryBytes)
	for i := 0; err == nil && i < len(entries) && room > 0; i++ {
		if data := entries[i].Data; data.Size() <= smallFile {
			var more []pack.Ref
			more, err = data.Refs(ctx, fs.chunks, 0, data.Size())
			refs, room = append(refs, more...), room-data.Size()
		}
	}
	return refs, err
}

// ahead fetches chunks that nobody is waiting for yet. What fails here is tried
// again, and reported, by the read that needs it.
func (fs *filesystem) ahead(list func(context.Context) ([]pack.Ref, error)) {
	ctx, cancel := context.WithTimeout(fs.ctx, tryTimeout)
	defer cancel()
	if refs, err := list(ctx); err == nil {
		_ = fs.chunks.Prefetch(ctx, refs)
	}
}

// warm reads what an errand names, for the sake of the page cache. Errors only leave it cold.
func (c *Client) warm(e Errand) {
	name := filepath.Join(c.dir, e.Warm)
	var readers errgroup.Group
	readers.SetLimit(warmReaders)
	defer func() { _ = readers.Wait() }()
	var room atomic.Int64
	switch {
	case e.Ranges != nil:
		for _, r := range e.Ranges {
			for at := r.Offset; at < r.End(); at += warmPiece {
				readers.Go(func() error { return touch(name, at, min(warmPiece, r.End()-at)) })
			}
		}
	case e.Subdirectories:
		room.Store(siblingBytes)
		entries, _ := os.ReadDir(name)
		for _, entry := range entries {
			if entry.IsDir() {
				readers.Go(func() error { return touchFiles(filepath.Join(name, entry.Name()), &room) })
			}
		}
	default:
		room.Store(directoryBytes)
		_ = touchFiles(name, &room)
	}
}

func touchFiles(dir string, room *atomic.Int64) error {
	if room.Load() <= 0 {
		return nil
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && info.Size() <= smallFile {
			if room.Add(-info.Size()) < 0 {
				break
			}
			if err := touch(filepath.Join(dir, entry.Name()), 0, info.Size()); err != nil {
				return err
			}
		}
	}
	return err
}

// touch brings a range into the page cache. Sending it to /dev/null copies nothing.
func touch(name string, offset, length int64) error {
	sink, err := devNull()
	if err != nil {
		return err
	}
	fd, err := unix.Open(name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	_, err = unix.Sendfile(sink, fd, &offset, int(length))
	return err
}

var devNull = sync.OnceValues(func() (int, error) { return unix.Open(os.DevNull, unix.O_WRONLY|unix.O_CLOEXEC, 0) })
