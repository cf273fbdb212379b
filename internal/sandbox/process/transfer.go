package process

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

const (
	iovecSize   = 16
	mmsghdrSize = 64
	mostIovecs  = 1024 // and the most messages in one sendmmsg
)

// A remainder is what is left of a transfer: a call, which is made again for each of the iovecs.
type remainder struct {
	call
	iovecs span
	// total, unless it is zero, is where the whole transfer ends, before its iovecs do. With a message, it is that one's length.
	total uint64
	// message is the rest of one that a sendmmsg has counted, and of which only some bytes were sent.
	message *remainder
	sent    uint64
}

// isReturning reports whether a thread is on its way back from a call, with a count.
func isReturning(t *thread) bool {
	const mostAtOnce = 0x7ffff000
	done := t.Regs.Rax
	if int64(done) <= 0 || done >= mostAtOnce || t.StopSignal != 0 || t.loan != nil || t.Regs.Cs != longMode {
		return false
	}
	// A thread that the kernel has just set to restart its call has the call's number in rax, and no count.
	var next [2]byte
	return done != t.Regs.Orig_rax || tracee.ReadMemory(t.TID, t.Regs.Rip, next[:]) != nil || !bytes.HasPrefix(transferStub, next[:])
}

// cutShort returns the remainder of a transfer that a thread is returning from and that, left alone, would have gone on.
func cutShort(t *thread) (rest remainder, ok bool) {
	done := t.Regs.Rax
	if !isReturning(t) {
		return rest, false
	}
	if rest, ok = belowMinimum(t.TID, callIn(&t.Regs), done); ok {
		return rest, true
	}
	if rest, done, ok = unvector(t.TID, callIn(&t.Regs), done); !ok {
		return rest, false
	}
	// Most calls take a descriptor, a buffer and its length. Those without a buffer keep their place themselves.
	a := &rest.args
	fd, buffer, length, unit := a[0], &a[1], &a[2], uint64(1)
	switch rest.nr {
	case unix.SYS_SENDMMSG:
		unit, *length = mmsghdrSize, min(uint64(uint32(*length)), mostIovecs)
	case unix.SYS_RECVMMSG:
		unit, *length = mmsghdrSize, uint64(uint32(*length))
	case unix.SYS_GETRANDOM:
		buffer, length = &a[0], &a[1]
	case unix.SYS_SENDFILE:
		buffer, length = new(uint64), &a[3]
	case unix.SYS_COPY_FILE_RANGE, unix.SYS_SPLICE:
		fd, buffer, length = a[2], new(uint64), &a[4]
	}
	if rest.nr == unix.SYS_SENDMMSG {
		rest.noteHalfSent(t.TID, *buffer+(done-1)*unit)
	}
	if done >= *length && rest.message == nil || !goesOn(t.TID, rest.call, int(int32(fd))) {
		return rest, false
	}
	if *buffer, *length = *buffer+done*unit, *length-done; rest.nr == unix.SYS_SPLICE {
		a[5] |= unix.SPLICE_F_NONBLOCK // once it has moved something, it does not wait for the pipe
	}
	return rest, true
}

// noteHalfSent looks at the last message that a sendmmsg has counted.
func (rest *remainder) noteHalfSent(tid int, header uint64) {
	var length [4]byte
	if tracee.ReadMemory(tid, header+unix.SizeofMsghdr, length[:]) != nil {
		return
	}
	sent := uint64(le.Uint32(length[:]))
	message, done, ok := unvector(tid, call{nr: unix.SYS_SENDMSG, args: [6]uint64{rest.args[0], header, rest.args[3]}}, sent)
	iovecs := make([]byte, message.iovecs.End-message.iovecs.Start)
	if !ok || tracee.ReadMemory(tid, message.iovecs.Start, iovecs) != nil {
		return
	}
	message.args[1], message.args[2] = message.args[1]+done, message.args[2]-done
	rest.message, rest.sent, rest.total = &message, sent, sent+message.args[2]
	for iovec := range slices.Chunk(iovecs, iovecSize) {
		rest.total += le.Uint64(iovec[8:])
	}
}

// receiveModes are the flags that change what a receive on a stream takes, or waits for.
const receiveModes = unix.MSG_WAITALL | unix.MSG_PEEK | unix.MSG_DONTWAIT | unix.MSG_OOB | unix.MSG_ERRQUEUE

