package fds

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// growthRoom is how far mremap can grow what an Original stands behind.
const growthRoom = 1 << 30

// An Original shows a file as a private mapping from the time of the restore would. A descriptor would follow a
// copy-up to the new bytes, so it is such a mapping, which init keeps and the daemon reads.
type Original struct {
	initPID int
	mapping tracee.Mapping // only its range and offset
	// size is the file's at the restore. If it was in the upper layer, it may have changed since.
	size  int64
	upper bool
}

// FixedSize returns the size of a file that Map takes, and whether that is its size for as long as it is mapped. It is
// in the lower layer, where a write goes to a copy.
func (r *Restorer) FixedSize(id ID) (size uint64, fixed bool, err error) {
	if r.FD(id) < 0 {
		return 0, false, r.err
	}
	err = borrow(r.initPID, r.FD(id), func(fd int) error {
		var st unix.Stat_t
		err := unix.Fstat(fd, &st)
		size, fixed = uint64(st.Size), IsOnOverlay(slotPath(fd)) && !inUpperLayer(slotPath(fd))
		return err
	})
	return size, fixed, err
}

// Size returns the file's at the restore.
func (o *Original) Size() uint64 { return uint64(o.size) }

// Original returns one for size bytes from offset, of a file that Map takes.
func (r *Restorer) Original(id ID, offset, size uint64) (*Original, error) {
	key := originalKey{id, offset, size}
	if known := r.originals[key]; known != nil {
		return known, nil
	}
	o := &Original{initPID: r.initPID}
	r.in(1)
	call := r.call(unix.SYS_MMAP, 0, size+growthRoom, unix.PROT_READ, unix.MAP_PRIVATE, r.FD(id), offset).Label("a program's data")
	r.borrow(r.FD(id), func(fd int) error {
		var st unix.Stat_t
		err := unix.Fstat(fd, &st)
		o.size, o.upper = st.Size, inUpperLayer(slotPath(fd))
		return err
	})
	if r.err != nil {
		return nil, r.err
	}
	o.mapping = tracee.Mapping{Range: tracee.Range{Start: call.Result(), End: call.Result() + size + growthRoom}, Offset: offset}
	r.originals[key] = o
	return o, nil
}

type originalKey struct {
	id           ID
	offset, size uint64
}

// addresses returns where init has a part of the file.
func (o *Original) addresses(offset, size uint64) (tracee.Range, error) {
	start := o.mapping.Start + offset - o.mapping.Offset
	if offset < o.mapping.Offset || start+size > o.mapping.End {
		return tracee.Range{}, refuse("a program's data that has grown by more than %d GiB", growthRoom>>30)
	}
	return tracee.Range{Start: start, End: start + size}, nil
}

// ReadAt reads one whole page. It gives io.EOF for one that lies past the end of the file.
func (o *Original) ReadAt(page []byte, offset int64) (int, error) {
	where, err := o.addresses(uint64(offset), uint64(len(page)))
	if err != nil {
		return 0, err
	}
	if err = tracee.ReadMemory(o.initPID, where.Start, page); err == nil {
		return len(page), nil
	}
	st := unix.Stat_t{Size: o.size}
	if o.upper {
		err = errors.Join(err, unix.Stat(tracee.Path(o.initPID, o.mapping.MapFile()), &st))
	}
	if offset >= st.Size {
		return 0, io.EOF
	}
	return 0, err
}

// Original is Mapping for size bytes from offset of what an Original shows.
func (c *Capture) Original(o *Original, offset, size uint64) (ID, error) {
	part, err := o.addresses(offset, size)
	if err == nil && c.initMaps == nil {
		c.initMaps, err = tracee.ReadMaps(o.initPID)
	}
	if err != nil {
		return 0, err
	}
	i := slices.IndexFunc(c.initMaps, func(m tracee.Mapping) bool { return m.Range == o.mapping.Range })
	if i < 0 {
		return 0, fmt.Errorf("init has no mapping at %#x: %w", o.mapping.Start, tracee.ErrGone)
	}
	if c.originals[part] == 0 {
		c.originals[part], err = c.mapping(o.initPID, &c.initMaps[i], part)
	}
	return c.originals[part], err
}
