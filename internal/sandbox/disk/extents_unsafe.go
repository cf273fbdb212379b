package disk

import (
	"math"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/disk/images"
)

// An extent is a struct fiemap_extent.
type extent struct {
	logical, physical, length int64
	_                         [2]uint64
	flags                     uint32
	_                         [3]uint32
}

const lastExtent, unwrittenExtent = 0x1, 0x800

// isWritten reports whether ext4 reads e from its device.
func (e extent) isWritten() bool { return e.flags&^lastExtent == 0 }

func (e extent) inImage() images.Extent {
	return images.Extent{At: e.physical, Offset: e.logical, Length: e.length}
}

// mostExtents is how many of a file's extents are looked at together.
const mostExtents = 1 << 14

// extentsOf returns a file's first extents, in order. With sync it writes the file back first.
func extentsOf(fd int, sync bool) ([]extent, error) { return extentsFrom(fd, 0, sync) }

// extentsFrom is extentsOf for those that end after an offset.
func extentsFrom(fd int, offset int64, sync bool) (extents []extent, err error) {
	const fiemap, syncFirst, room = 0xc020660b, 1, 64
	var request struct {
		start, length         uint64
		flags, found, room, _ uint32
		extents               [room]extent
	}
	request.start, request.room = uint64(offset), room
	if sync {
		request.flags = syncFirst
	}
	for len(extents) < mostExtents {
		request.length = math.MaxUint64
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), fiemap, uintptr(unsafe.Pointer(&request))); errno != 0 {
			return nil, errno
		}
		extents = append(extents, request.extents[:request.found]...)
		if request.found < room {
			break
		}
		last := extents[len(extents)-1]
		request.start = uint64(last.logical + last.length)
	}
	return extents, nil
}
