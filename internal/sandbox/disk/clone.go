package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/disk/images"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A large inherited file is cloned at its first write, and not copied. Its upper file is given blocks that ext4 takes to be
// written, and the image shares those with the original in lazyfs (see package images). It is an ordinary file of ext4 from
// then on. A capture reads only the blocks that are no longer shared. See journal/cloned-files.md.

var errNotCloned = errors.New("ext4 has not laid the file out as a clone needs")

// clone gives the upper file at a path, which nobody else uses, the contents of its original. Those are data.
// After an error it may have any contents.
func (d *Disk) clone(ctx context.Context, u *upper, path string, file int, data snapshot.Blob, openOriginal func() (int, error)) error {
	data, err := d.inOwnPacks(ctx, path, data)
	if err != nil {
		return err
	}
	original, err := openOriginal()
	if err != nil {
		return fmt.Errorf("open the original: %w", err)
	}
	defer closeFD(original)
	u.cloning.Lock()
	defer u.cloning.Unlock()
	if err := unix.Fallocate(file, 0, 0, data.Size()); err != nil {
		return err
	}
	allocated, err := extentsOf(file, false)
	if err != nil {
		return err
	}
	layout := layoutOf(allocated)
	u.cloned.Store(true)
	d.pool.dirty.add(u)
	return u.served.Share(original, data.Marshal(), layout, func() error {
		written, err := u.markWritten(file, allocated)
		if err != nil {
			return err
		}
		var zeros unix.Cachestat_t
		if err := errors.Join(unix.Fadvise(file, 0, 0, unix.FADV_DONTNEED), unix.Cachestat(uint(file), &unix.CachestatRange{}, &zeros, 0)); err != nil {
			return err
		}
		if zeros.Cache > 0 || !isSameWhole(layoutOf(written), layout, data.Size()) {
			return errNotCloned
		}
		return nil
	})
}

// inOwnPacks returns data as captures may refer to it (rule 3). lazyfs may have found it in another tree that has the same file.
func (d *Disk) inOwnPacks(ctx context.Context, path string, data snapshot.Blob) (snapshot.Blob, error) {
	held := d.tree.Packs()
	if !slices.ContainsFunc(data.Packs(), func(id pack.ID) bool { return !slices.Contains(held, id) }) {
		return data, nil
	}
	ctx, cancel := context.WithTimeout(ctx, fillPatience)
	defer cancel()
	own, err := snapshot.Lookup(ctx, d.pool.config.Chunks, d.tree, strings.TrimPrefix(path, "/"))
	if err != nil || own.Data.Hash() != data.Hash() {
		return data, errors.Join(errors.New("it is not where it was in the tree"), err)
	}
	return own.Data, nil
}

// layoutOf joins the extents that follow each other, both in the file and in the image.
func layoutOf(extents []extent) (layout []images.Extent) {
	for _, e := range extents {
		if n := len(layout) - 1; n >= 0 && layout[n].At+layout[n].Length == e.physical && layout[n].Offset+layout[n].Length == e.logical {
			layout[n].Length += e.length
		} else {
			layout = append(layout, e.inImage())
		}
	}
	return layout
}

// isSameWhole reports whether two layouts are equal, and have every block of a file of that size.
func isSameWhole(a, b []images.Extent, size int64) bool {
	var done int64
	for i, e := range a {
		if len(a) != len(b) || e != b[i] || e.Offset != done {
			return false
		}
		done += e.Length
	}
	return done == wholeBlocks(size)
}

func wholeBlocks(size int64) int64 { return (size + blockSize - 1) / blockSize * blockSize }