// belowMinimum returns the remainder of a read that has less than its socket's SO_RCVLOWAT, or its terminal's VMIN.
// That asks for no more than is missing, since the minimum would apply to it afresh.
func belowMinimum(tid int, c call, done uint64) (rest remainder, ok bool) {
	const terminalMajor, mostAtOnce = 136, 64 // the kernel reads a terminal in such pieces, and waits only for the first
	rest, ofFirst, ok := unvector(tid, c, done)
	c = rest.call
	if !ok || c.nr != unix.SYS_READ && (c.nr != unix.SYS_RECVFROM || c.args[3]&receiveModes != 0) || ofFirst >= c.args[2] {
		return rest, false
	}
	number, least := int(int32(c.args[0])), 0
	stat, blocks := statIfBlocking(tid, number)
	switch format := stat.Mode & unix.S_IFMT; {
	case !blocks:
	case format == unix.S_IFSOCK && socketOption(tid, number, unix.SO_TYPE) == unix.SOCK_STREAM:
		if c.nr == unix.SYS_READ {
			c.nr, c.args[3], c.args[4], c.args[5] = unix.SYS_RECVFROM, 0, 0, 0
		}
		least, c.args[3] = socketOption(tid, number, unix.SO_RCVLOWAT), c.args[3]|unix.MSG_WAITALL
	case format == unix.S_IFCHR && (unix.Major(stat.Rdev) == terminalMajor || stat.Rdev == unix.Mkdev(5, 0)): // or /dev/tty
		fd, err := tracee.BorrowFD(tid, number)
		if err != nil {
			break
		}
		defer unix.Close(fd)
		if modes, err := unix.IoctlGetTermios(fd, unix.TCGETS); err == nil && modes.Lflag&unix.ICANON == 0 && modes.Cc[unix.VTIME] == 0 {
			least = min(int(modes.Cc[unix.VMIN]), mostAtOnce)
		}
	}
	missing, room := uint64(least)-done, c.args[2]-ofFirst
	c.args[1], c.args[2] = c.args[1]+ofFirst, min(missing, room)
	if missing <= room || rest.iovecs.Start == rest.iovecs.End {
		return remainder{call: c}, done < uint64(least)
	}
	return remainder{call: c, iovecs: rest.iovecs, total: uint64(least)}, done < uint64(least)
}

// peekedShort reports whether a thread is returning from a peek that would have waited for more. That has taken nothing.
func peekedShort(t *thread) bool {
	made := callIn(&t.Regs)
	if made.nr != unix.SYS_RECVFROM && made.nr != unix.SYS_RECVMSG || !isReturning(t) {
		return false
	}
	c, done, ok := unvector(t.TID, made, t.Regs.Rax)
	if !ok || c.args[3]&receiveModes != unix.MSG_WAITALL|unix.MSG_PEEK || done >= c.args[2] {
		return false
	}
	number := int(int32(c.args[0]))
	_, blocks := statIfBlocking(t.TID, number)
	// A peek at a Unix socket waits only for its first byte.
	return blocks && socketOption(t.TID, number, unix.SO_PROTOCOL) == unix.IPPROTO_TCP && socketOption(t.TID, number, unix.SO_PEEK_OFF) <= 0
}

func statIfBlocking(tid, number int) (stat unix.Stat_t, ok bool) {
	info, err := tracee.ReadFields(tid, "fdinfo/"+strconv.Itoa(number))
	ok = err == nil && info.Uint("flags", 8)&unix.O_NONBLOCK == 0 && unix.Stat(tracee.Path(tid, "fd/"+strconv.Itoa(number)), &stat) == nil
	return stat, ok
}

// unvector turns a call with iovecs into a plain one for the first that is not done, and says how much of that is.
func unvector(tid int, c call, done uint64) (rest remainder, doneOfFirst uint64, ok bool) {
	at, count := c.args[1], c.args[2]
	switch c.nr {
	case unix.SYS_PWRITEV2:
		const harmless = unix.RWF_HIPRI | unix.RWF_DSYNC | unix.RWF_SYNC | unix.RWF_APPEND // to all but a regular file
		if int64(c.args[3]) != -1 || uint32(c.args[5])&^harmless != 0 {
			return rest, 0, false
		}
		fallthrough
	case unix.SYS_WRITEV:
		rest.call = call{nr: unix.SYS_WRITE}
	case unix.SYS_READV:
		rest.call = call{nr: unix.SYS_READ}
	case unix.SYS_SENDMSG, unix.SYS_RECVMSG:
		// Control messages go with the first byte that is sent, but can come with any that is received.
		var header [unix.SizeofMsghdr]byte
		if tracee.ReadMemory(tid, at, header[:]) != nil || c.nr == unix.SYS_RECVMSG && le.Uint64(header[32:]) != 0 {
			return rest, 0, false
		}
		at, count = le.Uint64(header[16:]), le.Uint64(header[24:])
		if rest.call = (call{nr: unix.SYS_SENDTO, args: [6]uint64{3: c.args[2]}}); c.nr == unix.SYS_RECVMSG {
			rest.nr = unix.SYS_RECVFROM
		}
	default:
		return remainder{call: c}, done, true
	}
	iovecs := make([]byte, min(count, mostIovecs)*iovecSize)
	if tracee.ReadMemory(tid, at, iovecs) != nil {
		return rest, 0, false
	}
	rest.iovecs = span{Start: at, End: at + uint64(len(iovecs))}
	for iovec := range slices.Chunk(iovecs, iovecSize) {
		rest.args[0], rest.args[1], rest.args[2] = c.args[0], le.Uint64(iovec), le.Uint64(iovec[8:])
		if rest.iovecs.Start += iovecSize; done < rest.args[2] {
			return rest, done, true
		}
		done -= rest.args[2]
	}
	return rest, 0, false
}

