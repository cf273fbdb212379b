package disk

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// trim discards the free blocks of a file system that lie in a range of its device.
func trim(root int, start, end int64) error {
	const request = 0xc0185879 // FITRIM
	args := struct{ start, length, leastLength int64 }{start: start, length: end - start}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(root), request, uintptr(unsafe.Pointer(&args))); errno != 0 {
		return errno
	}
	return nil
}
