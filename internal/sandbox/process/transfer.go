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

// A stop cuts short a blocking write that has moved some of its bytes, and a program that expects no signals may
// not look at the count: Python's unbuffered output does not. So the thread finishes the transfer in a stub, which
// stays in the process as ordinary memory. It makes one call, and then one for each iovec that is left. Its frame,
// below the red zone, is {return address, bytes done, next iovec, end of iovecs, call, the program's six arguments}.
var transferStub = []byte{
	0x0f, 0x05, // start: syscall
	0x48, 0x85, 0xc0, // test rax, rax
	0x78, 0x29, // js end: an error after some bytes is not reported
	0x48, 0x01, 0x44, 0x24, 0x08, // add [rsp+8], rax
	0x48, 0x39, 0xd0, // cmp rax, rdx
	0x75, 0x1f, // jne end
	0x48, 0x8b, 0x4c, 0x24, 0x10, // mov rcx, [rsp+16]
	0x48, 0x3b, 0x4c, 0x24, 0x18, // cmp rcx, [rsp+24]
	0x73, 0x13, // jae end
	0x48, 0x83, 0x44, 0x24, 0x10, 0x10, // add [rsp+16], 16
	0x48, 0x8b, 0x31, // mov rsi, [rcx]
	0x48, 0x8b, 0x51, 0x08, // mov rdx, [rcx+8]
	0x8b, 0x44, 0x24, 0x20, // mov eax, [rsp+32]
	0xeb, 0xd0, // jmp start
	0x48, 0x8b, 0x44, 0x24, 0x08, // end: mov rax, [rsp+8]
	0x48, 0x8b, 0x7c, 0x24, 0x28, // mov rdi, [rsp+40]
	0x48, 0x8b, 0x74, 0x24, 0x30, // mov rsi, [rsp+48]
	0x48, 0x8b, 0x54, 0x24, 0x38, // mov rdx, [rsp+56]
	0x4c, 0x8b, 0x54, 0x24, 0x40, // mov r10, [rsp+64]
	0x4c, 0x8b, 0x44, 0x24, 0x48, // mov r8, [rsp+72]
	0x4c, 0x8b, 0x4c, 0x24, 0x50, // mov r9, [rsp+80]
	0xc2, redZone + transferFrame - 8, 0, // ret, dropping the frame
}

const (
	redZone       = 128
	transferFrame = 88
	// stubAddr lies below anywhere that executables are linked, and above mmap_min_addr.
	stubAddr    = 0xe0000
	iovecSize   = 16
	mmsghdrSize = 64
	mostIovecs  = 1024 // and the most messages in one sendmmsg
)

// A remainder is what is left of a transfer: a call, which is made again for each of the iovecs.
type remainder struct {
	call
	iovecs span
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
	if done >= *length || !goesOn(t.TID, rest.call, int(int32(fd))) {
		return rest, false
	}
	if *buffer, *length = *buffer+done*unit, *length-done; rest.nr == unix.SYS_SPLICE {
		a[5] |= unix.SPLICE_F_NONBLOCK // once it has moved something, it does not wait for the pipe
	}
	return rest, true
}

// receiveModes are the flags that change what a receive on a stream takes, or waits for.
const receiveModes = unix.MSG_WAITALL | unix.MSG_PEEK | unix.MSG_DONTWAIT | unix.MSG_OOB | unix.MSG_ERRQUEUE

// belowMinimum returns the remainder of a read that has less than its socket's SO_RCVLOWAT, or its terminal's VMIN.
// That asks for no more than is missing, since the minimum would apply to it afresh.
func belowMinimum(tid int, c call, done uint64) (rest remainder, ok bool) {
	const terminalMajor, mostAtOnce = 136, 64 // the kernel reads a terminal in such pieces, and waits only for the first
	if c.nr != unix.SYS_READ && (c.nr != unix.SYS_RECVFROM || c.args[3]&receiveModes != 0) || done >= c.args[2] {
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
	wanted := min(uint64(least), c.args[2])
	c.args[1], c.args[2] = c.args[1]+done, wanted-done
	return remainder{call: c}, done < wanted
}

// peekedShort reports whether a thread is returning from a peek that would have waited for more. That has taken nothing.
func peekedShort(t *thread) bool {
	c, done := callIn(&t.Regs), t.Regs.Rax
	if c.nr != unix.SYS_RECVFROM || c.args[3]&receiveModes != unix.MSG_WAITALL|unix.MSG_PEEK || !isReturning(t) || done >= c.args[2] {
		return false
	}
	number := int(int32(c.args[0]))
	_, blocks := statIfBlocking(t.TID, number)
	return blocks && socketOption(t.TID, number, unix.SO_TYPE) == unix.SOCK_STREAM && socketOption(t.TID, number, unix.SO_PEEK_OFF) <= 0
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
	case unix.SYS_SENDMMSG: // on a stream the last that it counts may be half sent
		return socketOption(tid, number, unix.SO_TYPE) != unix.SOCK_STREAM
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
		rest, ok := cutShort(t)
		if !ok {
			keepReceiveTimeout(t)
			continue
		}
		r, frame := t.Regs, make([]byte, transferFrame)
		if r.Rip == stubAddr+2 && tracee.ReadMemory(t.TID, r.Rsp, frame) == nil { // cut short again
			le.PutUint64(frame[8:], le.Uint64(frame[8:])+r.Rax)
		} else if installStub(t.Thread, stubAddr, transferStub) == nil {
			args := callIn(&r).args
			for i, word := range append([]uint64{r.Rip, r.Rax, rest.iovecs.Start, rest.iovecs.End, uint64(rest.nr)}, args[:]...) {
				le.PutUint64(frame[8*i:], word)
			}
			r.Rsp -= redZone + transferFrame
		} else {
			continue
		}
		if tracee.WriteMemory(t.TID, r.Rsp, frame) == nil {
			r.Rip, r.Orig_rax, r.Rax = stubAddr+2, uint64(rest.nr), restartNoHand
			for i, register := range argRegisters(&r) {
				*register = rest.args[i]
			}
			t.Regs, t.sleep = r, sleep{call: callIn(&r), interrupted: true}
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
