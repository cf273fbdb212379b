package jail

import (
	"errors"
	"io/fs"
	"strconv"

	"golang.org/x/sys/unix"
)

// writeFile writes a kernel setting. It avoids package os, which would register each file with the poller.
func writeFile(path, value string) error {
	fd, err := unix.Open(path, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		defer closeAll(fd)
		for _, err = unix.Write(fd, []byte(value)); errors.Is(err, unix.EINTR); {
			_, err = unix.Write(fd, []byte(value))
		}
	}
	if err != nil {
		return &fs.PathError{Op: "write " + strconv.Quote(value) + " to", Path: path, Err: err}
	}
	return nil
}

func closeAll(fds ...int) {
	for _, fd := range fds {
		_ = unix.Close(fd) // nothing is buffered in these
	}
}