// goesOn reports whether a call on a descriptor moves all that it can, unless it is interrupted.
func goesOn(tid int, c call, number int) bool {
	switch flags := uint32(c.args[3]); {
	case c.nr == unix.SYS_GETRANDOM:
		return true
	case c.nr == unix.SYS_WRITE, c.nr == unix.SYS_READ, c.nr == unix.SYS_PREAD64:
	case c.nr == unix.SYS_SENDFILE, c.nr == unix.SYS_SPLICE, c.nr == unix.SYS_COPY_FILE_RANGE:
	case (c.nr == unix.SYS_SENDTO || c.nr == unix.SYS_SENDMMSG) && flags&unix.MSG_DONTWAIT == 0:
	case c.nr == unix.SYS_RECVMMSG && flags&(unix.MSG_DONTWAIT|unix.MSG_WAITFORONE) == 0:
	case c.nr == unix.SYS_RECVFROM && flags&receiveModes == unix.MSG_WAITALL:
	default:
		return false
	}
	stat, blocks := statIfBlocking(tid, number)
	if !blocks {
		return false
	}
	switch format := stat.Mode & unix.S_IFMT; c.nr {
	case unix.SYS_READ, unix.SYS_PREAD64:
		return format == unix.S_IFCHR && unix.Major(stat.Rdev) == 1 // /dev/zero and /dev/urandom, which ignore the offset
	case unix.SYS_RECVFROM:
		return socketOption(tid, number, unix.SO_TYPE) == unix.SOCK_STREAM
	case unix.SYS_RECVMMSG: // older kernels leave the interruption as the socket's error, which the program must not get
		why := uint64(-socketOption(tid, number, unix.SO_ERROR))
		left, timed := readTime(tid, c.args[4], time.Nanosecond)
		return (why == 0 || why == restartSys || why == interrupted) && (!timed || left > 0)
	case unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		return format != unix.S_IFIFO // that takes what fits
	default:
		return format != unix.S_IFREG
	}
}

// socketOption gives zero if the descriptor is no socket.
func socketOption(tid, number, name int) int {
	fd, err := tracee.BorrowFD(tid, number)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	value, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, name)
	return value
}

// resumeTransfers sends the threads whose transfers were cut short through the stub. One that has no room for it
// keeps its short count, as after any signal. It also keeps the timeouts of those that wait to receive.
func resumeTransfers(threads []*thread) {
	for _, t := range threads {
		if peekedShort(t) {
			t.Regs.Rax, t.sleep = restartNoHand, sleep{call: callIn(&t.Regs), interrupted: true}
			continue
		}
		if rest, ok := cutShort(t); ok {
			rest.finish(t)
		} else {
			keepReceiveTimeout(t)
		}
	}
}

// installStub gives a stub a page of its own, unless it has one. The thread must be on its way back from a call.
func installStub(t *tracee.Thread, addr uint64, stub []byte) error {
	code := make([]byte, len(stub))
	if tracee.ReadMemory(t.TID, addr, code) == nil && bytes.Equal(code, stub) {
		return nil
	}
	const flags = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_FIXED_NOREPLACE
	ip := t.Regs.Rip - 2
	if _, err := t.Syscall(ip, unix.SYS_MMAP, addr, pageSize, unix.PROT_READ|unix.PROT_WRITE, flags, ^uint64(0), 0); err != nil {
		return err
	}
	err := tracee.WriteMemory(t.TID, addr, stub)
	_, protectErr := t.Syscall(ip, unix.SYS_MPROTECT, addr, pageSize, unix.PROT_READ|unix.PROT_EXEC)
	return errors.Join(err, protectErr)
}
