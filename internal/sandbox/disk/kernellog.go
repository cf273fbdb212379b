package disk

import (
	"errors"
	"io"
	"os"
	"regexp"
	"time"

	"golang.org/x/sys/unix"
)

// Where the tracepoint cannot be sampled, the kernel's log stands in: a failed request is printed at the same moment. But
// only printedBurst are in printedWindow, for the whole machine. After that many, any disk may have failed unseen.
const printedBurst, printedWindow = 10, 5 * time.Second

// failedRequest matches from a record's start, with its priority: others quote names that a sandbox chooses.
var failedRequest = regexp.MustCompile(`^3,[^;]*;([A-Za-z/ ]+) error, dev (?:loop(\d+)|[^, ]+), sector \d+ op 0x`)

type kernelLog struct {
	fd      int
	buf     [8 << 10]byte
	printed [printedBurst]time.Time // when the latest were read, oldest first
	muted   bool                    // at the last drain
}

func openKernelLog() (*kernelLog, error) {
	fd, err := unix.Open("/dev/kmsg", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: "/dev/kmsg", Err: err}
	}
	k := &kernelLog{fd: fd}
	// A container may have /dev/null there.
	if _, err = unix.Seek(fd, 0, io.SeekEnd); err == nil {
		if n, _ := unix.Read(fd, k.buf[:]); n == 0 {
			err = errors.New("/dev/kmsg is not the kernel's log")
		}
	}
	if err != nil {
		closeFD(fd)
		return nil, err
	}
	return k, nil
}

// drain returns the loop devices that have failed a request since the last, and whether others may have.
func (k *kernelLog) drain(now time.Time) (loops []string, unseen bool) {
	for {
		n, err := unix.Read(k.fd, k.buf[:])
		if errors.Is(err, unix.EPIPE) { // records were overwritten
			unseen = true
			continue
		} else if n <= 0 {
			break
		}
		if match := failedRequest.FindSubmatch(k.buf[:n]); match != nil {
			copy(k.printed[:], k.printed[1:])
			k.printed[printedBurst-1] = now
			if match[2] != nil && string(match[1]) != "operation not supported" {
				loops = append(loops, "loop"+string(match[2]))
			}
		}
	}
	wasMuted := k.muted
	k.muted = now.Sub(k.printed[0]) < printedWindow+drainEvery
	return loops, unseen || wasMuted || k.muted
}
