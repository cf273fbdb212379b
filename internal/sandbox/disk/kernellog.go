package disk

import (
	"errors"
	"os"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// Where the tracepoint cannot be sampled, the kernel's log stands in: a failed request is printed at the same moment. But
// only printedBurst are in printedWindow, for the whole machine. After that many, any disk may have failed unseen.
const printedBurst, printedWindow = 10, 5 * time.Second

// failedRequest matches from a record's start, with its priority: others quote names that a sandbox chooses.
var failedRequest = regexp.MustCompile(`^3,\d+,(\d+),[^;]*;([A-Za-z/ ]+) error, dev (?:loop(\d+)|[^, ]+), sector \d+ op 0x`)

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
	if n, _ := unix.Read(fd, k.buf[:]); n == 0 {
		err = errors.New("/dev/kmsg is not the kernel's log")
	}
	var uptime unix.Timespec
	if err == nil {
		err = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &uptime)
	}
	if err != nil {
		closeFD(fd)
		return nil, err
	}
	k.skipPast(time.Now(), time.Duration(uptime.Nano()))
	return k, nil
}

// skipPast reads what was printed before the log was opened. Those disks are not ours, but their failures count against the burst.
func (k *kernelLog) skipPast(now time.Time, uptime time.Duration) {
	k.read(func(stamp time.Duration) time.Time { return now.Add(min(stamp-uptime, 0)) })
	k.muted = k.isMuted(now)
}

func (k *kernelLog) isMuted(now time.Time) bool {
	return now.Sub(k.printed[0]) < printedWindow+drainEvery
}

// drain returns the loop devices that have failed a request since the last, and whether others may have.
func (k *kernelLog) drain(now time.Time) (loops []string, unseen bool) {
	loops, unseen = k.read(func(time.Duration) time.Time { return now })
	wasMuted := k.muted
	k.muted = k.isMuted(now)
	return loops, unseen || wasMuted || k.muted
}

// read takes every record there is. when turns a record's time since boot into ours.
func (k *kernelLog) read(when func(stamp time.Duration) time.Time) (loops []string, unseen bool) {
	for {
		n, err := unix.Read(k.fd, k.buf[:])
		if errors.Is(err, unix.EPIPE) { // records were overwritten
			unseen = true
			continue
		} else if n <= 0 {
			return loops, unseen
		}
		if match := failedRequest.FindSubmatch(k.buf[:n]); match != nil {
			copy(k.printed[:], k.printed[1:])
			micros, _ := strconv.ParseInt(string(match[1]), 10, 64)
			k.printed[printedBurst-1] = when(time.Duration(micros) * time.Microsecond)
			if match[3] != nil && string(match[2]) != "operation not supported" {
				loops = append(loops, "loop"+string(match[3]))
			}
		}
	}
}
