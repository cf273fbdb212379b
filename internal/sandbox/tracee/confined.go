package tracee

import "golang.org/x/sys/unix"

// OpenConfined is openat2 for a path that how confines to dir. A rename or a mount anywhere on the machine fails such a
// lookup if it passes "..", so it is made again.
func OpenConfined(dir int, path string, how *unix.OpenHow) (int, error) {
	const mostTries = 1000
	for tries := 1; ; tries++ {
		fd, err := unix.Openat2(dir, path, how)
		if tries == mostTries || err != unix.EAGAIN && err != unix.EINTR {
			return fd, err
		}
	}
}
