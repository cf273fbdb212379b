package pager

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A process in a user namespace can make a userfaultfd that hears of the kernel's own faults only through the
// device: it passes NewRequest and NewFlags to ioctl.
const (
	DevicePath = "/dev/userfaultfd"
	NewRequest = 0xaa00
	NewFlags   = unix.O_CLOEXEC | unix.O_NONBLOCK
)

const (
	requestAPI          = 0xc018aa3f
	requestRegister     = 0xc020aa00
	requestUnregister   = 0x8010aa01
	requestWake         = 0x8010aa02
	requestCopy         = 0xc028aa03
	requestZeroPage     = 0xc020aa04
	requestWriteProtect = 0xc018aa06
	requestContinue     = 0xc020aa07
	requestScan         = 0xc0606610
)

// What a registered range traps.
const (
	trapMissing = 1 << iota
	trapWrites
	trapMinor
	trapAll = trapMissing | trapWrites | trapMinor
)

// dontWake has the same value in the modes of the three requests that install pages.
const dontWake = 1

var le = binary.LittleEndian

// ioctl makes a request whose argument is a *T. The caller vouches that T is what the request reads and writes.
func ioctl[T any](fd, request uintptr, arg *T) (int, error) {
	n, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(arg)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// A userfault is a userfaultfd. Once it is closed, its requests fail as if its process were dead.
type userfault struct {
	file *os.File
	conn syscall.RawConn
}

func newUserfault(fd int) userfault {
	file := os.NewFile(uintptr(fd), "userfaultfd")
	conn, _ := file.SyscallConn() // fails only for a nil file
	return userfault{file, conn}
}

func request[T any](u userfault, number uintptr, arg *T) (err error) {
	if u.conn.Control(func(fd uintptr) { _, err = ioctl(fd, number, arg) }) != nil {
		return unix.ESRCH
	}
	return err
}

// handshake must come before any other use of a new userfaultfd, polling included.
func handshake(fd int) error {
	const (
		version                             = 0xaa
		forks, remaps, removals, unmaps     = 1 << 1, 1 << 2, 1 << 3, 1 << 6
		missingShmem, minorShmem            = 1 << 5, 1 << 10
		protectShmem, protectAsynchronously = 1 << 12, 1 << 15
	)
	const features = forks | remaps | removals | unmaps | missingShmem | minorShmem | protectShmem | protectAsynchronously
	if _, err := ioctl(uintptr(fd), requestAPI, &[3]uint64{version, features}); err != nil {
		return fmt.Errorf("the kernel's userfaultfd lacks a feature: %w", err)
	}
	return nil
}

func (u userfault) register(r Range, traps uint64) error {
	return request(u, requestRegister, &[4]uint64{r.Start, r.Size(), traps})
}

func (u userfault) unregister(r Range) error {
	return request(u, requestUnregister, &[2]uint64{r.Start, r.Size()})
}

// wake has the threads that wait for pages in r try again.
func (u userfault) wake(r Range) {
	_ = request(u, requestWake, &[2]uint64{r.Start, r.Size()}) // fails only if nobody can be waiting
}

// unprotect makes pages count as written, which is always safe.
func (u userfault) unprotect(r Range) error {
	const dontWakeWriters = 2
	return request(u, requestWriteProtect, &[3]uint64{r.Start, r.Size(), dontWakeWriters})
}

// progress interprets the answer to a request that installs pages. One that got some way has not failed.
func progress(count uint64, err error) (done uint64, _ error) {
	if int64(count) > 0 {
		return count, nil
	}
	return 0, err
}

// A heldUserfault cannot be closed. Its requests allocate nothing, which counts as a sweep makes thousands.
type heldUserfault uintptr

func (u userfault) hold(use func(heldUserfault) error) (err error) {
	if u.conn.Control(func(fd uintptr) { err = use(heldUserfault(fd)) }) != nil {
		return unix.ESRCH
	}
	return err
}

// copyIn installs write-protected private pages.
func (u heldUserfault) copyIn(addr uint64, data []byte) (done uint64, err error) {
	const protect = 2
	arg := struct {
		to                  uint64
		from                *byte // the kernel reads length bytes
		length, mode, count uint64
	}{to: addr, from: &data[0], length: uint64(len(data)), mode: dontWake | protect}
	_, err = ioctl(uintptr(u), requestCopy, &arg)
	return progress(arg.count, err)
}

// mapFile installs the pages of the file that is mapped at r.
func (u heldUserfault) mapFile(r Range) (done uint64, err error) {
	arg := [4]uint64{r.Start, r.Size(), dontWake}
	_, err = ioctl(uintptr(u), requestContinue, &arg)
	return progress(arg[3], err)
}

// mapZeros installs the kernel's page of zeros.
func (u userfault) mapZeros(r Range) (done uint64, err error) {
	arg := [4]uint64{r.Start, r.Size(), dontWake}
	err = request(u, requestZeroPage, &arg)
	return progress(arg[3], err)
}

// probe returns what the kernel says of the address space, which it looks at before the range. Only a stack can be there.
func (u userfault) probe() error {
	return request(u, requestContinue, &[4]uint64{tracee.UserTop - pageSize, pageSize, dontWake})
}

// isDead reports whether the address space has gone, by an exit or an exec.
func (u userfault) isDead() bool { return errors.Is(u.probe(), unix.ESRCH) }

// isChanging reports whether an event is on its way, so that the kernel would take no page.
func (u userfault) isChanging() bool { return errors.Is(u.probe(), unix.EAGAIN) }

const messageSize = 32

type eventKind uint8

// The kernel's numbers.
const (
	eventFault eventKind = 0x12 + iota
	eventFork
	eventRemap
	eventRemove
	eventUnmap
)

// An event is a message from a userfaultfd.
type event struct {
	kind eventKind
	// Range is the page that is wanted, or the memory that was moved, discarded or unmapped.
	Range
	to uint64 // where a remap put it
	fd int    // the userfaultfd of a fork's child
}

// parseMessage decodes a struct uffd_msg.
func parseMessage(m []byte) event {
	first, second, third := le.Uint64(m[8:]), le.Uint64(m[16:]), le.Uint64(m[24:])
	switch e := (event{kind: eventKind(m[0])}); e.kind {
	case eventFault:
		e.Range = around(second, pageSize)
		return e
	case eventFork:
		e.fd = int(uint32(first))
		return e
	case eventRemap:
		e.Range = Range{Start: first, End: first + third}
		e.to = second
		return e
	default:
		e.Range = Range{Start: first, End: second}
		return e
	}
}

// The categories of a page, and the flags of a scan.
const (
	isWritten = 1 << (iota + 1)
	isOfFile
	isPresent
	isSwapped
	isZero

	protectMatching, orFail = 1, 2
)

// A pageQuery selects the pages that are present or swapped, have the required categories and lack the excluded ones.
type pageQuery struct{ flags, required, excluded, reported uint64 }

// A pageRun is a struct page_region.
type pageRun struct {
	Range
	categories uint64
}

// A pagemap is that file of one process.
type pagemap struct {
	fd   int
	runs [512]pageRun
}

func (m *pagemap) scan(q pageQuery, ranges []Range, use func(pageRun)) error {
	for _, r := range ranges {
		arg := struct {
			size, flags, start, end, walkEnd    uint64
			vec                                 *pageRun // the kernel writes at most vecLen of them
			vecLen, maxPages                    uint64
			inverted, required, anyOf, reported uint64
		}{
			size: 96, flags: q.flags, start: r.Start, end: r.End, vec: &m.runs[0], vecLen: uint64(len(m.runs)),
			inverted: q.excluded, required: q.required | q.excluded, anyOf: isPresent | isSwapped, reported: q.reported,
		}
		for arg.start < r.End {
			n, err := ioctl(uintptr(m.fd), requestScan, &arg)
			if err != nil {
				return fmt.Errorf("scanning pages at %#x: %w", arg.start, err)
			}
			for _, found := range m.runs[:n] {
				use(found)
			}
			arg.start = arg.walkEnd
			if n > 0 {
				arg.start = max(arg.start, m.runs[n-1].End) // walkEnd may lag behind what was reported
			}
		}
	}
	return nil
}

// scanPrivate write-protects the private pages of a process in some registered ranges. It returns those that were
// not protected yet, and all that are present.
func (m *pagemap) scanPrivate(ranges []Range) (written, present []Range, err error) {
	q := pageQuery{flags: protectMatching | orFail, excluded: isOfFile | isZero, reported: isPresent | isWritten}
	err = m.scan(q, ranges, func(found pageRun) {
		// A protected page that was dropped leaves a marker, which shows as swapped and not written.
		if found.categories&isWritten != 0 {
			written = extend(written, found.Range)
		}
		if found.categories != 0 {
			present = extend(present, found.Range)
		}
	})
	return written, present, err
}

// scanWritten is scanPrivate for a process that is scanned again and again. Telling a file's page from a private one
// costs a cache miss, so it asks that only of the pages that are not protected, and protects both kinds.
func (m *pagemap) scanWritten(ranges []Range) (written []Range, err error) {
	const worthSkipping = 8 * pageSize
	for _, r := range ranges {
		var unprotected []Range
		err := m.scan(pageQuery{flags: orFail, required: isWritten, excluded: isZero, reported: isWritten}, []Range{r}, func(found pageRun) {
			if n := len(unprotected); n > 0 && found.Start-unprotected[n-1].End < worthSkipping {
				found.Start = unprotected[n-1].End
			}
			unprotected = extend(unprotected, found.Range)
		})
		if err != nil {
			return nil, err
		}
		q := pageQuery{flags: protectMatching | orFail, required: isWritten, excluded: isZero, reported: isOfFile | isWritten}
		err = m.scan(q, unprotected, func(found pageRun) {
			if found.categories&isOfFile == 0 {
				written = extend(written, found.Range)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return written, nil
}
