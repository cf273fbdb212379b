package disk

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An extent is a struct fiemap_extent.
type extent struct {
	logical, physical, length int64
	_                         [2]uint64
	flags                     uint32
	_                         [3]uint32
}

const lastExtent, unwrittenExtent = 0x1, 0x800

// syncedExtents writes a file back, and returns its first thousand extents.
func syncedExtents(file *os.File) ([]extent, error) {
	const fiemap, syncFirst, most = 0xc020660b, 1, 1000
	request := &struct {
		start, length         uint64
		flags, found, room, _ uint32
		extents               [most]extent
	}{length: math.MaxUint64, flags: syncFirst, room: most}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemap, uintptr(unsafe.Pointer(request))); errno != 0 {
		return nil, errno
	}
	return request.extents[:request.found], nil
}