// markWritten moves no data, and returns the file's new extents. At a write ext4 zeroes a short unwritten extent whole
// rather than split it, and a loop device zeroes with one request. So for a moment any extent counts as short.
func (u *upper) markWritten(file int, extents []extent) ([]extent, error) {
	const knob, anyExtent, rounds = "extent_max_zeroout_kb", 1 << 20, 16
	// FIEMAP joins neighbours, and a write converts only one of them.
	const longestExtent = (1<<15 - 1) * blockSize
	usual := u.count(knob)
	if err := u.tune(knob, anyExtent); err != nil {
		return nil, err
	}
	defer func() { _ = u.tune(knob, usual) }() // or else other files' unwritten extents count as data sooner
	for range rounds {
		written := true
		for _, e := range extents {
			if e.isWritten() {
				continue
			}
			// Its first block would only join the extent before it.
			for at := min(blockSize, e.length-blockSize); at < e.length; at += longestExtent / 2 / blockSize * blockSize {
				if _, err := unix.Pwrite(file, []byte{0}, e.logical+at); err != nil {
					return nil, err
				}
			}
			written = false
		}
		if written {
			return extents, nil
		}
		var err error
		if extents, err = extentsOf(file, true); err != nil {
			return nil, err
		}
	}
	return nil, errNotCloned
}

// openOriginal returns an O_PATH descriptor of the file in lazyfs that an upper file was copied from.
func (d *Disk) openOriginal(file int, size int64) (int, error) {
	// This is overlayfs's struct ovl_fb: a version, a magic number, a length, flags, the handle's type and a UUID.
	const typeAt, handleAt = 4, 21
	var origin [128]byte
	n, err := unix.Fgetxattr(file, overlayPrefix+"origin", origin[:])
	if err != nil || n <= handleAt || origin[0] != 0 {
		return -1, errors.Join(errors.New("it has no handle"), err)
	}
	volume, err := unix.Open(filepath.Dir(d.lower.Path), unix.O_RDONLY|dirFlags, 0)
	if err != nil {
		return -1, err
	}
	defer closeFD(volume)
	original, err := unix.OpenByHandleAt(volume, unix.NewFileHandle(int32(origin[typeAt]), origin[handleAt:n]), unix.O_PATH|unix.O_CLOEXEC)
	if err != nil {
		return -1, err
	}
	var st unix.Stat_t
	if err := unix.Fstat(original, &st); err != nil || st.Size != size {
		closeFD(original)
		return -1, errors.Join(errChanged, err)
	}
	return original, nil
}

// A cloned is what an upper file still has of an original.
type cloned struct {
	original snapshot.Blob
	// ranges are where they were in the original, and moved are not. Both are in order.
	ranges []snapshot.Range
	moved  []images.Moved
}

func (c cloned) isEmpty() bool { return c.ranges == nil && c.moved == nil }

// read fills data from the file, but takes what has moved from the original's chunks. A salvage could not read that through the image.
func (c cloned) read(ctx context.Context, chunks snapshot.Reader, file int, data []byte, offset int64) error {
	end := offset + int64(len(data))
	readOwn := func(until int64) error {
		if until == offset {
			return nil
		}
		n, err := unix.Pread(file, data[:min(wholeBlocks(until-offset), int64(cap(data)))], offset) // as direct I/O must
		if err == nil && int64(n) < until-offset {
			return errChanged
		}
		data, offset = data[until-offset:], until
		return err
	}
	first := sort.Search(len(c.moved), func(i int) bool { return c.moved[i].Offset+c.moved[i].Length > offset })
	for _, m := range c.moved[first:] {
		if m.Offset >= end {
			break
		}
		if err := readOwn(max(m.Offset, offset)); err != nil {
			return err
		}
		part := data[:min(m.Offset+m.Length, end)-offset]
		n, err := c.original.ReadAt(ctx, chunks, part, m.From+offset-m.Offset)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		clear(part[n:]) // the rest of the original's last block
		data, offset = data[len(part):], offset+int64(len(part))
	}
	return readOwn(end)
}

// outside returns the parts of a range that are not in ranges.
func (c cloned) outside(start, end int64) (parts []snapshot.Range) {
	first := sort.Search(len(c.ranges), func(i int) bool { return c.ranges[i].End() > start })
	for _, r := range c.ranges[first:] {
		if r.Offset >= end {
			break
		}
		if start < r.Offset {
			parts = append(parts, snapshot.Range{Offset: start, Length: r.Offset - start})
		}
		start = r.End()
	}
	if start < end {
		parts = append(parts, snapshot.Range{Offset: start, Length: end - start})
	}
	return parts
}

