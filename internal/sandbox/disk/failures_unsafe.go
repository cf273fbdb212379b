package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// When the host's disk fails a read of a file's data, or a write with O_DIRECT, the kernel tells the program and keeps
// no count. But each failed request of a block device passes a tracepoint before it ends, and so before the program
// knows. One log for the whole process has those of loop devices sampled, into a ring for each processor.
var failures = sync.OnceValue(func() *failureLog {
	l := &failureLog{disks: map[uint32]*Disk{}}
	if l.err = l.open(); l.err != nil {
		var err error
		if l.printed, err = openKernelLog(); err != nil {
			l.err = errors.Join(l.err, err)
		} else {
			l.rings, l.err = nil, nil
		}
	}
	if l.err != nil {
		slog.Warn("disk: a read that the host's disk fails will pass for its program's own failure", "err", l.err)
		return l
	}
	go func() {
		for range time.Tick(drainEvery) {
			l.drain()
		}
	}()
	return l
})

const (
	ringPages = 4
	// The kernel's own device numbers have minorBits for the minor.
	loopMajor, minorBits = 7, 20
)

type failureLog struct {
	err     error
	rings   [][]byte
	printed *kernelLog // in place of rings

	mu    sync.Mutex
	disks map[uint32]*Disk // by device number
}

func (l *failureLog) open() error {
	tracefs, err := mountDetached("tracefs")
	if err != nil {
		return err
	}
	defer closeFD(tracefs)
	text, err := os.ReadFile(fdPath(tracefs) + "/events/block/block_rq_error/id")
	if err != nil {
		return err
	}
	id, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return err
	}
	attr := &unix.PerfEventAttr{Type: unix.PERF_TYPE_TRACEPOINT, Config: id, Sample: 1, Sample_type: unix.PERF_SAMPLE_RAW}
	attr.Size = uint32(unsafe.Sizeof(*attr))
	// What is not supported, as a discard may be, is done in another way or not needed.
	filter := fmt.Sprintf("dev >= %d && dev < %d && error != -%d", loopMajor<<minorBits, (loopMajor+1)<<minorBits, unix.EOPNOTSUPP)
	for cpu := 0; ; cpu++ {
		fd, err := unix.PerfEventOpen(attr, -1, cpu, -1, unix.PERF_FLAG_FD_CLOEXEC)
		switch {
		case errors.Is(err, unix.ENODEV): // it is offline
			continue
		case errors.Is(err, unix.EINVAL) && cpu > 0: // there are no more
			return nil
		case err != nil:
			return os.NewSyscallError("perf_event_open", err)
		}
		ring, err := unix.Mmap(fd, 0, (1+ringPages)*os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		err = errors.Join(err, unix.IoctlSetString(fd, unix.PERF_EVENT_IOC_SET_FILTER, filter))
		if closeFD(fd); err != nil { // the mapping keeps the event
			return err
		}
		l.rings = append(l.rings, ring)
	}
}

// watch has the failures of a device noted in d from now on, or nowhere if d is nil.
func (l *failureLog) watch(device uint32, d *Disk) {
	l.drain()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.disks[device] = d; d == nil {
		delete(l.disks, device)
	}
}

// drain makes no system call, unless it must read the kernel's log.
func (l *failureLog) drain() {
	// A sample has a header with its type and size, the size of the tracepoint's record, and that record's common fields.
	const sizeAt, deviceAt, largest = 6, 8 + 4 + 8, 256
	order := binary.NativeEndian
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.printed != nil {
		l.notePrintedLocked()
	}
	for _, ring := range l.rings {
		page, data := (*unix.PerfEventMmapPage)(unsafe.Pointer(&ring[0])), ring[os.Getpagesize():]
		head, size := atomic.LoadUint64(&page.Data_head), uint64(len(data))
		var last *Disk
		for at := page.Data_tail; at < head; at += uint64(order.Uint16(data[(at+sizeAt)%size:])) {
			if d := l.disks[order.Uint32(data[(at+deviceAt)%size:])]; d != nil && order.Uint32(data[at%size:]) == unix.PERF_RECORD_SAMPLE {
				d.noteFailure()
				last = d
			}
		}
		if full := head-page.Data_tail > size-largest; full && last != nil {
			for _, d := range l.disks {
				if d.pool == last.pool { // what was dropped may be of any disk in that directory
					d.noteFailure()
				}
			}
		}
		atomic.StoreUint64(&page.Data_tail, head)
	}
}

func (l *failureLog) notePrintedLocked() {
	loops, unseen := l.printed.drain(time.Now())
	if loops == nil && !unseen {
		return
	}
	for _, d := range l.disks {
		if unseen || slices.Contains(loops, d.device) {
			d.noteFailure()
		}
	}
}

func (d *Disk) noteFailure() {
	d.everFailed.Store(true)
	d.failed.Store(true)
}

// CanSeeFailures returns why TakeFailure would never report one on this machine, or nil.
func CanSeeFailures() error { return failures().err }

// TakeFailure reports whether the host's disk has failed a request of this one since the last call.
func (d *Disk) TakeFailure() bool {
	failures().drain()
	return d.failed.Swap(false)
}