// findCloned is for a file that nothing is writing.
func (u *upper) findCloned(ctx context.Context, file int, size int64) (c cloned, err error) {
	if !u.cloned.Load() {
		return c, nil
	}
	var note []byte
	for from := int64(0); from < size; {
		extents, err := extentsFrom(file, from, false)
		if err != nil || len(extents) == 0 {
			return c, err
		}
		// Write-back goes on meanwhile. A page that is found clean first has reached the image before that is asked.
		var clean []images.Extent
		for _, e := range extents {
			from = e.logical + e.length
			if e.isWritten() {
				clean = appendClean(clean, file, e.inImage())
			}
		}
		for unchanged, err := range u.served.Unchanged(clean) {
			if err == nil && note == nil && unchanged.Note != nil {
				note, err = unchanged.Note, c.original.Unmarshal(unchanged.Note)
			}
			if err == nil && bytes.Equal(note, unchanged.Note) {
				err = c.add(ctx, unchanged, size)
			}
			if err != nil {
				return c, err
			}
		}
	}
	return c, nil
}

// add takes the parts of a file of that size in order.
func (c *cloned) add(ctx context.Context, unchanged images.Unchanged, size int64) error {
	const bytesPerRun = 32
	c.moved = append(c.moved, unchanged.Moved...)
	for _, e := range unchanged.Extents {
		r := snapshot.Range{Offset: e.Offset, Length: min(e.Length, size-e.Offset)}
		if n := len(c.ranges) - 1; n >= 0 && c.ranges[n].End() == r.Offset {
			c.ranges[n].Length += r.Length
		} else if r.Length > 0 {
			c.ranges = append(c.ranges, r)
		}
	}
	return budget.Spend(ctx, bytesPerRun*(len(unchanged.Extents)+len(unchanged.Moved)))
}

// appendClean appends the parts of e in which the file has no page that is dirty or being written back.
func appendClean(clean []images.Extent, file int, e images.Extent) []images.Extent {
	var pages unix.Cachestat_t
	if unix.Cachestat(uint(file), &unix.CachestatRange{Off: uint64(e.Offset), Len: uint64(e.Length)}, &pages, 0) != nil {
		return clean
	}
	switch changed, n := int64(pages.Dirty+pages.Writeback)*blockSize, len(clean)-1; {
	case changed >= e.Length:
		return clean
	case changed > 0:
		half := e.Length / 2 / blockSize * blockSize
		clean = appendClean(clean, file, images.Extent{At: e.At, Offset: e.Offset, Length: half})
		return appendClean(clean, file, images.Extent{At: e.At + half, Offset: e.Offset + half, Length: e.Length - half})
	case n >= 0 && clean[n].At+clean[n].Length == e.At && clean[n].Offset+clean[n].Length == e.Offset:
		clean[n].Length += e.Length
		return clean
	}
	return append(clean, e)
}

// HasClones reports whether a read of the disk's device may have to wait for lazyfs.
func (d *Disk) HasClones() bool {
	u := d.current()
	return u != nil && u.cloned.Load()
}

// ReadsClones reports whether a disk's device has a read under way that may have to wait for lazyfs.
func ReadsClones(d *Disk) bool {
	u := d.current()
	if u == nil {
		return false
	}
	counts, _ := os.ReadFile("/sys/block/" + u.device + "/inflight") // in doubt it has
	return !strings.HasPrefix(strings.TrimSpace(string(counts)), "0 ")
}

// IsReader reports whether a thread that lazyfs keeps waiting is reading one of the disk's clones for it.
func (d *Disk) IsReader(thread int) bool {
	u := d.current()
	return u != nil && u.cloned.Load() && u.served.IsReader(thread)
}

// GiveUpClones fails every read that needs a clone's original, so that no thread is left waiting for the store
// where it cannot be killed. Whatever uses the disk must have been sent SIGKILL.
func (d *Disk) GiveUpClones() {
	if u := d.current(); u != nil {
		u.giveUpClones()
	}
}

func (u *upper) giveUpClones() {
	if u.cloned.Load() {
		u.served.GiveUp()
	}
}

// current returns nil once the disk is closed.
func (d *Disk) current() *upper {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.upper
}
